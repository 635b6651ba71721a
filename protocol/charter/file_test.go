package charter_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func TestADecreesFile(t *testing.T) {
	d := testkit.Decree(testkit.Genesis(4, 1))
	text, err := d.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := charter.ParseDecree(text); err != nil || !reflect.DeepEqual(got, d) {
		t.Fatalf("%s reads as %+v, %v", text, got, err)
	}
	edited := func(from, to string) string { return strings.Replace(string(text), from, to, 1) }
	for name, bad := range map[string]string{
		"empty":             "",
		"cut short":         string(text[:len(text)/2]),
		"two decrees":       string(text) + string(text),
		"too long":          string(text) + strings.Repeat(" ", charter.MaxFileBytes),
		"a later version":   edited(`"decree": 1`, `"decree": 2`),
		"an unknown change": edited(`"protocol": 6`, `"protocol": 6, "markets": []`),
		"a change twice":    edited(`"protocol": 6`, `"protocol": 6, "protocol": 7`),
		"no change":         edited(`"protocol": 6`, ""),
		"a long hash":       edited(`"genesis": "`, `"genesis": "00`),
		"one seat twice":    edited(`"seat": 1`, `"seat": 0`),
	} {
		if _, err := charter.ParseDecree([]byte(bad)); refusal.CodeOf(err) != refusal.Malformed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// An envelope with a cancel skips most of a gate's checks, and a forged decree in it would void an honest batch.
func TestADecreeSharesItsEnvelopeWithNothing(t *testing.T) {
	decree := testkit.Enact(testkit.Decree(testkit.Genesis(4, 1)))
	_, err := envelope.Sign(testkit.ChainID, testkit.Key("ana"), testkit.Address("ana"), 1, envelope.Action{Kind: envelope.CancelAll}, decree)
	if refusal.CodeOf(err) != refusal.Malformed {
		t.Error(err)
	}
}

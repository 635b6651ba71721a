package genesis_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

func TestParseNewRefusesEachFieldThatIsLeftOut(t *testing.T) {
	file, _ := testkit.Genesis(4, 1, "ana").Marshal()
	if _, err := genesis.ParseNew(file); err != nil {
		t.Fatal(err)
	}
	lines, tried := strings.Split(string(file), "\n"), 0
	field, lastComma := regexp.MustCompile(`^ *"(\w+)": [^[{]`), regexp.MustCompile(`,(\s*})`)
	for i, line := range lines {
		name := field.FindStringSubmatch(line)
		if name == nil {
			continue
		}
		tried++
		without := lastComma.ReplaceAllString(strings.Join(slices.Concat(lines[:i], lines[i+1:]), "\n"), "$1")
		if _, err := genesis.ParseNew([]byte(without)); !strings.Contains(fmt.Sprint(err), name[1]+": it is missing") {
			t.Errorf("without %s: %v", name[1], err)
		}
	}
	if tried < 50 {
		t.Errorf("only %d fields were tried", tried)
	}
}

func TestParseKeepsTheHashOfANetworkThatLeftAFieldOut(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Rules.HaltGap = 0
	file, _ := g.Marshal()
	for _, slip := range []string{``, `"halt_gap_us": 9, "halt_gap_us": 0,`, `"HALT_GAP_US": 0,`, `"halt_gap_us": null,`} {
		edited := []byte(strings.Replace(string(file), `"halt_gap_us": 0,`, slip, 1))
		if parsed, err := genesis.Parse(edited); err != nil || parsed.Hash() != g.Hash() {
			t.Errorf("%q changes the hash, or gives %v", slip, err)
		}
		if _, err := genesis.ParseNew(edited); err == nil {
			t.Errorf("%q passes at founding", slip)
		}
	}
}

func TestParseNewRefusesTwoSpellingsOfARegion(t *testing.T) {
	for region, refused := range map[string]bool{"TOKYO": true, " tokyo ": true, "tokyo": false, "paris": false} {
		g := testkit.Genesis(4, 1)
		g.Validators[0].Region, g.Validators[2].Region = "tokyo", region
		file, _ := g.Marshal()
		if _, err := genesis.ParseNew(file); (err != nil) != refused {
			t.Errorf("%q beside tokyo: %v", region, err)
		}
	}
}

func TestOmissionsNameWhatIsOff(t *testing.T) {
	g := testkit.Genesis(4, 2)
	if notes := g.Omissions(); len(notes) != 3 {
		t.Errorf("got %q", notes)
	}
	g.Draw, g.Custodians.Founding, g.Markets[0].Tiers = "a", "b", make([]genesis.Tier, 1)
	if notes := g.Omissions(); len(notes) != 1 || !strings.HasSuffix(notes[0], ": M1.") {
		t.Errorf("got %q", notes)
	}
}

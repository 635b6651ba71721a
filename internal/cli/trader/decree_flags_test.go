package trader

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func draftOf(line string) (*charter.Amendment, error) {
	var changes changeFlags
	flags := pflag.NewFlagSet("draft", pflag.ContinueOnError)
	changes.define(flags)
	if err := flags.Parse(strings.Fields(line)); err != nil {
		return nil, err
	}
	return changes.amendment(charter.Founding(testkit.Genesis(4, 2)), 0, 0)
}

func TestADraftRefusesAFlagWhoseRepeatItWouldMisread(t *testing.T) {
	for _, line := range []string{
		"--market M0 --taker-fee 0.03% --market M1 --open-interest-cap 1000", "--market M0 --taker-fee 0.03% --taker-fee 0.09%",
		"--list KITE --list WING", "--power 1 --power 2",
	} {
		_, err := draftOf(line)
		require.ErrorContains(t, err, "only once", line)
	}
	a, err := draftOf("--market M0,M1 --taker-fee 0.03% --pay insurance=1 --pay insurance=2")
	require.NoError(t, err)
	require.Len(t, a.Markets, 2)
	require.Len(t, a.Payouts, 2)
}

func TestADraftRefusesAPayeeWithAWrongChecksum(t *testing.T) {
	const sound = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	file := filepath.Join(t.TempDir(), "changes.json")
	for _, address := range []string{sound, strings.Replace(sound, "605", "606", 1)} {
		require.NoError(t, os.WriteFile(file, []byte(`{"pay_from_treasury": [{"to": "`+address+`", "amount": "100"}]}`), 0o600))
		for _, line := range []string{"--pay " + address + "=100", "--pay " + address[2:] + "=100", "--changes " + file} {
			_, err := draftOf(line)
			require.Equal(t, address == sound, err == nil, "%s: %v", line, err)
		}
	}
}

func TestADecreeIsHeldToTheIndexAndTheTreasury(t *testing.T) {
	now := &halyardv1.GetMarketsResponse{Treasury: "50", Markets: []*halyardv1.Market{{IndexPrice: "1000"}, {IndexPrice: "1000", Stale: true}}}
	for line, want := range map[string]refusal.Code{
		"--settle M0=900": refusal.None, "--settle M0=899.99": refusal.OutsideBand, "--settle M1=1": refusal.None,
		"--pay insurance=50": refusal.None, "--pay insurance=50.01": refusal.InsufficientFunds,
	} {
		a, err := draftOf(line)
		require.NoError(t, err)
		require.Equal(t, want, refusal.CodeOf(checkAgainstMarkets(a, testkit.Genesis(4, 2), now)), line)
	}
}

func TestADecreeMayPayNoAPIWalletOrVault(t *testing.T) {
	for role, want := range map[string]refusal.Code{
		`"agent"`: refusal.KeyNotAllowed, `"missing"`: refusal.None, `"missing","heldBy":"0x01"`: refusal.KeyNotAllowed, `"vault"`: refusal.NotForVault,
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"role":%s}`, role) }))
		defer node.Close()
		refused, err := findBadPayee(t.Context(), node.URL, []unit.Address{testkit.Address("bot")})
		require.NoError(t, err)
		require.Equal(t, want, refusal.CodeOf(refused))
	}
}

func TestAListingMustHaveStepsThatHyperliquidsClientsCanLearn(t *testing.T) {
	charters := charter.Founding(testkit.WithOperators(testkit.Genesis(4, 2)))
	for steps, advice := range map[string]string{
		"--tick 0.000001 --lot 1":  "",
		"--tick 0.0001 --lot 0.01": "",
		"--tick 0.001 --lot 1":     "a tick of 0.000001 and a lot of 1",
		"--tick 0.00001 --lot 10":  "a tick of 0.000001 and a lot of 1",
		"--tick 0.00001 --lot 0.5": "a tick of 0.00001 and a lot of 0.1",
	} {
		a, err := draftOf("--list KITE --price 2 --open-interest-cap 1000 " + steps)
		require.NoError(t, err)
		err = admitOnceDue(charters, testkit.Amend(charters, *a), client.Block{Height: 1, Time: unit.TimeOf(testkit.Start)})
		if advice == "" {
			require.NoError(t, err, steps)
		} else {
			require.ErrorContains(t, err, advice, steps)
		}
	}
}

func TestADraftNamesABackstopOnlyWithItsCap(t *testing.T) {
	hal := testkit.Address("hal")
	named := "--backstop " + hal.String()
	for _, line := range []string{named, "--backstop-cap 5", named + " --backstop-cap M0=5", named + " --backstop-cap 5,6", named + " --backstop-cap M0"} {
		_, err := draftOf(line)
		require.ErrorContains(t, err, "--backstop", line)
	}
	a, err := draftOf(named + " --backstop-cap 5,M1=70 --backstop-slippage 1%")
	require.NoError(t, err)
	want := charter.Backstop{
		Account: hal, FeeShare: 800_000, MarginShare: 500_000, Slippage: 10_000, Cap: 5 * unit.USD, Caps: []charter.MarketCap{{Name: "M1", Cap: 70 * unit.USD}},
	}
	require.Equal(t, want, a.Backstop)
	read, err := a.Changes().Amendment()
	require.NoError(t, err)
	require.Equal(t, want, read.Backstop)
}

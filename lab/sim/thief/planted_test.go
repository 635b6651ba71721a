package thief

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "plant each of plantedBugs in turn, and require the gang and the ledger's model to find it")

const ledgerFolder = "internal/core/ledger/"

// A plantedBug replaces text that occurs once in a file.
type plantedBug struct{ name, file, old, new string }

// plantedBugs has one at least for each of vaultKinds.
var plantedBugs = []plantedBug{
	{"open/terms are not those signed", ledgerFolder + "vault.go", "terms: a.Terms,", "terms: envelope.VaultTerms{Lock: a.Terms.Lock, Commission: a.Terms.Commission, CostLimit: unit.Million, LossLimit: a.Terms.LossLimit},"},
	{"open/the vault may transfer", ledgerFolder + "vault.go", "return a.Kind == envelope.GrantKey ||", "return a.Kind == envelope.Transfer || a.Kind == envelope.GrantKey ||"},
	{"open/the vault may isolate", ledgerFolder + "vault.go", " && !a.Account.Isolated", ""},
	{"open/fills have no cost limit", ledgerFolder + "vaultlimits.go", "case cost.Positive() && v.costRoom", "case false && v.costRoom"},
	{"deposit/shares are 0.01% cheap", ledgerFolder + "shares.go", "shares := wide.Floor(amount, v.shares, value)", "shares := wide.Floor(amount, v.shares, value.Sub(margin.Share(value, 100)))"},
	{"deposit/it waits for no new index", ledgerFolder + "vaultqueue.go", "t.enqueue(h.holder, t.draft.pricingDelay())", "t.enqueue(h.holder, 0)"},
	{"withdraw/no lock", ledgerFolder + "vaultqueue.go", "case d.time < h.lockedUntil && !v.closed:", "case false:"},
	{"withdraw/those who stay pay for closing", ledgerFolder + "shares.go", "cash := wide.Max(gross.Sub(r.cost), wide.Zero)", "cash := wide.Max(gross, wide.Zero)"},
	{"withdraw/commission on the deposit too", ledgerFolder + "shares.go", "wide.Floor(gross.Sub(returned), wide.Of(v.terms.Commission)", "wide.Floor(gross, wide.Of(v.terms.Commission)"},
	{"withdraw/markets close unequal fractions", ledgerFolder + "vaultexit.go", "if left < 0 {", "if left = max(left, 0); false {"},
	{"configure/anybody may", ledgerFolder + "vault.go", "t, code := d.ledVault(leader, a.Address)", "if t := d.vaultTrader(a.Address); t != nil {\nleader = d.Trader(t.vault.leader)\n}\nt, code := d.ledVault(leader, a.Address)"},
	{"distribute/anybody may", ledgerFolder + "distribution.go", "t, code := d.ledVault(leader, a.Address)", "if t := d.vaultTrader(a.Address); t != nil {\nleader = d.Trader(t.vault.leader)\n}\nt, code := d.ledVault(leader, a.Address)"},
	{"distribute/it waits for no new index", ledgerFolder + "distribution.go", "t.enqueue(everyHolder, d.pricingDelay())", "t.enqueue(everyHolder, 0)"},
	{"distribute/the leader is spared", ledgerFolder + "distribution.go", "t.payPartOf(t.holding(v.leader))", ""},
	{"approve/any rate", ledgerFolder + "held.go", "err != nil {\n\t\treturn refusal.CodeOf(err)", "err != nil && x.Action.Kind != envelope.ApproveBuilder {\n\t\treturn refusal.CodeOf(err)"},
	{"approve/the leader's holds for its vault", ledgerFolder + "feeshares.go", "t.vault == nil && ", ""},
	{"register/a code that is taken", ledgerFolder + "affiliates.go", "case isTaken:", "case isTaken && false:"},
	{"refer/a second time", ledgerFolder + "affiliates.go", "case a.referrer != unit.Address{}:", "case false:"},
	{"refer/a share of the builder's fee too", ledgerFolder + "feeshares.go", "taker -= toBuilders[0].amount", "taker -= 0"},
	{"claim/twice", ledgerFolder + "affiliates.go", "a.claimed = a.claimed.Add(amount)", "d.treasury = d.treasury.Sub(amount)\nd.hold(amount)"},
}

// A judge's finding is what its test prints when it finds a bug. A panic, or a failure to compile, is not that.
type judge struct{ name, folder, test, finding string }

var judges = []judge{
	{"gang", "./lab/sim/thief", "TestGamesWithVaults", `broken in \d+ of \d+ games: .*|seed \d+: block \d+: vault .*`},
	{"model", "./internal/core/ledger/model", "TestLedgerAgreesWithModelOnVaultsAndRewards", `--- FAIL: \w+/\d+.*\n.*`},
}

// Without -plant, it only checks that each bug can still be planted.
func TestPlantedBugsAreFound(t *testing.T) { findPlanted(t, plantedBugs, judges...) }

func TestPlantedBugsInPayAndLimitsAreFound(t *testing.T) {
	const payroll, limits = ledgerFolder + "payroll.go", ledgerFolder + "vaultlimits.go"
	ofPay := judge{"gang", "./lab/sim/thief", "TestGamesWithPay", `broken in \d+ of \d+ games: a validator gets.*\n.*`}
	ofLimits := judge{"gang", "./lab/sim/thief", "TestGamesWithPay", `broken in \d+ of \d+ games: a leader takes.*\n.*floor.*`}
	findPlanted(t, []plantedBug{
		{"a seat is paid without voting", payroll, "return a.ReportsPrices && a.Votes", "return a.ReportsPrices"},
		{"a seat is paid without prices", payroll, "return a.ReportsPrices && a.Votes", "return a.Votes"},
		{"a seat is paid twice", payroll, "w.owed, w.paid = w.owed.Sub(wide.Of(amount)), ", "d.hold(wide.Of(amount))\nd.treasury, w.paid = d.treasury.Sub(wide.Of(amount)), "},
	}, ofPay, judges[1])
	findPlanted(t, []plantedBug{
		{"seats are paid alike", payroll, "wide.Floor(pay, wide.Of(validators[i].Power), total)", "wide.Floor(pay, total, total.Mul(int64(len(validators))))"},
		{"accusers are counted by heads", payroll, "missedBy[seat] += validators[p.Validator].Power", "missedBy[seat] += validators.Power() / int64(len(validators))"},
		{"a seat may be named twice", "protocol/block/silent.go", "last < p.Prices[n-1]", "last <= p.Prices[n-1]"},
		{"a report may be dated far ahead", ledgerFolder + "oracle.go", " && p.Time <= d.time+d.rules.NonceAhead", ""},
		{"the first seat gets every wage", payroll, "d.charters.PayeeOf(unit.Validator(i), d.charter)", "d.charters.PayeeOf(0, d.charter)"},
	}, ofPay)
	findPlanted(t, []plantedBug{
		{"fills have no loss limit", limits, "case !reduces && v.fallsBelowFloor", "case false && v.fallsBelowFloor"},
	}, ofLimits, judges[1])
	findPlanted(t, []plantedBug{
		{"the floor sinks in an hour", limits, "wide.Product(terms.LossLimit, elapsed)", "wide.Product(terms.LossLimit, min(24*elapsed, day))"},
		{"the floor follows a share down", limits, "return wide.Max(v.at(now, &v.terms).floor, followed)", "return followed"},
	}, ofLimits)
}

func findPlanted(t *testing.T, bugs []plantedBug, judges ...judge) {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			path := filepath.Join(root, bug.file)
			text, err := os.ReadFile(path)
			if n := strings.Count(string(text), bug.old); err != nil || n != 1 {
				t.Fatalf("%s has %q %d times, not once (%v)", bug.file, bug.old, n, err)
			}
			if !*plant {
				return
			}
			overlay := writeOverlay(t, path, strings.Replace(string(text), bug.old, bug.new, 1))
			for _, judge := range judges {
				run := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-failfast", "-run", judge.test, judge.folder)
				run.Dir = root
				output, _ := run.CombinedOutput() // It is meant to fail.
				if finding := regexp.MustCompile(judge.finding).Find(output); finding != nil {
					t.Logf("the %s: %.300s", judge.name, finding)
				} else {
					t.Errorf("the %s found nothing:\n%.600s", judge.name, output)
				}
			}
		})
	}
}

// writeOverlay returns a file that has the go command take text for the file at path.
func writeOverlay(t *testing.T, path, text string) string {
	edited, overlay := filepath.Join(t.TempDir(), "edited.go"), filepath.Join(t.TempDir(), "overlay.json")
	list, _ := json.Marshal(map[string]map[string]string{"Replace": {path: edited}}) // Strings always encode.
	for file, content := range map[string][]byte{edited: []byte(text), overlay: list} {
		if err := os.WriteFile(file, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlay
}

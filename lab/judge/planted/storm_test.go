package planted

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

var withStorm = flag.Bool("storm", false, "have the storm judge the chosen bugs, in place of the checker")

// stormFinds has a bug in each action of vaults, builders and referrers, in each of a vault's limits, in pay and in the backstop, and the storm's rule that it must break.
var stormFinds = map[string]string{
	"vault-has-no-cost-limit":      "P290 a vault has other terms",
	"vault-shares-are-cheap":       "P290 a vault has other money",
	"vault-bears-the-closing":      "P290 a vault has other money",
	"vault-setting-ignored":        "P290 a vault has other choices",
	"vault-distributes-at-once":    "P290 a vault has other money",
	"vault-ignores-its-cost-limit": "P297 a fill beyond a vault's cost limit",
	"vault-has-no-loss-limit":      "P297 a fill beyond a vault's loss limit",
	"pay-ignores-votes":            "P292 other pay",
	"builder-overpaid":             "P291 a builder's fee",
	"code-taken-twice":             "P291 a second code, or one that is taken",
	"referrer-set-twice":           "P291 a second referrer, or a false one",
	"rewards-claimed-twice":        "P291 other rewards",

	"backstop-has-no-limit":        "the backstop: it takes only what its cap and its margin allow",
	"backstop-is-passed-over":      "the backstop: no winner is deleveraged while it has room",
	"backstop-sells-at-any-price":  "the backstop: it sells within its slippage",
	"backstop-takes-the-whole-fee": "the backstop: it earns its part of the fee",
}

// Without -storm, it only checks that each of those bugs exists. CI's own storm is the run with no bug.
func TestTheStormCatches(t *testing.T) {
	known := 0
	for _, b := range readBugs(t) {
		rule := stormFinds[b.name]
		if rule != "" {
			known++
		}
		if rule == "" || !*withStorm || !regexp.MustCompile(*chosen).MatchString(b.name) {
			continue
		}
		t.Run(b.name, func(t *testing.T) { // One at a time, since storms share their ports.
			storm := exec.CommandContext(t.Context(), "node", stormFor(b.workload)...)
			storm.Dir, storm.Env = root, append(os.Environ(), "HALYARD="+build(t, "halyard", b))
			output, _ := storm.CombinedOutput() // It is meant to fail.
			if !regexp.MustCompile(`BROKEN( \d+ times)?: ` + regexp.QuoteMeta(rule)).Match(output) {
				t.Errorf("the bug should have broken %q:\n%s", rule, output)
			}
			t.Logf("%s", regexp.MustCompile(`BROKEN.*`).FindAll(output, -1))
		})
	}
	if known != len(stormFinds) {
		t.Errorf("only %d of the storm's %d bugs have a patch", known, len(stormFinds))
	}
}

// stormFor is the script, and its arguments, that reaches the bugs of a workload.
func stormFor(workload string) []string {
	switch workload {
	case "backstop":
		return []string{"audit/storm/probe.mjs", "backstop", "1"}
	case "pay":
		return []string{"audit/storm/storm.mjs", "--schedule", "pay", "--seconds", "15"}
	}
	return []string{"audit/storm/storm.mjs", "--schedule", "calm", "--seconds", "15"}
}

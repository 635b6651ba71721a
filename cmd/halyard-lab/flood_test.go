package main

import (
	"os"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// The run itself checks that blocks keep coming and that nothing bogus has an
// effect. How much is shed depends on the machine, so that is not asked here.
func TestFloodsAreRefusedWhileTradingGoesOn(t *testing.T) {
	dir := t.TempDir()
	if err := lab(t, "run", "testdata/floods.toml", "--out", dir, "--halyard", must(os.Executable())); err != nil {
		t.Fatal(err)
	}
	flood := map[uint64]bool{}
	answers := map[bool]map[refusal.Code]int{false: {}, true: {}} // by whether they were to a flood
	for entry, err := range must(record.Open(dir)).Entries() {
		switch e := must(entry, err).(type) {
		case *record.Sent:
			flood[e.Request] = e.Source == workload.FromFlood
		case *record.Receipts:
			for _, r := range e.Items {
				answers[flood[r.Request]][r.Refusal]++
			}
		}
	}
	for _, code := range []refusal.Code{refusal.BadSignature, refusal.Replayed, refusal.UnknownAccount, refusal.None} {
		if answers[true][code] == 0 {
			t.Errorf("no flood was answered %q: %v", code, answers[true])
		}
	}
	for code, count := range answers[false] {
		if slices.Contains([]refusal.Code{refusal.BadSignature, refusal.RateLimited, refusal.UnknownAccount}, code) {
			t.Errorf("%d honest requests were blamed for a flood, with %v", count, code)
		}
	}
	if answers[false][refusal.None] == 0 {
		t.Errorf("no honest request was received: %v", answers[false])
	}
}

package workload

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const onePhase = "\n[[phase]]\nduration_s = 20\n"

func parse(t testing.TB, text string, o Overrides) *Workload {
	t.Helper()
	w, err := Parse([]byte(text), o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func load(t testing.TB, name string, o Overrides) *Workload {
	t.Helper()
	w, err := Load(filepath.Join("..", "..", "workloads", name), o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestDefaultsAreThoseOfPeak(t *testing.T) {
	bare := parse(t, "phase = [{duration_s = 30, measure = false}, {duration_s = 300}]", Overrides{})
	peak := load(t, "peak.toml", Overrides{})
	if bare.Text = peak.Text; !reflect.DeepEqual(bare, peak) {
		t.Error("a file with only phases differs from peak.toml")
	}
}

func TestOnlyADriftingBookIsWarnedOf(t *testing.T) {
	for _, name := range []string{"peak.toml", "peak-unbatched.toml", "price-jump.toml", "faults-at-peak.toml"} {
		if warnings := load(t, name, Overrides{Scale: 0.01}).Warnings(); warnings != nil {
			t.Errorf("%s: %v", name, warnings)
		}
	}
	if parse(t, "[flow]\nrate = 60000"+onePhase, Overrides{Scale: 0.01}).Warnings() == nil {
		t.Error("no warning at half the rate")
	}
}

func TestOverridesAndScale(t *testing.T) {
	w := load(t, "price-jump.toml", Overrides{Seed: new(int64(0)), Scale: 0.05, Validators: 13})
	got := []any{w.Seed, w.Network.Validators, w.Accounts.Count, w.Accounts.ZipfOffset, w.Phases[2].Flow.Rate,
		w.Book.RestingOrders, w.Markets.Count, w.Events[1].(Sweep).Orders, w.Events[2].(MassCancel).Quotes}
	want := []any{int64(0), 13, 1000, 1.0, 6000.0, 150_000, 40, 100, 250}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if want := []int{0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 4, 4}; !slices.Equal(w.Network.RegionOf, want) {
		t.Errorf("regions %v, want %v", w.Network.RegionOf, want)
	}
}

func TestAPhaseOverridesTheFlowForItsOwnLength(t *testing.T) {
	w := parse(t, `scale = 0.01
		flow = {rate = 1000, slippage_bp = 7}
		phase = [{duration_s = 1, rate = 5000}, {duration_s = 2.5}]`, Overrides{})
	first, second := w.Phases[0], w.Phases[1]
	if first.Flow.Rate != 50 || first.Flow.SlippageBP != 7 || second.Flow.Rate != 10 || second.End() != 3500*time.Millisecond {
		t.Errorf("phases %+v", w.Phases)
	}
}

func TestFaultSlices(t *testing.T) {
	w := load(t, "faults-at-peak.toml", Overrides{Scale: 0.01})
	lag, crash := w.Faults[0], w.Faults[2]
	if lag.From != 40 || lag.To != 60 || crash.From != 0 || crash.To != 19 {
		t.Errorf("lag %+v, crash %+v", lag, crash)
	}
	for phase, want := range []int{0, 20, 20, 0, 39, 0, 19, 0} {
		touched := slices.DeleteFunc(w.Touched(w.Phases[phase], w.FaultOrder(nil)), func(b bool) bool { return !b })
		if len(touched) != want {
			t.Errorf("phase %d touches %d validators, want %d", phase, len(touched), want)
		}
	}
}

func TestFaultOrders(t *testing.T) {
	network := func(order string) *Workload {
		return parse(t, "network.fault_order = '"+order+"'"+onePhase, Overrides{Scale: 0.1, Validators: 10})
	}
	proposers := []int{9, 8, 7, 6, 5, 4, 3, 2, 1, 0}
	if got := network("proposer").FaultOrder(proposers); !slices.Equal(got, proposers) {
		t.Errorf("proposer order %v", got)
	}
	w := network("region")
	if got := w.FaultOrder(proposers); !slices.IsSortedFunc(got, func(a, b int) int { return a/2 - b/2 }) {
		t.Errorf("region order %v", got)
	}
	w = network("busiest")
	accounts := map[int]int{}
	for _, a := range w.Traders() {
		accounts[a.Validators[0]]++
	}
	if got := w.FaultOrder(nil); !slices.IsSortedFunc(got, func(a, b int) int { return accounts[b] - accounts[a] }) {
		t.Errorf("busiest order %v with accounts %v", got, accounts)
	}
}

var mistakes = map[string]string{
	`speed = 1`:                          "speed: unknown key",
	`flow.Rate = 1`:                      "flow.Rate: unknown key",
	`flow = 3`:                           "flow: must be a table",
	`seed = 1.5`:                         "seed: must be an integer",
	`scale = nan`:                        "scale: must be a number",
	`seed = `:                            "line 1",
	`markets.count = 0`:                  "markets.count: must be a number",
	`markets.count = 2.5`:                "whole number",
	`clients.copies = 61`:                "clients.copies",
	`network.regions = ["a"]`:            "rtt_ms: needs a row",
	`network.regions = []`:               "region_share",
	`network.region_share = [0.5, 0.5]`:  "region_share: needs one share",
	`flow.batch = [[1, 0.5]]`:            "must sum to 1",
	`flow.batch = [[1, 0.5, 0.5]]`:       "pair",
	`flow.mix = {post_only = 1}`:         "flow.mix.cancel: is required",
	`book.tiers = [{share = 1}]`:         "book.tiers[1].slack_s: is required",
	`event = [{kind = "x", at_s = 1}]`:   "event[1].kind: must be one of",
	`event = [{kind = "sweep"}]`:         "at_s: is required",
	`event = [{kind="sweep", at_s=20}]`:  "not before the end",
	`event = [{kind="flood", at_s = 1}]`: "style: is required",

	`event = [{kind = "sweep", at_s = 1, quotes = 5}]`:                                "event[1].quotes: unknown key",
	`event = [{kind = "sweep", at_s = 1, market = 41}]`:                               "event[1].market",
	`event = [{kind = "mass_cancel", at_s = 2}]`:                                      "to place the quotes",
	`fault = [{kind = "crash", at_s = 1, duration_s = 1}]`:                            "exactly one of",
	`fault = [{kind = "crash", at_s = 1, duration_s = 1, of_f = [0, 4]}]`:             "past the last",
	`fault = [{kind = "crash", at_s = 1, duration_s = 1, of_f = [0, 1], delay_ms=1}]`: "delay_ms: unknown key",
	`fault = [{kind = "lie", at_s = 1, duration_s = 1, of_f = [0, 1]}]`:               "behaviours",
	`flow.mix = {post_only = 0.4, limit = 0, ioc = 0, reduce_only = 0, cancel = 0.6}`: "at most post_only + limit",
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range mistakes {
		if _, err := Parse([]byte(text+onePhase), Overrides{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
	if _, err := Parse(nil, Overrides{}); err == nil {
		t.Error("a file with no phase was accepted")
	}
}

func TestABackstopThatAFlagAddsIsInTheText(t *testing.T) {
	added, err := Parse([]byte("scale = 0.001\n[[phase]]\nduration_s = 30"), Overrides{Backstop: 0.02})
	if err != nil {
		t.Fatal(err)
	}
	again, err := Parse(added.Text, Overrides{})
	if err != nil || len(again.Decrees) != 1 || again.Decrees[0].Backstop != 0.02 || again.DecreeNotice != 16 {
		t.Fatalf("read again from a record: %v, in\n%s", err, added.Text)
	}
}

package workload

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"
)

func generate(w *Workload) (preload, run []Request) {
	s := w.Stream()
	return slices.Collect(s.Preload()), slices.Collect(s.Run())
}

func from(source Source, requests []Request) []Request {
	return slices.DeleteFunc(slices.Clone(requests), func(r Request) bool { return r.Source != source })
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got/want-1) <= tolerance) {
		t.Errorf("%s is %.4g, want %.4g within %v%%", what, got, want, 100*tolerance)
	}
}

const everything = `scale = 0.01
phase = [{duration_s = 5, sync_share = 0.5}, {duration_s = 1, rate = 0}, {duration_s = 5, sync_share = 0.2, sync_ms = 300}]
event = [
	{kind = "price_jump", at_s = 4, percent = -5, markets = [1, 2]},
	{kind = "sweep", at_s = 4},
	{kind = "mass_cancel", at_s = 4.1, per_request = 20},
	{kind = "transfer", at_s = 1, direction = "withdraw", duration_s = 5},
	{kind = "flood", at_s = 2, style = "churn", duration_s = 2, accounts = 300},
	{kind = "flood", at_s = 10, style = "replay"},
]`

func TestTheStreamDependsOnTheSeedAndNotOnTheValidators(t *testing.T) {
	_, first := generate(parse(t, everything, Overrides{}))
	_, again := generate(parse(t, everything, Overrides{Validators: 4}))
	_, other := generate(parse(t, everything, Overrides{Seed: new(int64(2))}))
	if !reflect.DeepEqual(first, again) || reflect.DeepEqual(first, other) {
		t.Error("the seed alone should decide the stream")
	}
}

func TestEachCancelFollowsItsOwnersOrderOnce(t *testing.T) {
	w := parse(t, everything, Overrides{})
	preload, run := generate(w)
	owner := map[uint64]int{}
	var lastOrder uint64
	var now time.Duration
	for _, r := range slices.Concat(preload, run) {
		if r.At < now || r.At >= w.Duration() {
			t.Fatalf("a request at %v follows one at %v", r.At, now)
		}
		now = r.At
		for _, m := range r.Messages {
			if m.Kind == Cancel {
				if owner[m.Order] != r.Account {
					t.Fatalf("account %d cancels order %d, which it does not have open", r.Account, m.Order)
				}
				delete(owner, m.Order)
				continue
			}
			if lastOrder++; m.Order != lastOrder || m.Size < 1 || m.Price < 1 || m.Expires <= r.At {
				t.Fatalf("placement %d at %v is %+v", lastOrder, r.At, m)
			}
			owner[m.Order] = r.Account
			through := m.Side.Signed(Lots(Micros(m.Price)*w.Markets.Tick-w.Index.At(r.At)[m.Market-1])) > 0
			if through != m.Crossing {
				t.Fatalf("%+v is on the wrong side of its index", m)
			}
		}
	}
}

func TestEvents(t *testing.T) {
	w := parse(t, everything, Overrides{})
	_, run := generate(w)
	for source, want := range map[Source]int{FromSweep: 20, FromMassCancel: 6, FromTransfer: 10, FromFlood: 1000 + 500} {
		if got := len(from(source, run)); got != want {
			t.Errorf("source %d sent %d requests, want %d", source, got, want)
		}
	}
	if r := from(FromSweep, run)[10]; r.At != 4250*time.Millisecond || r.Messages[0].Side != Sell || !r.Messages[0].Crossing {
		t.Errorf("the middle of the sweep is %+v", r)
	}
	quoter := from(FromMassCancel, run)
	if quoter[0].At != 1100*time.Millisecond || quoter[5].At != 4100*time.Millisecond || len(quoter[5].Messages) != 10 {
		t.Errorf("the mass cancel runs from %+v to %+v", quoter[0], quoter[5])
	}
	if r := from(FromTransfer, run)[0]; r.Amount != -w.Account(r.Account).Collateral/10 {
		t.Errorf("withdrawal %+v from %+v", r, w.Account(r.Account))
	}
	before, after := w.Index.At(4*time.Second-1), w.Index.At(4*time.Second)
	near(t, "market 2's jump", float64(after[1])/float64(before[1]), 0.95, 0.001)
	near(t, "market 3's jump", float64(after[2])/float64(before[2]), 1, 0.001)
}

func TestAJumpPullsOrdersThatWouldHaveExpired(t *testing.T) {
	w := parse(t, `accounts.count = 10
		book = {resting_orders = 4000, tiers = [{share = 1, depth_bp = [10, 20], life_s = 10000, slack_s = 1}]}
		flow = {rate = 5000, mix = {post_only = 1, limit = 0, ioc = 0, reduce_only = 0, cancel = 0}}
		phase = [{duration_s = 1, rate = 0}, {duration_s = 2}]
		event = [{kind = "price_jump", at_s = 0.9, percent = -1, pull_share = 0.8}]`, Overrides{})
	_, run := generate(w)
	var cancels float64
	for _, r := range run {
		for _, m := range r.Messages {
			if m.Kind == Cancel {
				if cancels++; r.At < 1100*time.Millisecond {
					t.Fatalf("a cancel at %v", r.At)
				}
			}
		}
	}
	near(t, "the number of bids pulled", cancels, 0.8*2000, 0.06)
}

func TestSyncMovesRequestsToTheTick(t *testing.T) {
	_, run := generate(parse(t, "flow = {sync_share = 0.4, sync_ms = 250}"+onePhase, Overrides{Scale: 0.01}))
	var synced float64
	for _, r := range run {
		if r.At%(250*time.Millisecond) == 0 {
			synced++
		}
	}
	near(t, "the synced share", synced/float64(len(run)), 0.4, 0.06)
}

func TestPeakHasItsRateAndMix(t *testing.T) {
	w := load(t, "peak.toml", Overrides{Scale: 0.005})
	preload, run := generate(w)
	preloaded := 0
	for _, r := range preload {
		preloaded += len(r.Messages)
	}
	if preloaded != 15_000 {
		t.Errorf("preloaded %d orders", preloaded)
	}
	var messages, inMarket1 float64
	var kinds [Cancel + 1]float64
	for _, r := range run {
		for _, m := range r.Messages {
			messages++
			kinds[m.Kind]++
			if m.Market == 1 {
				inMarket1++
			}
		}
	}
	near(t, "messages/s", messages/w.Duration().Seconds(), 600, 0.02)
	near(t, "messages per request", messages/float64(len(run)), 2.53, 0.02)
	near(t, "market 1's share", inMarket1/messages, 0.27, 0.03)
	near(t, "post-only's share", kinds[PostOnly]/messages, 0.46, 0.02)
	near(t, "cancels' share", kinds[Cancel]/messages, 0.485, 0.02)
	near(t, "limit's share", kinds[Limit]/messages, 0.04, 0.05)
	near(t, "IOC's share", kinds[IOC]/messages, 0.013, 0.08)
	near(t, "reduce-only's share", kinds[ReduceOnly]/messages, 0.002, 0.2)
}

func TestPopulation(t *testing.T) {
	w := load(t, "price-jump.toml", Overrides{})
	weights := w.accountWeights()
	near(t, "the share of the first 200 accounts", sum(weights[:200])/sum(weights), 0.42, 0.02)

	net := make([]Lots, w.Markets.Count)
	var due float64
	for _, a := range w.Population {
		for _, p := range a.Positions {
			net[p.Market-1] += p.Size
			worth := float64(p.Size) * float64(startLotValue)
			if a.Role == Trader && float64(a.Collateral)-0.05*worth < 0.025*0.95*math.Abs(worth) {
				due++
			}
		}
	}
	if slices.Min(net) != 0 || slices.Max(net) != 0 {
		t.Errorf("net positions %v", net)
	}
	near(t, "the accounts that a 5% fall makes due", due, 600, 0.15)
}

// BenchmarkPeakStream reports the time for one message, with 3 million orders resting.
func BenchmarkPeakStream(b *testing.B) {
	s := parse(b, "phase = [{duration_s = 100000}]", Overrides{}).Stream()
	for range s.Preload() {
	}
	b.ResetTimer()
	left := b.N
	for r := range s.Run() {
		if left -= len(r.Messages); left <= 0 {
			break
		}
	}
}

func TestVarietyChangesNothingOfTheFile(t *testing.T) {
	const file = "scale = 0.002\nphase = [{duration_s = 20}]\nevent = [{kind = \"mass_cancel\", at_s = 4}]"
	plain, varied := parse(t, file, Overrides{}), parse(t, file, Overrides{VarietyTeams: 2})
	plainPreload, plainRun := generate(plain)
	variedPreload, variedRun := generate(varied)
	if !reflect.DeepEqual(plainPreload, variedPreload) || !reflect.DeepEqual(plainRun, variedRun) {
		t.Error("the requests differ")
	}
	accounts := len(plain.Population)
	if len(varied.Population) == accounts || !reflect.DeepEqual(plain.Population, varied.Population[:accounts]) {
		t.Error("the variety should only add accounts after the file's")
	}
	if !reflect.DeepEqual(plain.Index, varied.Index) {
		t.Error("the prices differ")
	}
}

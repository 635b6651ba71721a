package transfer

import (
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const peakOrders, peakPeriod = 3_000_000, 32

// A chain drives one donor's ration through blocks, three to a second.
type chain struct {
	*Ration
	orders  uint64
	height  unit.Height
	now     time.Time
	written int
}

const blocksPerHour = 3 * 3600

func chainAt(height unit.Height, orders uint64) *chain {
	return &chain{Ration: NewRation(60, 1), orders: orders, height: height, now: time.Unix(1e9, 0)}
}

// block has the askers ask, and returns those for whom the next block is written out.
func (c *chain) block(w Want, askers ...unit.Validator) []unit.Validator {
	for _, v := range askers {
		c.Ask(v, w, c.height, c.now)
	}
	c.height, c.now = c.height+1, c.now.Add(time.Hour/blocksPerHour)
	due := c.Grant(c.height, c.orders, c.now)
	if due != nil {
		c.written++
	}
	return due
}

func (c *chain) idleUntil(height unit.Height) {
	for c.height < height {
		c.block(Want{})
	}
}

// restart has validators that start now ask until they are served, and returns that height.
func (c *chain) restart(askers ...unit.Validator) unit.Height {
	for w := (Want{c.height}); !slices.Contains(c.block(w, askers...), askers[0]); {
	}
	return c.height
}

func validators(from, count unit.Validator) (all []unit.Validator) {
	for v := range count {
		all = append(all, from+v)
	}
	return all
}

func TestTheFirstCheckpointComesAtOnceAndThenDonorsThatSeeDifferentSizesMeet(t *testing.T) {
	for orders, second := range map[uint64]unit.Height{10: 40, peakOrders: 64, 3_300_000: 64} {
		c := chainAt(32, orders)
		if got := c.restart(0); got != 34 {
			t.Errorf("with %d orders the first is at %d, want 34", orders, got)
		}
		for c.block(Want{32}, 0) == nil {
		}
		if c.height != second {
			t.Errorf("with %d orders the second is at %d, want %d", orders, c.height, second)
		}
	}
}

// These are the heights of an audit, in which the 21 waited until 480 and the five until 512.
func TestThoseWhoCannotUseTheLastCheckpointDoNotWaitForThePeriod(t *testing.T) {
	c := chainAt(429, peakOrders)
	laggards := c.restart(validators(0, 3)...)
	c.idleUntil(449)
	lostPower := c.restart(validators(0, 21)...)
	c.idleUntil(481)
	if wiped := c.restart(validators(21, 5)...); laggards != 430 || lostPower != 456 || wiped != 488 {
		t.Errorf("got heights %d, %d and %d; want 430, 456 and 488", laggards, lostPower, wiped)
	}
}

func TestManyCanRestartAgainAndAgain(t *testing.T) {
	c := chainAt(0, peakOrders)
	for range 20 {
		c.idleUntil(c.height + 2*peakPeriod)
		if began := c.height; c.restart(validators(0, 19)...) > began+quietStep {
			t.Fatalf("19 that restarted at %d waited until %d", began, c.height)
		}
	}
}

// Unrationed, any one of these liars would have 337 checkpoints an hour.
func TestLiarsGetFewCheckpointsAndDoNotDelayTheHonest(t *testing.T) {
	liars, insatiable := validators(0, 19), Want{math.MaxUint64}
	inTurn := func(c *chain) []unit.Validator {
		return []unit.Validator{slices.MinFunc(liars, func(a, b unit.Validator) int {
			return c.askers[a].clearAt.Compare(c.askers[b].clearAt)
		})}
	}
	for name, attack := range map[string]struct {
		askers           func(*chain) []unit.Validator
		firstHour, later int
	}{
		"one":     {func(*chain) []unit.Validator { return liars[:1] }, 25, 22},
		"all":     {func(*chain) []unit.Validator { return liars }, 80, 25},
		"in turn": {inTurn, 80, 25},
		"all, and in turn at the end of their credit": {func(c *chain) []unit.Validator {
			if c.askers[0].debt(c.now)+peakOrders/19 < Credit {
				return liars
			}
			return inTurn(c)
		}, 80, 25},
	} {
		c := chainAt(0, peakOrders)
		var hours []int
		for range 6 {
			before := c.written
			for range blocksPerHour {
				c.block(insatiable, attack.askers(c)...)
				if c.written > maxBurst+2*int(c.height)/peakPeriod {
					t.Fatalf("%s: %d checkpoints by height %d", name, c.written, c.height)
				}
				if c.height%100 == 0 {
					requirePrompt(t, *c)
				}
			}
			hours = append(hours, c.written-before)
		}
		t.Logf("%s: checkpoints in each hour: %v", name, hours)
		if hours[0] > attack.firstHour || slices.Max(hours[1:]) > attack.later {
			t.Errorf("%s: want at most %d, and then %d", name, attack.firstHour, attack.later)
		}
	}
}

// requirePrompt restarts an honest validator, in a copy of the chain.
func requirePrompt(t *testing.T, c chain) {
	c.Ration = &Ration{askers: slices.Clone(c.askers), recent: c.recent}
	if began := c.height; c.restart(59) > began+peakPeriod {
		t.Fatalf("an honest validator that asked at %d waited until %d", began, c.height)
	}
}

func TestADebtorIsServedInTheEndAndForgiven(t *testing.T) {
	c := chainAt(0, peakOrders)
	for range 20 {
		if began := c.height; c.restart(0) > began+peakPeriod<<LongestWait {
			t.Fatalf("it asked at %d and waited until %d", began, c.height)
		}
	}
	c.idleUntil(c.height + 7*blocksPerHour)
	if began := c.height; c.restart(0) > began+quietStep {
		t.Errorf("seven hours later it waited from %d until %d", began, c.height)
	}
}

// Each new checkpoint pushes an older one off the shelf, and liars can have a few written in a burst.
func TestLiarsCannotPushACheckpointOffTheShelfWhileItIsFetched(t *testing.T) {
	for start := range unit.Height(peakPeriod) {
		c, s := chainAt(start, peakOrders), NewShelf(peering.Node{Genesis: testkit.Genesis(4, 1), Dir: t.TempDir()}, mesh.KindChunk)
		shelve := func() {
			item, err := s.Write(c.height, func(io.Writer) error { return nil })
			if err != nil {
				t.Fatal(err)
			}
			s.Restock(item)
		}
		fetched, lastOffered := c.restart(59), c.height
		for shelve(); s.Has(fetched); {
			if slices.ContainsFunc(s.Checkpoints(), func(o Checkpoint) bool { return o.Height == fetched }) {
				lastOffered = c.height
			}
			if c.block(Want{math.MaxUint64}, validators(0, 19)...) != nil {
				shelve()
			}
		}
		if s.Close(); c.height < lastOffered+3*peakPeriod {
			t.Errorf("the checkpoint of %d was offered until %d, and gone at %d", fetched, lastOffered, c.height)
		}
	}
}

// The asker is forgiven every debt, as if liars took turns, so only the period and the limit on bursts hold it.
func TestAskingAfterAnyPauseGainsNothing(t *testing.T) {
	for _, orders := range []uint64{10, peakOrders} {
		period := PeriodOf(orders, 1)
		for pause := range 4 * period {
			for burst := 1; burst <= maxBurst; burst++ {
				c := chainAt(0, orders)
				for c.Ration = NewRation(1, 1); c.height < 100*period; {
					for range burst {
						for c.askers[0].clearAt = c.now; c.block(Want{math.MaxUint64}, 0) == nil; {
						}
					}
					c.now = c.now.Add(AskLife)
					c.idleUntil(c.height + pause)
				}
				if periods := int(c.height / period); c.written > periods+maxBurst {
					t.Errorf("%d orders: asking for %d and pausing for %d blocks got %d in %d periods", orders, burst, pause, c.written, periods)
				}
			}
		}
	}
}

// Trading may be waiting for this very book, and an empty block takes seconds.
func TestADebtorDoesNotWaitWhileTradingHasStopped(t *testing.T) {
	for stalled, limit := range map[bool]unit.Height{false: peakPeriod << LongestWait, true: MinPeriod} {
		c := chainAt(peakPeriod<<LongestWait, peakOrders)
		c.askers[0].borrow(MaxDebt, c.now)
		c.Stalled = stalled
		for range 2 * maxBurst {
			from := c.height
			waited := c.restart(0) - from
			if waited > limit || (!stalled && waited <= MinPeriod) {
				t.Fatalf("stalled %v: a debtor waited %d blocks", stalled, waited)
			}
		}
	}
}

// Nineteen liars take turns to ask, so that none shares a debt. The ledger is that of
// the design peak, and there are three blocks a second.
func TestLiarsGetFewLedgers(t *testing.T) {
	const liars, ledgerBytes, blocksPerHour = 19, 12 << 20, 3 * 3600
	r := NewRation(60, 1)
	now := time.Unix(0, 0)
	var written [3]int // by hour
	for height := unit.Height(replica.LedgerPeriod); height < 3*blocksPerHour; height += replica.LedgerPeriod {
		now = now.Add(replica.LedgerPeriod * time.Second / 3)
		var least unit.Validator
		for v := range unit.Validator(liars) {
			if r.askers[v].debt(now) < r.askers[least].debt(now) {
				least = v
			}
		}
		r.Ask(least, Want{}, height, now)
		if due := r.DueLedger(height, false, now); due != nil {
			r.Charge(due, ledgerBytes/LedgerBytesPerOrder, now)
			written[height/blocksPerHour]++
		}
	}
	t.Logf("written in each hour: %v, of %d with no ration", written, blocksPerHour/replica.LedgerPeriod)
	if written[0] > 120 || written[2] > 45 {
		t.Errorf("written in each hour: %v", written)
	}
}

package lane_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/internal/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// from is e as if another account had sent it. A Writer checks no signature.
func from(account int, e *envelope.Envelope) *envelope.Envelope {
	copied := *e
	copied.Account = unit.Address{byte(account), byte(account >> 8), byte(account >> 16)}
	return &copied
}

// pipe is a lane whose network commits so much work every half second.
type pipe struct {
	*lane.Writer
	now      unit.Time
	capacity lane.Work
	sealed   []*lane.Batch
	credit   lane.Work
}

func newPipe(t *testing.T, capacity lane.Work) *pipe {
	w := newWorld(t, 4)
	return &pipe{Writer: lane.NewWriter(w.genesis, 0, w.origins[0].Key, 0), capacity: capacity}
}

// offer sends count envelopes, from that many accounts in turn, and returns how many were taken.
func (p *pipe) offer(e *envelope.Envelope, count, firstAccount, accounts int) (taken int) {
	for i := range count {
		if p.Add(from(firstAccount+i%accounts, e), p.now) == nil {
			taken++
		}
	}
	return taken
}

// block commits what it can, and returns the work committed and the age of the oldest that is left.
func (p *pipe) block() (committed lane.Work, delay unit.Time) {
	for some, _ := p.Waiting(); some; some, _ = p.Waiting() {
		p.sealed = append(p.sealed, p.Seal(p.now).Batch)
	}
	p.now += 500 * unit.Millisecond
	for p.credit += p.capacity; len(p.sealed) > 0 && p.credit > 0; p.sealed = p.sealed[1:] {
		p.Committed(p.sealed[0].Tip())
		p.credit, committed = p.credit-p.sealed[0].Work(), committed+p.sealed[0].Work()
	}
	p.credit = min(p.credit, 0)
	if p.Pace(p.now); len(p.sealed) > 0 {
		delay = p.now - p.sealed[0].Stamp
	}
	return committed, delay
}

func TestAdmissionFollowsWhatBlocksCommit(t *testing.T) {
	const capacity, blocks = 6000, 60
	p, orders := newPipe(t, capacity), lanetest.Orders(1, 20)
	var total lane.Work
	for i := range 2 * blocks {
		p.offer(orders, 3*capacity/20, 0, 1000)
		committed, delay := p.block()
		if i < blocks {
			continue
		}
		if total += committed; delay > 4*unit.Second {
			t.Fatalf("block %d left behind what had waited %v", i, delay.Duration())
		}
	}
	if total < capacity*blocks*8/10 {
		t.Errorf("committed %d, of %d possible", total, capacity*blocks)
	}

	for range 30 {
		p.block()
	}
	if got := p.offer(orders, 5000, 0, 1000); got != 5000 {
		t.Errorf("after 15 s of calm, took only %d of a burst", got)
	}
}

func TestAFloodIsShedBeforeOtherAccounts(t *testing.T) {
	orders, cancels := lanetest.Orders(1, 4), lanetest.Cancels(1, 4)
	for name, flood := range map[string]*envelope.Envelope{"orders": lanetest.Orders(1, 20), "cancels": lanetest.Cancels(1, 20)} {
		p, shed := newPipe(t, 6000), 0
		for i := range 120 {
			shed += 1000 - p.offer(flood, 1000, 0, 5)
			taken := p.offer(orders, 10, 100+10*i, 10) + p.offer(cancels, 10, 100+10*i, 10)
			if p.block(); taken != 20 {
				t.Fatalf("a flood of %s: %d of 20 honest envelopes taken before block %d", name, taken, i)
			}
		}
		if shed == 0 {
			t.Errorf("a flood of %s was never shed", name)
		}
	}
}

func TestOneStallShedsNothing(t *testing.T) {
	p, orders := newPipe(t, 1<<19), lanetest.Orders(1, 20)
	for i := range 10 {
		if i == 5 {
			p.now += 4 * unit.Second
		}
		if got := p.offer(orders, 2000, 0, 1000); got != 2000 {
			t.Fatalf("took %d before block %d", got, i)
		}
		if i == 4 {
			for some, _ := p.Waiting(); some; some, _ = p.Waiting() {
				p.sealed = append(p.sealed, p.Seal(p.now).Batch)
			}
			continue
		}
		p.block()
	}
}

func TestCopiesOfWhatOtherLanesCarryGetLittleRoom(t *testing.T) {
	p, taken := newPipe(t, 1<<19), 0
	for i := range 1000 {
		e := from(i, lanetest.Orders(unit.ID(i), 10))
		p.Heard([]*envelope.Envelope{e})
		if err := p.Add(e, 0); err == nil {
			taken++
		} else if errors.Is(err, lane.ErrNoRoom) {
			t.Fatal("a copy was refused as if its account had sent too much")
		}
	}
	if taken == 0 || taken > 100 {
		t.Errorf("took %d of 1000 copies; want some, for the sake of failover, and few", taken)
	}
	if got := p.offer(lanetest.Orders(5000, 10), 1000, 0, 1000); got != 1000 {
		t.Errorf("the same accounts then had %d of 1000 new envelopes taken", got)
	}
}

func TestWhenCancelsAloneAreTooManyFewOrdersPass(t *testing.T) {
	p, order, cancel := newPipe(t, 3000), lanetest.Orders(1, 1), lanetest.Cancels(1, 1)
	var orders, cancels int
	for i := range 100 {
		if i == 50 { // the windows have settled
			orders, cancels = 0, 0
		}
		for account := range 3000 {
			orders, cancels = orders+p.offer(order, 1, account, 1), cancels+p.offer(cancel, 1, account, 1)
		}
		p.block()
	}
	if cancels < 3*orders {
		t.Errorf("took %d orders and %d cancels, of as many each", orders, cancels)
	}
}

// The busiest of 60 lanes has an eighth of the peak, and its busiest account a twelfth of that.
func TestTheBusiestLaneShedsNothingAfterAGap(t *testing.T) {
	const perTick, gapTicks = 1500, 9 // of half a second; the gap is 3 s and a slow commit
	w := newWorld(t, 60)
	p := &pipe{Writer: lane.NewWriter(w.genesis, 0, w.origins[0].Key, 0), capacity: 24_000}
	orders := lanetest.Orders(1, 5)
	for tick := range 60 {
		if got := p.offer(orders, perTick/12, 0, 1) + p.offer(orders, perTick-perTick/12, 1, 1000); got != perTick {
			t.Fatalf("took %d of %d in tick %d, with a backlog of %d", got, perTick, tick, p.Backlog())
		}
		if tick < 10 || tick >= 10+gapTicks {
			p.block()
			continue
		}
		for some, _ := p.Waiting(); some; some, _ = p.Waiting() {
			p.sealed = append(p.sealed, p.Seal(p.now).Batch)
		}
		p.now += 500 * unit.Millisecond
	}
}

func TestNewEnvelopesAreNotTakenForCopies(t *testing.T) {
	p, model := newPipe(t, 1<<19), lanetest.Cancels(1, 1)
	random := rand.NewChaCha8([32]byte{})
	fresh := func(account int) *envelope.Envelope {
		e := from(account, model)
		random.Read(e.Signature[:8])
		return e
	}
	for i := range 300_000 {
		e := fresh(i)
		if p.Heard([]*envelope.Envelope{e}); i < 1000 {
			p.Add(e, 0) // these fill the room for copies
		}
	}
	for i := range 100_000 {
		if err := p.Admits(fresh(i), 0); err != nil {
			t.Fatalf("new envelope %d: %v", i, err)
		}
	}
}

func TestARequestIsACopyOnlyOfItself(t *testing.T) {
	g, key := testkit.Genesis(4, 1), signature.WalletKey{31: 1}
	g.EIP712.Sources = []string{"a"}
	writer := lane.NewWriter(g, 0, testkit.ValidatorKey(0), 0)
	for i := range unit.ID(1000) {
		_, e, err := hyperliquid.Sign(g, &key, key.Address(), 1000*(1_800_000_000_000+i), envelope.Action{Kind: envelope.Cancel, Target: 1})
		if err != nil {
			t.Fatal(err)
		}
		if i == 0 {
			writer.Heard([]*envelope.Envelope{e})
		} else if err := writer.Add(e, 0); err != nil {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}

// The API slows a stream for ErrNoRoom, and with it the cancels that a stall makes urgent.
func TestAStallIsNotBlamedOnAnAccountThatHasNotHadItsShare(t *testing.T) {
	p, orders := newPipe(t, 0), lanetest.Orders(1, 20)
	const flooder, maker = 0, 1
	p.offer(orders, 100_000, flooder, 1)
	p.offer(orders, 20, maker, 1)
	p.block()
	p.now += 10 * unit.Second
	if err := p.Add(from(maker, orders), p.now); err == nil || errors.Is(err, lane.ErrNoRoom) {
		t.Errorf("the maker was told: %v", err)
	}
	if err := p.Add(from(flooder, orders), p.now); !errors.Is(err, lane.ErrNoRoom) {
		t.Errorf("the flooder was told: %v", err)
	}
}

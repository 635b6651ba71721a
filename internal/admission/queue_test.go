package admission

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	rate unit.Work = 4_000
	tick           = 50 * unit.Millisecond
)

// A rig is a Queue with an empty book, a clock, and a lane whose blocks keep up unless it is halted.
type rig struct {
	*testing.T
	*Queue
	now     unit.Time
	lastID  unit.ID
	total   unit.Work // of the budget; with 0, the network never has room
	halted  bool
	carried []*envelope.Envelope
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, Queue: New(), now: 1_000_000 * unit.Second}
	r.Adopt(NewBook(), r.now, r.now)
	r.SetTerms(Terms{Rate: rate, CutTime: r.now})
	r.wait(10 * unit.Second)
	return r
}

func (r *rig) wait(d unit.Time) {
	for end := r.now + d; r.now < end; {
		r.now += tick
		if !r.halted {
			r.SetTerms(Terms{Rate: rate, Total: r.total, CutTime: r.now, CancelOnly: r.terms.CancelOnly})
			r.Reached(r.now)
		}
		r.Tick(r.now)
		r.drain()
	}
}

func (r *rig) halt() {
	r.halted = true
	r.SetTerms(Terms{Rate: rate, CutTime: r.now, Pending: r.now})
}

func (r *rig) drain() {
	for e := r.Next(lane.MaxBlockWork, r.now); e != nil; e = r.Next(lane.MaxBlockWork, r.now) {
		r.carried = append(r.carried, e)
	}
}

func account(number int) (a unit.Address) {
	binary.BigEndian.PutUint64(a[:], uint64(number))
	return a
}

// envelope makes one of a realistic size. Nothing here checks a signature.
func (r *rig) envelope(from int, actions ...envelope.Action) *envelope.Envelope {
	nonce := max(r.lastID+1, unit.ID(r.now))
	r.lastID = nonce + unit.ID(len(actions))
	hash := unit.Sum(binary.BigEndian.AppendUint64(nil, uint64(nonce)))
	return &envelope.Envelope{
		Seal:        envelope.Seal{Account: account(from), Nonce: nonce},
		Actions:     actions,
		Raw:         make([]byte, 110+18*len(actions)),
		Fingerprint: unit.Fingerprint(hash[:len(unit.Fingerprint{})]),
	}
}

func (r *rig) offer(e *envelope.Envelope) error {
	early := r.Check(e, r.now)
	err := r.Offer(e, r.now)
	if taken := err == nil || errors.Is(err, ErrPlacementsShed); taken != (early == nil) {
		r.Fatalf("Check said %v, and Offer %v", early, err)
	}
	r.drain()
	return err
}

var place = envelope.Action{Kind: envelope.Place}

func cancel(id unit.ID) envelope.Action { return envelope.Action{Kind: envelope.Cancel, Target: id} }

// rest puts an order into the committed book.
func (r *rig) rest(owner int, id unit.ID) {
	r.Followed([]block.Statement{{Account: account(owner), Outcomes: []block.Outcome{{ID: id, Status: block.Resting}}}})
}

// fill has many accounts place orders until even a new one is refused.
func (r *rig) fill() {
	for from := 1_000; r.offer(r.envelope(from, place)) == nil; from++ {
		if from > 1_000_000 {
			r.Fatal("the queue has no bound")
		}
	}
}

func (r *rig) hasCarried(e *envelope.Envelope) bool {
	return slices.ContainsFunc(r.carried, func(c *envelope.Envelope) bool { return c.Fingerprint == e.Fingerprint })
}

func TestALaneUnderOverloadCarriesItsRate(t *testing.T) {
	r := newRig(t)
	const seconds = 30
	for range seconds * unit.Second / tick {
		for from := range 500 {
			_ = r.offer(r.envelope(from, place))
		}
		r.wait(tick)
	}
	var carried cost
	for _, e := range r.carried {
		carried += costOf(e)
	}
	if got := carried.work() / seconds; got < rate*99/100 || got > rate*105/100 {
		t.Errorf("it carried %d a second, at a rate of %d", got, rate)
	}
	r.wait(placementDebt)
	if e := r.envelope(1, place); r.offer(e) != nil || !r.hasCarried(e) {
		t.Error("the lane is not back to normal after the overload")
	}
}

func TestALaneGoesFasterThanItsShareOnlyWhileTheNetworkHasRoom(t *testing.T) {
	for _, c := range []struct{ othersCarry, wantPercent unit.Work }{{20 * rate, 200}, {50 * rate, 100}} {
		r := newRig(t)
		r.total = 60 * rate
		var before int
		for step := range 10 * unit.Second / tick {
			if step == 5*unit.Second/tick {
				before = len(r.carried)
			}
			r.traffic.heard += costOfWork(c.othersCarry.During(tick))
			for from := range 500 {
				_ = r.offer(r.envelope(from, place))
			}
			r.wait(tick)
		}
		carried := unit.Work(len(r.carried)-before) * costOf(r.carried[0]).work()
		if percent := 100 * carried / (5 * rate); percent < c.wantPercent-2 || percent > c.wantPercent+2 {
			t.Errorf("while others carry %d, the lane goes at %d%% of its share", c.othersCarry, percent)
		}
	}
}

func TestOnlyCancelsOfOpenOrdersPassAFullQueue(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.rest(1, 8)
	r.Followed([]block.Statement{{Account: account(1), Outcomes: []block.Outcome{{ID: 8, Status: block.Filled}}}})
	inOtherLane, inThisLane := r.envelope(2, place), r.envelope(3, place)
	r.Heard([]*envelope.Envelope{inOtherLane}, r.now, r.now)
	_ = r.offer(inThisLane)
	r.fill()

	for _, c := range []struct {
		what   string
		e      *envelope.Envelope
		passes bool
	}{
		{"of a resting order", r.envelope(1, cancel(7)), true},
		{"of that order again", r.envelope(1, cancel(7)), false},
		{"of an order that has filled", r.envelope(1, cancel(8)), false},
		{"of another account's order", r.envelope(4, cancel(7)), false},
		{"of an order in another lane", r.envelope(2, cancel(inOtherLane.Nonce)), true},
		{"of an order in this lane", r.envelope(3, cancel(inThisLane.Nonce)), true},
		{"of all, by an account with orders", r.envelope(1, envelope.Action{Kind: envelope.CancelAll}), true},
		{"of all, by an account with none", r.envelope(4, envelope.Action{Kind: envelope.CancelAll}), false},
	} {
		if err := r.offer(c.e); err != nil || r.hasCarried(c.e) != c.passes {
			t.Errorf("a cancel %s got %v; carried at once: %t", c.what, err, r.hasCarried(c.e))
		}
	}
}

func TestACancelThatComesBeforeItsOrderIsCarriedWhenTheOrderAppears(t *testing.T) {
	for _, c := range []struct {
		what    string
		halted  bool
		after   unit.Time
		carried bool
	}{
		{"that waited at another validator", false, maxPlacementWait, true},
		{"that is heard of only after a halt", true, 20 * unit.Second, true},
		{"that comes long after", false, 20 * unit.Second, false},
	} {
		r := newRig(t)
		order := r.envelope(1, place)
		r.fill()
		if c.halted {
			r.halt()
		}
		e := r.envelope(1, cancel(order.Nonce), place)
		err := r.offer(e)
		r.wait(c.after)
		if !errors.Is(err, ErrPlacementsShed) || r.hasCarried(e) {
			t.Fatalf("the cancel got %v; carried with no order: %t", err, r.hasCarried(e))
		}
		r.Heard([]*envelope.Envelope{order}, r.now, r.now)
		r.wait(lookInterval + tick)
		if r.hasCarried(e) != c.carried {
			t.Errorf("the cancel of an order %s was carried: %t", c.what, !c.carried)
		}
		if c.carried && !r.carried[len(r.carried)-1].CancelsOnly {
			t.Error("the placement beside the cancel was carried after it had been refused")
		}
	}
}

// The gate checks a whole lot of envelopes before it offers the first.
func TestACancelInTheSameLotAsItsOrderIsNotRefused(t *testing.T) {
	r := newRig(t)
	r.fill()
	order := r.envelope(1, place)
	if err := r.Check(r.envelope(1, cancel(order.Nonce)), r.now); err != nil {
		t.Error(err)
	}
}

func TestAnOverloadedLaneTakesNoOldOrder(t *testing.T) {
	r := newRig(t)
	old := r.envelope(1, place)
	r.demand.overloadedFor = 2 * unit.Second
	r.wait(3 * unit.Second)
	r.fill()
	r.wait(2 * tick)
	oldErr := r.offer(old)
	freshErr := r.offer(r.envelope(1, place))
	if refusal.CodeOf(oldErr) != refusal.Overloaded || freshErr != nil {
		t.Errorf("an old order got %v, and a fresh one %v", oldErr, freshErr)
	}
}

// A validator that was frozen finds such orders in its sockets, long after blocks have resumed. Their
// cancels went to other validators, which have given up waiting for them.
func TestAnOrderThatWasSignedInAHaltIsNotTakenAfterIt(t *testing.T) {
	r := newRig(t)
	r.halted = true // The lane has nothing pending, so it is not stalled.
	r.wait(10 * unit.Second)
	fromTheHalt := r.envelope(1, place)
	cancelFromTheHalt := r.envelope(2, cancel(7))
	r.wait(unit.Second)
	r.halted = false
	r.wait(unit.Second)
	fromASlowClock := r.envelope(3, place)
	r.wait(5 * unit.Second)

	if err := r.offer(fromTheHalt); refusal.CodeOf(err) != refusal.Overloaded {
		t.Errorf("an order from the halt got %v", err)
	}
	for _, e := range []*envelope.Envelope{cancelFromTheHalt, fromASlowClock} {
		if err := r.offer(e); err != nil || !r.hasCarried(e) {
			t.Errorf("the envelope of account %v got %v, and was not carried", e.Account, err)
		}
	}
}

func TestAnOrderMayWaitOutAFewCancelOnlyBlocks(t *testing.T) {
	r := newRig(t)
	r.terms.CancelOnly = true
	r.wait(tick)
	resentSoon := r.envelope(1, place)
	resentLate := r.envelope(2, place)
	r.wait(3 * unit.Second)
	r.terms.CancelOnly = false
	soonErr := r.offer(resentSoon)
	r.wait(3 * unit.Second)
	lateErr := r.offer(resentLate)
	if soonErr != nil || refusal.CodeOf(lateErr) != refusal.Overloaded {
		t.Errorf("after 3 s an order got %v, and after 6 s %v", soonErr, lateErr)
	}
}

func TestCancelsThatStillComeFromTheHaltCountAsBackedUp(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.rest(1, 8)
	r.halted = true
	r.wait(10 * unit.Second)
	fromTheHalt := r.envelope(1, cancel(7))
	r.wait(unit.Second)
	r.halted = false
	r.terms.CancelOnly = true
	r.wait(unit.Second)
	fromASlowClock := r.envelope(1, cancel(8))
	r.wait(2 * unit.Second)

	_ = r.offer(fromTheHalt)
	if !r.Load(r.now).BackedUp {
		t.Error("trading may resume while cancels from the halt are still being read")
	}
	r.wait(2 * unit.Second)
	_ = r.offer(fromASlowClock)
	if r.Load(r.now).BackedUp {
		t.Error("a cancel that was signed after the halt keeps blocks cancel-only")
	}
}

// Nothing expires in a halt, so the early cancels pile up. Going through them several times a second
// would take the processor from the match that is to end the halt.
func TestEarlyCancelsAreLookedAtSeldomInAHaltAndAtOnceAfterIt(t *testing.T) {
	r := newRig(t)
	r.halt()
	r.wait(stallAge + unit.Second)
	cancels := make([]*envelope.Envelope, 2)
	for i := range cancels {
		cancels[i] = r.envelope(1, cancel(unit.ID(7+i)))
		_ = r.offer(cancels[i])
	}
	r.rest(1, 7)
	for waited := unit.Time(0); !r.hasCarried(cancels[0]); waited += tick {
		if waited > 2*haltReviewInterval {
			t.Fatal("an early cancel is never carried in a halt")
		}
		r.wait(tick)
	}
	r.rest(1, 8)
	r.wait(haltReviewInterval / 2)
	if r.hasCarried(cancels[1]) {
		t.Error("the early cancels were looked at again so soon")
	}
	r.halted = false
	r.wait(tick)
	if !r.hasCarried(cancels[1]) {
		t.Error("an early cancel was not carried as soon as the halt had ended")
	}
}

func TestEarlyCancelsAreBounded(t *testing.T) {
	r := newRig(t)
	r.fill()
	for sent := 0; r.offer(r.envelope(1, cancel(7))) == nil; sent++ {
		if sent > maxEarlyBytes/100 {
			t.Fatal("they have no bound")
		}
	}
	r.rest(2, 7)
	e := r.envelope(2, cancel(7))
	err := r.offer(e)
	if err != nil || !r.hasCarried(e) {
		t.Errorf("a cancel of an open order got %v", err)
	}
}

func TestARevocationPassesAFullQueueAndAHalt(t *testing.T) {
	r := newRig(t)
	r.fill()
	for _, halted := range []bool{false, true} {
		if halted {
			r.halt()
			r.wait(20 * unit.Second)
		}
		e := r.envelope(1, envelope.Action{Kind: envelope.RevokeKey, Account: new(envelope.AccountAction)})
		err := r.offer(e)
		if r.wait(2 * unit.Second); err != nil || !r.hasCarried(e) {
			t.Errorf("halted: %t; it got %v", halted, err)
		}
	}
}

func TestWithNoBookEveryCancelPasses(t *testing.T) {
	r := newRig(t)
	r.Queue = New()
	r.wait(unit.Second)
	r.fill()
	if err := r.offer(r.envelope(1, cancel(7))); err != nil {
		t.Error(err)
	}
}

func TestACancelIsNotShedWithTheOrdersBesideIt(t *testing.T) {
	r := newRig(t)
	r.fill()
	for id := unit.ID(1); id < 1_000; id++ {
		r.rest(1, id)
		e := r.envelope(1, cancel(id), place, place)
		err := r.offer(e)
		last := r.carried[len(r.carried)-1]
		if last.Fingerprint != e.Fingerprint || last.CancelsOnly != errors.Is(err, ErrPlacementsShed) {
			t.Fatalf("the answer was %v, and the lane took %+v", err, last)
		}
		if err != nil {
			return
		}
	}
	t.Error("a cancel bought room for placements without end")
}

func TestAFloodIsShedBeforeOtherAccounts(t *testing.T) {
	r := newRig(t)
	for step := range 200 {
		for flooder := range 20 {
			for r.offer(r.envelope(flooder, place)) == nil {
			}
		}
		if err := r.offer(r.envelope(100+step%10, place)); err != nil {
			t.Fatalf("a light account was refused: %v", err)
		}
		r.wait(tick)
	}
}

func TestAHaltedLaneTakesEveryUsefulCancelAndNoOrder(t *testing.T) {
	r := newRig(t)
	const orders = 50_000
	for id := range unit.ID(orders) {
		r.rest(int(id%500), id+1)
	}
	r.halt()
	r.wait(20 * unit.Second)
	if err := r.offer(r.envelope(1, place)); refusal.CodeOf(err) != refusal.Overloaded {
		t.Errorf("a placement got %v", err)
	}
	for id := range unit.ID(orders) {
		if err := r.offer(r.envelope(int(id%500), cancel(id+1))); err != nil {
			t.Fatalf("cancel %d got %v", id, err)
		}
	}
	if r.wait(unit.Second); !r.Load(r.now).BackedUp {
		t.Error("the lane does not say that cancels are backed up")
	}
	r.halted = false
	if r.wait(30 * unit.Second); len(r.carried) != orders || r.Load(r.now).BackedUp {
		t.Errorf("%d of %d cancels were carried", len(r.carried), orders)
	}
}

func TestOneAccountsCancelsHoldUpNobodyElse(t *testing.T) {
	r := newRig(t)
	for id := range unit.ID(50_000) {
		r.rest(1, id+1)
		_ = r.offer(r.envelope(1, cancel(id+1)))
	}
	r.wait(2 * unit.Second)
	r.rest(2, 7)
	e := r.envelope(2, cancel(7))
	_ = r.offer(e)
	if r.wait(tick); !r.hasCarried(e) || r.Load(r.now).BackedUp {
		t.Errorf("carried: %t; the lane reports %+v", r.hasCarried(e), r.Load(r.now))
	}
}

func TestAPlacementThatHasWaitedThroughAHaltIsNotCarried(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, place)
	if err := r.Offer(e, r.now); err != nil || r.Next(0, r.now) != nil {
		t.Fatal("a lane with no credit carried an envelope", err)
	}
	r.now += 20 * unit.Second
	if r.drain(); r.hasCarried(e) {
		t.Error("its owner has long given it up, and may have sent the cancel elsewhere")
	}
}

// seal has this lane seal an envelope now.
func (r *rig) seal(e *envelope.Envelope) {
	r.Sealed(lane.Checked{Batch: new(lane.Batch), Contents: &lane.Contents{Envelopes: []*envelope.Envelope{e}}}, r.now)
}

// standBy shows the Queue that another lane carries account 1's envelopes sooner.
func (r *rig) standBy() {
	e := r.envelope(1, place)
	_ = r.offer(e)
	r.seal(e)
	r.Heard([]*envelope.Envelope{e}, r.now-10*unit.Millisecond, r.now)
}

func TestAStandbyCarriesOnlyWhatTheOtherLaneFails(t *testing.T) {
	for _, c := range []struct {
		other              string
		carries, committed bool
	}{
		{"carries it, and it commits", true, true},
		{"shows it to this validator, and it never commits", true, false},
		{"drops it", false, false},
	} {
		r := newRig(t)
		r.standBy()
		e := r.envelope(1, cancel(7))
		if err := r.offer(e); err != nil || r.hasCarried(e) {
			t.Fatalf("a copy got %v, and was carried: %t", err, r.hasCarried(e))
		}
		if r.wait(100 * unit.Millisecond); c.carries {
			r.Heard([]*envelope.Envelope{e}, r.now, r.now)
		}
		if r.wait(500 * unit.Millisecond); c.committed {
			r.Committed([]*envelope.Envelope{e})
		}
		if r.wait(300 * unit.Millisecond); r.hasCarried(e) == c.committed {
			t.Errorf("the other lane %s; this one carried it: %t", c.other, r.hasCarried(e))
		}
		next := r.envelope(1, place)
		if _ = r.offer(next); r.hasCarried(next) == c.committed {
			t.Errorf("the other lane %s; this one carried the next at once: %t", c.other, r.hasCarried(next))
		}
	}
}

func TestALiarCannotMakeAValidatorStandByByEchoingIt(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, place)
	_ = r.offer(e)
	r.seal(e)
	r.Heard([]*envelope.Envelope{e}, r.now+1, r.now+1)
	if next := r.envelope(1, cancel(7)); r.offer(next) != nil || !r.hasCarried(next) {
		t.Error("the account's next cancel was held back")
	}
}

func TestCancelsCarriedAloneDoNotStandForTheWholeEnvelope(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, cancel(7), place)
	r.Committed([]*envelope.Envelope{e.WithoutPlacements()})
	if err := r.offer(e); err != nil || !r.hasCarried(e) {
		t.Errorf("the whole envelope got %v", err)
	}
	r.Committed([]*envelope.Envelope{e})
	if err := r.offer(e); refusal.CodeOf(err) != refusal.Replayed {
		t.Errorf("a replay of a committed envelope got %v", err)
	}
}

// Each account rests one order in market 0, and cancels other markets at the 40 a second that the gate allows it.
func TestCancelsThatEndNothingDoNotShutOutPlacements(t *testing.T) {
	const attackers = 100
	r := newRig(t)
	for a := range attackers {
		r.rest(100+a, 1)
	}
	var offered, refused int
	for step := range 20 * unit.Second / tick {
		for a := range attackers {
			for i := range 2 {
				elsewhere := envelope.Order{Market: unit.Market(1 + 2*(int(step)%10) + i)}
				_ = r.offer(r.envelope(100+a, envelope.Action{Kind: envelope.CancelMarket, Order: elsewhere}))
			}
		}
		offered++
		if r.offer(r.envelope(1, place)) != nil {
			refused++
		}
		r.wait(tick)
	}
	if refused > offered/10 {
		t.Errorf("%d of %d honest placements were refused; %d work of urgent envelopes waits; backed up: %v",
			refused, offered, r.urgent.cost.work(), r.Load(r.now).BackedUp)
	}
}

func TestAMakerCanCancelAllItsOrdersByName(t *testing.T) {
	const orders = 500
	r := newRig(t)
	nameOf := func(id unit.ID) (name unit.ClientID) {
		binary.BigEndian.PutUint64(name[:], uint64(id))
		return name
	}
	report := func(id unit.ID, status block.Status) {
		outcome := block.Outcome{ID: id, Status: status, ClientID: nameOf(id)}
		r.Followed([]block.Statement{{Account: account(1), Outcomes: []block.Outcome{outcome}}})
	}
	for id := unit.ID(1); id <= orders; id++ {
		report(id, block.Resting)
	}
	r.halt()
	r.wait(20 * unit.Second)
	for id := unit.ID(1); id <= orders; id++ {
		e := r.envelope(1, envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: nameOf(id)}})
		err := r.offer(e)
		if err != nil || !r.hasCarried(e) {
			t.Fatalf("cancel %d got %v, and was not carried at once", id, err)
		}
		if id > 100 {
			report(id-100, block.Cancelled)
		}
	}
}

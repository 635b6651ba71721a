package follow

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cancel is sent to another upstream if a cut that is resendAfter later than its verdict has not taken it.
	// The wait doubles with each time that it is sent again, up to resendDoublings times.
	resendAfter     = 750 * unit.Millisecond
	resendDoublings = 2
	// If the book has shown no such cut bookSlack later still, the cancel is sent again by the clock.
	bookSlack = 2 * unit.Second
	// Validators do not carry a cancel that ends nothing. So a cancel is given up once every upstream has
	// received it, or at the latest after cancelCuts cuts. However long a halt is, it does not count.
	// But it is not given up while an order that it may end could still be sent again.
	cancelCuts = 128
	// An envelope is lost if a cut that is lostAfter later has not taken it.
	lostAfter = 2 * unit.Second
	// While no block comes, or the book does not follow, other envelopes are tracked for trackFor.
	trackFor = 10 * unit.Second
	// But one that has been called received is kept for heldFor. The upstream that has it may be cut off from its
	// peers, and go down later. After that time the default rules let no block take the envelope.
	heldFor = 35 * unit.Second

	// Cancels have this much room of their own, so that orders cannot crowd them out. Orders have an orderRoom.
	maxTracked      = 1 << 16
	maxTrackedBytes = 32 << 20

	// Of each class that goes to an upstream, about one envelope in each sampleEvery counts towards its record.
	sampleEvery = 100 * time.Millisecond
	// An upstream that has lost manyLost of the last eight is shunned for loserShunned,
	// if some other has lost at most fewLost.
	manyLost, fewLost = 5, 1
	loserShunned      = 30 * time.Second
)

// A tracker follows each forwarded envelope until a block takes it. The observer sees all that blocks take.
//
// A trader whose validator crashes sees its connection fail, and sends its last requests again. Behind an observer
// it sees nothing, so the tracker does that for it. It also notices an upstream that drops envelopes, whether that
// calls them received or makes up a refusal. Honest validators lose envelopes too, in an overload, so an upstream
// is shunned only if another does much better, and only while some other that is in use does not lose as many.
type tracker struct {
	ups *Upstreams

	mu      sync.Mutex
	tracked map[envelopeKey]*tracked
	cancels load        // of those, the ones that are tracked for the sake of a cancel
	orders  orderRoom   // and the rest
	records [][2]record // by upstream, and then by class

	arrivals uint64                 // how many envelopes have been added
	promised map[unit.Address]int   // how many promised orders each account has, if any
	givenUp  map[unit.Address]reach // of the cancels that have been given up since dropEndangered

	allWereDown bool // the upstreams, at the last sweep
}

// A load is an amount of tracked envelopes.
type load struct{ envelopes, bytes int }

func (l load) isFull() bool    { return l.envelopes >= maxTracked || l.bytes >= maxTrackedBytes }
func (l load) isCrowded() bool { return 2*l.envelopes > maxTracked || 2*l.bytes > maxTrackedBytes }

func (l load) plus(more load) load { return load{l.envelopes + more.envelopes, l.bytes + more.bytes} }

type envelopeKey struct {
	account     unit.Address
	nonce       unit.ID
	fingerprint unit.Fingerprint
	isRemainder bool
}

func keyOfEnvelope(e *envelope.Envelope) envelopeKey { return keyOfPart(e, false) }

func keyOfRemainder(e *envelope.Envelope) envelopeKey { return keyOfPart(e, true) }

func keyOfPart(e *envelope.Envelope, isRemainder bool) envelopeKey {
	return envelopeKey{e.Account, e.Nonce, e.Fingerprint, isRemainder}
}

type tracked struct {
	*envelope.Envelope             // as much of it as is to be sent again
	holders            []*upstream // those that say that they have it, and have not been down since
	refusers           []*upstream // those that have refused it in this round of the upstreams
	sampledAt          *upstream   // the one towards whose record it counts, if any
	sent               unit.Time   // when it was last sent
	cancelCame         unit.Time   // when a trader last sent it, if it is tracked for the sake of a cancel
	resends            int
	missedCuts         int
	arrival            uint64 // one that came earlier has a lower number
	// An envelope with both a cancel and a placement is tracked twice, since its cancels may go ahead alone.
	// The remainder is the copy that stays whole. It is treated like an envelope that has no cancel.
	isRemainder bool

	// These are set only if it is not tracked for the sake of a cancel.
	claim    claim
	received unit.Time // when it was called received, or 0 if it is only a sample
}

// isPromised reports whether x is an order that has been called received, and so must be kept for heldFor.
func (x *tracked) isPromised() bool { return x.received != 0 }

// isStale reports whether x is an order that need not be kept any longer.
func (x *tracked) isStale(now unit.Time) bool {
	if x.isPromised() {
		return now-x.received > heldFor
	}
	return !x.keepsCancel() && now-x.sent > trackFor
}

// keepsCancel reports whether x is tracked for the sake of a cancel.
func (x *tracked) keepsCancel() bool { return !x.isRemainder && x.HasCancel() }

func (x *tracked) class() int {
	if x.isRemainder {
		return withoutCancel
	}
	return classOf(x.Envelope)
}

// isOverdue reports whether x should have been in a block by that time.
func (x *tracked) isOverdue(now unit.Time) bool {
	return now-x.sent > resendAfter<<min(x.resends, resendDoublings)
}

// The classes of envelopes. Cancels are judged apart, since an upstream that drops only those does the most harm.
const (
	withoutCancel = iota
	withCancel
)

func classOf(e *envelope.Envelope) int {
	if e.HasCancel() {
		return withCancel
	}
	return withoutCancel
}

// A record is what became of the envelopes of one class that went to one upstream.
type record struct {
	lastSample time.Time
	lost       uint8 // a bit for each of the last eight samples
}

func newTracker(ups *Upstreams) *tracker {
	return &tracker{
		ups:      ups,
		tracked:  map[envelopeKey]*tracked{},
		orders:   newOrderRoom(),
		records:  make([][2]record, len(ups.all)),
		promised: map[unit.Address]int{},
		givenUp:  map[unit.Address]reach{},
	}
}

// sent notes an upstream's verdicts on a lot. The sample is drawn at random, so that the upstream cannot tell it.
// It marks the parcels that it has no room for.
func (t *tracker) sent(u *upstream, lot []*parcel, all verdicts, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	drawn := rand.IntN(len(lot))
	r := &t.records[u.index][classOf(lot[drawn].Envelope)]
	sampleIsDue := now.Sub(r.lastSample) > sampleEvery/2+rand.N(sampleEvery)
	if sampleIsDue {
		r.lastSample = now
	}
	for i, p := range lot {
		x := t.tracked[keyOfPart(p.Envelope, p.isRemainder)]
		if !p.resent {
			x = &tracked{Envelope: p.Envelope}
		}
		if x == nil {
			continue // A block has taken it meanwhile.
		}
		x.noteVerdict(u, all[i], unit.TimeOf(now))
		if p.resent {
			continue
		}
		if sampleIsDue && i == drawn {
			x.sampledAt = u
		}
		p.untracked = !t.keep(x, u, all[i])
	}
}

// keep tracks an envelope that has had its first verdict. It reports false if there is no room for some part of it.
func (t *tracker) keep(x *tracked, u *upstream, verdict error) bool {
	if !x.keepsCancel() {
		return t.keepOrder(x, u, verdict)
	}
	whole := &tracked{Envelope: x.Envelope, holders: []*upstream{u}, sent: x.sent, isRemainder: true}
	if !t.keepCancel(x) {
		return false
	}
	return x.OnlyCancels() || t.keepOrder(whole, u, verdict)
}

// keepOrder reports whether x may be called received. A sample is tracked even if it may not,
// or else an upstream could escape notice by filling its share of the room.
func (t *tracker) keepOrder(x *tracked, u *upstream, verdict error) bool {
	x.claim = claim{u, x.Account}
	if refusal.CodeOf(verdict) == refusal.Replayed {
		x.claim.account = replays
	}
	key := keyOfPart(x.Envelope, x.isRemainder)
	if earlier := t.tracked[key]; earlier != nil {
		t.noteLost(earlier) // Another lane may now carry it, so it would say nothing more of the first.
		if earlier.isPromised() {
			earlier.noteVerdict(u, verdict, x.sent)
			return true
		}
		t.remove(key)
	}
	if hasIt(verdict) && t.orders.admits(x.claim) {
		x.received = x.sent
	}
	if x.isPromised() || x.sampledAt != nil {
		t.add(x)
	}
	return x.isPromised()
}

func (x *tracked) noteVerdict(u *upstream, verdict error, now unit.Time) {
	x.sent = now
	if x.keepsCancel() && !hasIt(verdict) {
		x.dropPlacements()
	}
	if hasIt(verdict) || x.keepsCancel() && gate.TookCancels(verdict) {
		x.holders = including(x.holders, u)
	} else {
		x.refusers = including(x.refusers, u)
	}
}

// including adds to a list of upstreams those that it lacks.
func including(list []*upstream, more ...*upstream) []*upstream {
	for _, u := range more {
		if !slices.Contains(list, u) {
			list = append(list, u)
		}
	}
	return list
}

// continueFrom keeps a cancel's place in its round of the upstreams. Anyone can send a copy, which goes
// to the account's own upstream, and must not put off the turn of the others.
func (x *tracked) continueFrom(earlier *tracked) {
	x.sent = earlier.sent
	x.resends = earlier.resends
	x.arrival = earlier.arrival
	x.holders = including(x.holders, earlier.holders...)
	x.refusers = including(x.refusers, earlier.refusers...)
}

func (x *tracked) dropPlacements() {
	if !x.OnlyCancels() {
		x.Envelope = x.WithoutPlacements()
	}
}

// hold keeps the cancels of a parcel that no upstream has answered for. It reports false if there is no room.
func (t *tracker) hold(p *parcel, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	x := &tracked{Envelope: p.Envelope, sent: unit.TimeOf(now)}
	x.dropPlacements()
	return t.keepCancel(x)
}

// keepCancel reports false if there is no room.
func (t *tracker) keepCancel(x *tracked) bool {
	x.cancelCame = x.sent
	key := keyOfEnvelope(x.Envelope)
	if earlier := t.tracked[key]; earlier != nil {
		t.noteLost(earlier) // Another lane may now carry it, so it would say nothing more of the first.
		t.remove(key)
		x.continueFrom(earlier)
	}
	if t.cancels.isFull() {
		t.noteGivenUp(x, t.arrivals)
		return false
	}
	t.add(x)
	return true
}

// add needs the lock, as do remove, dropRemainder, resendInOrder, resend, noteLost and the methods that keep an envelope.
func (t *tracker) add(x *tracked) {
	t.tracked[keyOfPart(x.Envelope, x.isRemainder)] = x
	if x.arrival == 0 { // Or else it takes the place of an earlier copy.
		t.arrivals++
		x.arrival = t.arrivals
	}
	if x.isPromised() {
		t.promised[x.Account]++
	}
	if x.keepsCancel() {
		t.cancels = t.cancels.plus(load{1, len(x.Raw)})
	} else {
		t.orders.take(x.claim, len(x.Raw))
	}
}

func (t *tracker) remove(key envelopeKey) {
	x := t.tracked[key]
	delete(t.tracked, key)
	if x.isPromised() {
		t.promised[x.Account]--
		if t.promised[x.Account] == 0 {
			delete(t.promised, x.Account)
		}
	}
	if x.keepsCancel() {
		t.cancels = t.cancels.plus(load{-1, -len(x.Raw)})
	} else {
		t.orders.free(x.claim, len(x.Raw))
	}
}

// dropRemainder is for an envelope that a block has taken whole.
func (t *tracker) dropRemainder(e *envelope.Envelope) {
	if key := keyOfRemainder(e); t.tracked[key] != nil {
		t.remove(key)
	}
}

// resendInOrder returns parcels of those envelopes, in the order in which they came. It leaves out any whose cancel has been given up.
func (t *tracker) resendInOrder(due []*tracked, now unit.Time) (again []*parcel) {
	t.dropEndangered()
	sortByArrival(due)
	for _, x := range due {
		if t.tracked[keyOfPart(x.Envelope, x.isRemainder)] == x {
			again = append(again, t.resend(x, now))
		}
	}
	return again
}

func sortByArrival(list []*tracked) {
	slices.SortFunc(list, func(a, b *tracked) int { return cmp.Compare(a.arrival, b.arrival) })
}

// resend returns a parcel of x for an upstream that does not have it. Those that have refused it come last.
func (t *tracker) resend(x *tracked, now unit.Time) *parcel {
	t.noteLost(x)
	x.sent = now
	x.resends++
	avoid := slices.Concat(x.holders, x.refusers)
	if !t.anyUpBut(avoid) {
		x.refusers = nil
		avoid = slices.Clone(x.holders)
	}
	return &parcel{Envelope: x.Envelope, avoid: avoid, resent: true, isRemainder: x.isRemainder}
}

// anyUpBut reports whether an upstream other than those is up.
func (t *tracker) anyUpBut(those []*upstream) bool {
	return slices.ContainsFunc(t.ups.all, func(u *upstream) bool {
		return !slices.Contains(those, u) && u.standing() > closed
	})
}

// needsAnother reports whether a cancel that no block has taken should go to another upstream.
func (t *tracker) needsAnother(x *tracked) bool {
	return x.keepsCancel() && (len(x.holders) == 0 || t.anyUpBut(x.holders))
}

// isOwedToAnother reports whether x has a cancel that some upstream lacks, even one that is down.
func (t *tracker) isOwedToAnother(x *tracked) bool {
	return x.keepsCancel() && len(x.holders) < len(t.ups.all)
}

// mayEndAKeptOrder reports whether x has a cancel that should be kept, since an order would have to be given up with it.
// Such cancels have only half of the room, so that they cannot crowd out new ones.
func (t *tracker) mayEndAKeptOrder(x *tracked, now unit.Time) bool {
	hasOrders := t.promised[x.Account] > 0
	return x.keepsCancel() && hasOrders && now-x.cancelCame <= heldFor && !t.cancels.isCrowded()
}

// took notes the envelopes of a block, and returns the cancels that it should have had.
func (t *tracker) took(cutTime unit.Time, envelopes []*envelope.Envelope) []*parcel {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.tracked) == 0 {
		return nil
	}
	for _, e := range envelopes {
		if e.HasCancel() && !e.OnlyCancels() {
			t.dropRemainder(e)
		}
		key := keyOfEnvelope(e)
		x := t.tracked[key]
		if x == nil {
			continue
		}
		t.remove(key)
		if x.sampledAt != nil {
			t.records[x.sampledAt.index][x.class()].lost <<= 1
		}
	}
	var overdue []*tracked
	for key, x := range t.tracked {
		if cutTime <= x.sent {
			continue // The cut is too old to have had it, as are all those that an observer catches up on.
		}
		if x.isPromised() {
			if cutTime-x.sent > lostAfter {
				t.noteLost(x)
			}
			continue // It is kept in case its holder goes down.
		}
		x.missedCuts++
		isLost := cutTime-x.sent > lostAfter && !t.needsAnother(x)
		isHopeless := isLost && !t.isOwedToAnother(x) || x.missedCuts > cancelCuts
		switch {
		case isHopeless && !t.mayEndAKeptOrder(x, cutTime):
			t.noteLost(x)
			t.giveUp(key)
		case isLost: // Its cancels are kept for the upstreams that are down, or that may go down.
			t.noteLost(x)
			x.dropPlacements()
		case x.isOverdue(cutTime) && t.needsAnother(x):
			x.dropPlacements()
			overdue = append(overdue, x)
		}
	}
	return t.resendInOrder(overdue, unit.TimeOf(time.Now()))
}

// sweep drops what is too old to matter. It returns all that only upstreams which have since gone down had
// received, until another has it, and the cancels that are overdue by the clock.
func (t *tracker) sweep(clock time.Time) []*parcel {
	now := unit.TimeOf(clock)
	isDown := make([]bool, len(t.ups.all))
	for i, u := range t.ups.all {
		isDown[i] = u.standing() == down
	}
	anyUp := slices.Contains(isDown, false)
	t.mu.Lock()
	defer t.mu.Unlock()
	// The first upstream that comes back is sent the orders at once, so their cancels must not wait for their turn.
	oneIsBack := anyUp && t.allWereDown
	t.allWereDown = !anyUp
	cancelsAreCrowded := t.cancels.isCrowded()
	var due []*tracked
	for key, x := range t.tracked {
		x.sent = min(x.sent, now) // The clock may have been put back.
		x.received = min(x.received, now)
		x.cancelCame = min(x.cancelCame, now)
		wasHeld := len(x.holders) > 0
		x.holders = slices.DeleteFunc(x.holders, func(u *upstream) bool { return isDown[u.index] })
		isHeld := len(x.holders) > 0
		isOld := now-x.sent > trackFor
		isSpare := isHeld && isOld || len(x.holders) > 1 // A sole holder may be a liar, so the others are tried first.
		needsHolder := !isHeld && (x.keepsCancel() || x.isPromised())
		switch {
		case x.isStale(now), x.keepsCancel() && cancelsAreCrowded && isSpare:
			t.giveUp(key)
		case !anyUp && x.isPromised(): // It waits for the first upstream that comes back, even the one that had it.
			x.sampledAt = nil
		case wasHeld && !isHeld:
			x.sampledAt = nil // To go down is not to lose orders.
			due = append(due, x)
		case needsHolder && (oneIsBack || x.isOverdue(now)), x.isOverdue(now-bookSlack) && t.needsAnother(x):
			if x.keepsCancel() {
				x.dropPlacements()
			}
			due = append(due, x)
		}
	}
	return t.resendInOrder(due, now)
}

// noteLost counts an envelope against the upstream at which it was sampled, if there is one.
func (t *tracker) noteLost(x *tracked) {
	u, class := x.sampledAt, x.class()
	if u == nil {
		return
	}
	x.sampledAt = nil
	r := &t.records[u.index][class]
	r.lost = r.lost<<1 | 1
	if t.losses(u, class) < manyLost || u.standing() <= shunned {
		return
	}
	if t.fewestLosses(class) >= manyLost {
		t.takeBackShunned(class)
	}
	doesBetter := func(other *upstream) bool { return t.doesMuchBetter(other, u, class) }
	if !slices.ContainsFunc(t.ups.all, doesBetter) {
		return
	}
	isShunned := u.shunForLosses()
	if isShunned {
		t.ups.logger.Warn("an upstream loses the orders that it is given", "upstream", u.String())
	}
}

// doesMuchBetter reports whether another upstream is a reason to shun one that loses most of a class of envelopes.
// One that loses most orders is no reason to shun one that does not, since it would then be given them all.
func (t *tracker) doesMuchBetter(other, loser *upstream, class int) bool {
	isWorseWithOrders := t.losses(other, withoutCancel) >= manyLost && t.losses(loser, withoutCancel) < manyLost
	return other.standing() > shunned && t.losses(other, class) <= fewLost && !isWorseWithOrders
}

// losses is how many of an upstream's last eight samples of a class were lost.
func (t *tracker) losses(u *upstream, class int) int {
	return bits.OnesCount8(t.records[u.index][class].lost)
}

// fewestLosses is that of the best upstream among those that are in use.
func (t *tracker) fewestLosses(class int) int {
	fewest := math.MaxInt
	for _, u := range t.ups.all {
		if u.standing() > shunned {
			fewest = min(fewest, t.losses(u, class))
		}
	}
	return fewest
}

// takeBackShunned is for when all upstreams in use lose envelopes of a class, and so are no better than those that were
// shunned for it. A trader can send an honest upstream what it will not carry, so that only a liar is left in use.
// Honest upstreams often lose cancels, since many end nothing. That is no reason to take back one that loses orders.
func (t *tracker) takeBackShunned(class int) {
	for _, u := range t.ups.all {
		if class == withoutCancel || t.losses(u, withoutCancel) < manyLost {
			u.takeBack()
		}
	}
}

// inherit tracks the cancels and the promised orders of an earlier tracker, as if no upstream had them yet.
func (t *tracker) inherit(earlier *tracker) {
	earlier.mu.Lock()
	defer earlier.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	earlier.dropEndangered()
	all := slices.Collect(maps.Values(earlier.tracked))
	sortByArrival(all)
	for _, old := range all {
		if old.keepsCancel() {
			x := &tracked{Envelope: old.Envelope, sent: old.sent}
			x.dropPlacements()
			t.keepCancel(x)
		} else if old.isPromised() {
			t.add(&tracked{Envelope: old.Envelope, sent: old.sent, isRemainder: old.isRemainder, claim: old.claim, received: old.received})
		}
	}
}

// forget follows a gap in the blocks that the tracker is shown.
// Cancels and promised orders are kept, since they may not have been in those.
func (t *tracker) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, x := range t.tracked {
		x.sampledAt = nil
		if !x.keepsCancel() && !x.isPromised() {
			t.remove(key)
		}
	}
}

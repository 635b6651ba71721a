package admission

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// An early cancel is kept until the book has followed a cut that is earlyTime later than it, and than any halt. That is longer
	// than its order can take to enter a lane and be heard here, even after it has waited out cancel-only blocks.
	earlyTime = maxCancelOnlyAge + 2*unit.Second
	// But the lane of a validator that is cut off may hold the order for as long as a block would still take it, which
	// by the default rules is 30 s. So while early cancels take under spareShelfBytes, they are kept for lateOrderTime.
	lateOrderTime   = 35 * unit.Second
	spareShelfBytes = maxShelfBytes / 4

	// lookInterval is how often the lane looks again at the cancels whose orders are open, but have been claimed.
	lookInterval = 150 * unit.Millisecond
	// fullLookInterval is how often it looks at them all, while it may be missing orders.
	fullLookInterval = 800 * unit.Millisecond
)

// earlyCancels keeps the cancels for which the lane has no room, and that have no priority.
//
// Most of them name orders that were shed, and come to nothing. But an order may still be waiting at another validator,
// or be in a batch that this one has not read yet. So each sleeps under the key of its order, which wakes it.
// It costs nothing meanwhile, however many there are.
type earlyCancels struct {
	shelf
	envelopes fifo[*keptEnvelope] // oldest first

	asleep          map[key]*earlyCancel // the first of each key's list
	mayHaveSleepers keyFilter            // of asleep
	woken           []*earlyCancel       // since the last tick
	watched         []*earlyCancel       // those whose orders may be open
	newest          map[slot]*earlyCancel

	lastLook, lastFullLook unit.Time
	forgottenUntil         unit.Time // that of the summary at the last full look
}

func newEarlyCancels() earlyCancels {
	return earlyCancels{asleep: map[key]*earlyCancel{}, newest: map[slot]*earlyCancel{}}
}

// A keptEnvelope has a nil Envelope once it has left.
type keptEnvelope struct {
	waiting
	cancels []earlyCancel
	needed  int // how many of those have not been overtaken
}

type earlyCancel struct {
	target
	in             *keptEnvelope
	previous, next *earlyCancel // under the same key
	isAsleep       bool
	isGone         bool
}

// A slot is kept by one wide cancel or setting, since a newer one of the same signer does all that an older one would.
type slot struct {
	scope  key
	signer unit.Address
}

// slot reports false if another cancel cannot stand for this one, or this one for another.
func (c *earlyCancel) slot() (_ slot, hasOne bool) {
	return slot{c.claim, c.in.Signer}, c.isWide() && !c.mayFail && !c.in.unchecked && c.kind != envelope.Noop
}

func (e *earlyCancels) sleep(c *earlyCancel) {
	c.isAsleep, c.previous, c.next = true, nil, e.asleep[c.orders]
	if c.next != nil {
		c.next.previous = c
	}
	e.asleep[c.orders] = c
	e.mayHaveSleepers.add(c.orders)
	if e.mayHaveSleepers.added > 2*len(e.asleep)+filterBits/16 {
		e.mayHaveSleepers = keyFilter{}
		for k := range e.asleep {
			e.mayHaveSleepers.add(k)
		}
	}
}

// A keyFilter has a bit for each key that was added, which some others share. Every order of every lane is looked for
// among the sleepers, and in an overload their map is far larger than the processor's cache.
type keyFilter struct {
	bits  [filterBits / 64]uint64
	added int
}

const filterBits = 1 << 21

func (f *keyFilter) add(k key) {
	f.bits[k%filterBits/64] |= 1 << (k % 64)
	f.added++
}

func (f *keyFilter) mayHave(k key) bool { return f.bits[k%filterBits/64]>>(k%64)&1 != 0 }

// wake follows the appearance of an order with that key.
func (e *earlyCancels) wake(k key) {
	if len(e.asleep) == 0 || !e.mayHaveSleepers.mayHave(k) {
		return
	}
	first := e.asleep[k]
	if first == nil {
		return
	}
	delete(e.asleep, k)
	from := len(e.woken)
	for c := first; c != nil; c = c.next {
		c.isAsleep = false
		e.woken = append(e.woken, c)
	}
	slices.Reverse(e.woken[from:]) // so that the oldest goes first
}

func (e *earlyCancels) wakeAll() {
	for k := range e.asleep {
		e.wake(k)
	}
}

// forget takes one cancel out of the table.
func (e *earlyCancels) forget(c *earlyCancel) {
	if c.isGone {
		return
	}
	c.isGone = true
	c.in.needed--
	if s, hasOne := c.slot(); hasOne && e.newest[s] == c {
		delete(e.newest, s)
	}
	switch {
	case !c.isAsleep:
		return
	case c.previous != nil:
		c.previous.next = c.next
	case c.next != nil:
		e.asleep[c.orders] = c.next
	default:
		delete(e.asleep, c.orders)
	}
	if c.next != nil {
		c.next.previous = c.previous
	}
}

// keepEarly keeps the cancels of an envelope that the lane will not carry, if it has any and there is room.
func (q *Queue) keepEarly(w waiting, now unit.Time) {
	if !w.HasCancel() || !q.early.hasRoom(w) {
		return
	}
	if before := q.copies.mark(w.Envelope, keptEarly); before.any(keptEarly) {
		return
	}
	kept := &keptEnvelope{waiting: waiting{Envelope: w.WithoutPlacements(), since: now, unchecked: w.unchecked}}
	for t := range q.orders.targetsOf(kept.Envelope) {
		kept.cancels = append(kept.cancels, earlyCancel{target: t, in: kept})
	}
	kept.needed = len(kept.cancels)
	q.early.add(kept.waiting)
	q.early.envelopes.push(kept)
	cancels := kept.cancels
	for i := range cancels {
		if c := &cancels[i]; !c.isGone && q.takeSlot(c) {
			q.file(c)
		}
	}
}

// takeSlot reports false if a newer cancel has it. The older of the two is let go.
func (q *Queue) takeSlot(c *earlyCancel) bool {
	s, hasOne := c.slot()
	if !hasOne {
		return true
	}
	older := q.early.newest[s]
	if older != nil && older.id > c.id {
		older = c
	} else {
		q.early.newest[s] = c
	}
	if older != nil {
		if q.early.forget(older); older.in.needed == 0 {
			q.release(older.in)
		}
	}
	return older != c
}

// file has a cancel watched if it may become urgent with no news of its order, and otherwise puts it to sleep.
func (q *Queue) file(c *earlyCancel) {
	if q.orders.mayBeOpen(c.target) || c.isSafeguard() && q.setsSafeguard(c.in.Envelope) {
		q.early.watched = append(q.early.watched, c)
	} else {
		q.early.sleep(c)
	}
}

// release takes an envelope out of the early cancels.
func (q *Queue) release(kept *keptEnvelope) waiting {
	for i := range kept.cancels {
		q.early.forget(&kept.cancels[i])
	}
	w := kept.waiting
	kept.Envelope, kept.cancels = nil, nil
	q.early.remove(w)
	q.copies.unmark(w.Envelope, keptEarly)
	return w
}

// reviewEarly takes up the early cancels that have become urgent, and forgets those that have waited long enough.
func (q *Queue) reviewEarly(now unit.Time) {
	e := &q.early
	if e.forgottenUntil != q.orders.forgottenUntil && now-e.lastFullLook >= fullLookInterval {
		e.forgottenUntil, e.lastFullLook = q.orders.forgottenUntil, now
		e.wakeAll()
	}
	due := e.woken
	e.woken = nil
	if now-e.lastLook >= lookInterval {
		due, e.watched, e.lastLook = append(e.watched, due...), nil, now
	}
	for _, c := range due {
		switch {
		case c.isGone:
		case q.goesFirst(c.target), c.isSafeguard() && q.coversSafeguard(c.in.Envelope, now):
			q.takeUp(q.release(c.in), now)
		default:
			q.file(c)
		}
	}
	q.expireEarly(now)
}

func (q *Queue) expireEarly(now unit.Time) {
	e := &q.early
	knownUntil := q.orders.knownUntil(q.terms.CutTime)
	keptFor := func() unit.Time {
		if e.checked+e.unchecked < spareShelfBytes {
			return lateOrderTime
		}
		return earlyTime
	}
	ordersMayBeOutOfReach := q.trouble.haltedUntil >= knownUntil-earlyTime
	var appeared []waiting
	for !e.envelopes.empty() {
		oldest := e.envelopes.front()
		if oldest.Envelope != nil && (ordersMayBeOutOfReach || oldest.since >= knownUntil-keptFor()) {
			break
		}
		if e.envelopes.pop(); oldest.Envelope == nil {
			continue
		}
		if w := q.release(oldest); q.isUrgent(w.Envelope) { // Its order has come since the last look.
			appeared = append(appeared, w)
		}
	}
	for _, w := range appeared {
		q.takeUp(w, now)
	}
	// Those that have left from the middle take no room on the shelf, so they must not pile up in a halt.
	if len(e.envelopes.items) > 2*(e.checked+e.unchecked)/leastEnvelopeBytes+spareIDs {
		e.envelopes.items = slices.DeleteFunc(e.envelopes.items, func(k *keptEnvelope) bool { return k.Envelope == nil })
	}
}

// leastEnvelopeBytes is that of a signature, which every envelope has.
const leastEnvelopeBytes = 64

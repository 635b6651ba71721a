package floor

// This file keeps this validator's own claims and floors. peers.go weighs those of all validators.

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxClaimed is how many uncommitted batches of a lane are claimed, which is 13 s to 20 s of them in a halt.
	maxClaimed = 512
	// maxLead is how many more a peer's claim may have, since its ledger may be some blocks ahead.
	maxLead = 128
)

// closed stands for the committed tip of a lane whose seat has retired. No batch follows it.
var closed = block.Tip{Incarnation: math.MaxUint64}

// Terms are what a Tally needs of the newest committed ledger.
type Terms struct {
	Cut    block.Cut
	Budget budget.Budget
	// Charter is that of the next block, and Newest may still be pending.
	Charter, Newest charter.Number
	// Seats are the validators of the next block, and NewestSeats those of the newest charter.
	Seats, NewestSeats genesis.Validators
}

// A Tally turns batches into claims, claims into floors, and floors into receipts. It belongs to its Store's goroutine,
// and pins there what it claims.
type Tally struct {
	self  unit.Validator
	store *lane.Store
	terms Terms
	liars []unit.Validator

	chains [genesis.MaxValidators]chain
	voices [genesis.MaxValidators]voice // this validator's among them
	names  []unit.Hash                  // see View.Name

	toldClaims [genesis.MaxValidators]Claim
	toldNames  int // so many of the names have been in a frame
}

// NewTally claims nothing until it has Terms.
func NewTally(self unit.Validator, store *lane.Store) *Tally { return &Tally{self: self, store: store} }

func (t *Tally) lanes() unit.Validator { return unit.Validator(len(t.terms.NewestSeats)) }

// cutOf has a tip for each lane.
func (t *Tally) cutOf(tip func(unit.Validator) block.Tip) block.Cut {
	cut := make(block.Cut, t.lanes())
	for origin := range t.lanes() {
		cut[origin] = tip(origin)
	}
	return cut
}

// Committed ends the claims and floors that a block has reached, or left in another run or on another branch.
// The store must have a lane for each seat.
func (t *Tally) Committed(terms Terms) {
	t.terms = terms
	for origin, tip := range terms.Cut.Resized(int(t.lanes())) {
		if terms.Seats.IsRetired(unit.Validator(origin)) {
			tip = closed
		}
		for _, ended := range t.chains[origin].commit(tip) {
			t.store.SetPinned(ended.Batch, false)
		}
	}
	t.speak()
}

// Review claims what has been stored, and raises the floors. It reports whether any has risen.
func (t *Tally) Review(now Instant) (floored bool) {
	sitting, enough := t.terms.Seats.Sitting(), ThresholdsOf(t.terms.Seats).Floor
	for origin := range t.lanes() {
		limit := min(Quota(t.terms.Budget, origin, sitting), t.terms.Budget.LaneOf(origin).Credit)
		t.claim(origin, limit)
	}
	t.speak()
	trusted := t.withoutLiars(t.terms.Seats)
	for origin := range t.lanes() {
		t.resolve(origin, now)
		if c := &t.chains[origin]; c.floored < len(c.links) {
			floored = c.raiseFloor(t.backed(origin, trusted, enough, claimedNumber, c.has), now, t.terms.Newest) || floored
		}
	}
	return floored
}

// Distrust names the validators that have been caught lying, whose claims raise no floor from now on. They could
// otherwise keep floors ahead of the laggards, while they withheld the votes that let a block do without those.
func (t *Tally) Distrust(liars []unit.Validator) { t.liars = liars }

func (t *Tally) withoutLiars(seats genesis.Validators) genesis.Validators {
	if len(t.liars) == 0 {
		return seats
	}
	seats = slices.Clone(seats)
	for _, v := range t.liars {
		if int(v) < len(seats) && v != t.self {
			seats[v].Power = 0
		}
	}
	return seats
}

// claim lengthens a lane's chain up to so much work.
func (t *Tally) claim(origin unit.Validator, limit lane.Work) {
	c := &t.chains[origin]
	if c.isAhead() {
		return
	}
	tip, room := c.committed, limit-c.work()
	if len(c.links) > 0 {
		tip = c.tipAt(len(c.links))
	}
	for len(c.links) < maxClaimed {
		b := t.store.Child(origin, tip)
		if b == nil || !c.isBeyond(b.Tip()) || b.Verdict != lane.Sound || b.Charter() > t.terms.Charter || b.Work() > room {
			break
		}
		t.store.SetPinned(b.Batch, true)
		c.links = append(c.links, link{Batch: b.Batch})
		tip, room = b.Tip(), room-b.Work()
	}
}

// FloorsAt is that of View.
func (t *Tally) FloorsAt(then Instant) block.Cut {
	return t.cutOf(func(origin unit.Validator) block.Tip {
		c := &t.chains[origin]
		return c.tipAt(c.flooredBy(then))
	})
}

// FloorsBefore is that of View.
func (t *Tally) FloorsBefore(n charter.Number) block.Cut {
	return t.cutOf(func(origin unit.Validator) block.Tip {
		c := &t.chains[origin]
		return c.tipAt(c.flooredBefore(n))
	})
}

// Unsaved returns the batches that floors have reached and the disk lacks, with all the floors. They are saved together.
func (t *Tally) Unsaved() (batches []*lane.Batch, floors block.Cut) {
	floors = make(block.Cut, t.lanes())
	for origin := range floors {
		c := &t.chains[origin]
		for _, l := range c.links[c.saved:c.floored] {
			batches = append(batches, l.Batch)
		}
		if c.floored > 0 {
			floors[origin] = c.links[c.floored-1].Tip()
		}
	}
	return batches, floors
}

// Saved says that floors which Unsaved gave would now outlive a power cut.
func (t *Tally) Saved(floors block.Cut) {
	for origin, tip := range floors {
		c := &t.chains[origin]
		c.saved = max(c.saved, min(c.countUpTo(tip), c.floored))
	}
	t.speak()
}

// Restore takes the floors and batches that were saved before the last start, and gives the store those that count.
// It comes before the first call of Committed. A floor whose batch the disk has lost is lost too.
func (t *Tally) Restore(floors block.Cut, batches []*lane.Checked, now unit.Time) {
	byHash := make(map[unit.Hash]*lane.Checked, len(batches))
	for _, b := range batches {
		if b.Verdict != lane.Forged {
			byHash[b.Hash] = b
		}
	}
	for origin, tip := range floors {
		c := &t.chains[origin]
		for b := byHash[tip.Hash]; b != nil; b = byHash[b.Previous] {
			c.links = append(c.links, link{Batch: b.Batch, flooredAt: beforeStart})
		}
		slices.Reverse(c.links)
		c.floored, c.saved = len(c.links), len(c.links)
		for _, l := range c.links {
			t.store.Add(*byHash[l.Hash], lane.Saved, now)
			t.store.SetPinned(l.Batch, true)
		}
	}
}

// Needs reports whether a batch is one that the disk must keep once a floor has reached it.
func (t *Tally) Needs(origin unit.Validator, tip block.Tip) bool {
	return t.chains[origin].countUpTo(tip) > 0
}

// speak makes this validator's own voice say what it claims now.
func (t *Tally) speak() {
	own := &t.voices[t.self]
	own.charter, own.said = t.terms.Newest, own.said[:0]
	for origin := range t.lanes() {
		c := &t.chains[origin]
		claim := Claim{Origin: origin, Tip: c.tipAt(len(c.links)), Floor: c.tipAt(c.saved).Number}
		own.said = append(own.said, saying{newest: claim, known: claim})
	}
}

// Frame is what to tell the peers: the claims and names that no frame has had, or else all. It is nil if there is no such claim.
func (t *Tally) Frame(isWhole bool) *Frame {
	own := &t.voices[t.self]
	f := &Frame{Charter: own.charter}
	for origin, s := range own.said {
		if s.newest.Tip != (block.Tip{}) && (isWhole || s.newest != t.toldClaims[origin]) {
			f.Claims, t.toldClaims[origin] = append(f.Claims, s.newest), s.newest
		}
	}
	if len(f.Claims) == 0 {
		return nil
	}
	if isWhole {
		t.toldNames = 0
	}
	f.Names, t.toldNames = slices.Clone(t.names[t.toldNames:]), len(t.names)
	return f
}

// Received is the newest batch of this validator's own lane whose cancels may be called received, or zero.
// While a change of seats is pending that takes enough floors in both sets, since either may decide the next taker's block.
func (t *Tally) Received(now Instant) block.Tip {
	if t.self >= t.lanes() || len(t.chains[t.self].links) == 0 {
		return block.Tip{}
	}
	if head, _ := t.store.Head(t.self); head.Incarnation > t.chains[t.self].committed.Incarnation {
		return block.Tip{} // A twin has begun a later run, which a cut could enter before the floors are due.
	}
	t.resolve(t.self, now)
	knowingNoMore := func(v *voice, s *saying) uint64 {
		if v.charter > t.terms.Newest { // Other seats may be in force, of which this validator has yet to hear.
			return 0
		}
		return flooredNumber(v, s)
	}
	among := func(seats genesis.Validators) block.Tip {
		return t.backed(t.self, seats, ThresholdsOf(seats).Receipt, knowingNoMore, t.chains[t.self].has)
	}
	tip := among(t.terms.Seats)
	if t.terms.Newest != t.terms.Charter {
		if later := among(t.terms.NewestSeats); later.Before(tip) {
			return later
		}
	}
	return tip
}

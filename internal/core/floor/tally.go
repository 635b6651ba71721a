package floor

// This file keeps this validator's own claims and floors. peers.go notes those of the others, and scale.go weighs them.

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

// An electorate is a set of validators as a Tally counts it.
type electorate struct {
	Thresholds
	powers  []int64
	sitting int
}

func electorateOf(validators genesis.Validators) electorate {
	e := electorate{Thresholds: ThresholdsOf(validators), sitting: validators.Sitting()}
	for v := range validators {
		e.powers = append(e.powers, validators[v].Power)
	}
	return e
}

// A Tally turns batches into claims, claims into floors, and floors into receipts. It belongs to its Store's goroutine,
// and pins there what it claims.
type Tally struct {
	self  unit.Validator
	store *lane.Store
	terms Terms
	liars []unit.Validator

	seats, newestSeats electorate // of the terms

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
	t.terms, t.seats, t.newestSeats = terms, electorateOf(terms.Seats), electorateOf(terms.NewestSeats)
	for origin, tip := range terms.Cut.Resized(int(t.lanes())) {
		if terms.Seats.IsRetired(unit.Validator(origin)) {
			tip = closed
		}
		for _, ended := range t.chains[origin].commit(tip) {
			t.store.SetPinned(ended.Batch, false)
		}
	}
	t.forgetCommitted()
	t.speak()
}

// Claim claims what has been stored, and reports whether there was any.
func (t *Tally) Claim() (claimed bool) {
	for origin := range t.lanes() {
		before := len(t.chains[origin].links)
		t.claim(origin, min(Quota(t.terms.Budget, origin, t.seats.sitting), t.terms.Budget.LaneOf(origin).Credit))
		claimed = claimed || len(t.chains[origin].links) > before
	}
	t.speak()
	return claimed
}

// Review is Claim, and then raises the floors. It reports whether any has risen.
func (t *Tally) Review(now Instant) (floored bool) {
	t.Claim()
	trusted := slices.Clone(t.seats.powers)
	for _, v := range t.liars {
		if int(v) < len(trusted) && v != t.self {
			trusted[v] = 0
		}
	}
	for origin := range t.lanes() {
		t.resolve(origin)
		if c := &t.chains[origin]; c.floored < len(c.links) {
			floored = c.raiseFloor(t.backed(origin, trusted, t.seats.Floor, claimedNumber, c.has), now, t.terms.Newest) || floored
		}
	}
	return floored
}

// Distrust names the validators that have been caught lying, whose claims raise no floor from now on. They could
// otherwise keep floors ahead of the laggards, while they withheld the votes that let a block do without those.
func (t *Tally) Distrust(liars []unit.Validator) { t.liars = liars }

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
		own.said = append(own.said, saying{known: c.at(c.committed.Number + uint64(len(c.links))), floor: c.tipAt(c.saved).Number})
	}
}

// FloorInOwnLane is the place that a peer's saved floor is known to have reached in this validator's lane, or zero.
func (t *Tally) FloorInOwnLane(peer unit.Validator) block.Tip {
	if s := t.voices[peer].about(t.self); s != nil && s.known != nil {
		return block.Tip{Incarnation: s.known.Incarnation, Number: s.floor}
	}
	return block.Tip{}
}

// Received is the newest batch of this validator's own lane whose cancels may be called received, or zero.
// While a change of seats is pending that takes enough floors in both sets, since either may decide the next taker's block.
func (t *Tally) Received() block.Tip {
	if t.self >= t.lanes() || len(t.chains[t.self].links) == 0 {
		return block.Tip{}
	}
	if head, _ := t.store.Head(t.self); head.Incarnation > t.chains[t.self].committed.Incarnation {
		return block.Tip{} // A twin has begun a later run, which a cut could enter before the floors are due.
	}
	t.resolve(t.self)
	knowingNoMore := func(v *voice, s *saying) uint64 {
		if v.charter > t.terms.Newest { // Other seats may be in force, of which this validator has yet to hear.
			return 0
		}
		return flooredNumber(v, s)
	}
	among := func(seats electorate) block.Tip {
		return t.backed(t.self, seats.powers, seats.Receipt, knowingNoMore, t.chains[t.self].has)
	}
	tip := among(t.seats)
	if t.terms.Newest != t.terms.Charter {
		if later := among(t.newestSeats); later.Before(tip) {
			return later
		}
	}
	return tip
}

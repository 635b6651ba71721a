package booksync

// This file decides when a validator consents to a reset. A reset drops every resting order, so it is the last resort.
// But it must come by itself when nothing else can bring trading back, whoever is down and whatever liars claim.

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// How long each kind of survey must last, without a break and with no book to be had, before a validator consents.
const (
	// noBooksWait is for a quorum that says that it has no book. It lets slow holders be heard.
	noBooksWait = 3 * time.Second
	// fewBooksWait is for a quorum in touch, of which too few claim a book to vouch for one.
	fewBooksWait = 8 * time.Second
	// unprovenWait is for enough that claim a book, and yet give none. It is time enough to write the largest twice.
	unprovenWait = 40 * time.Second
)

const (
	// Trading has stopped if no block has changed the ledger for stalledFor, or stalledAfter in a row were empty.
	stalledFor   = 2 * time.Second
	stalledAfter = 2
	// vouchWait is how long those who claim a book have to vouch for a checkpoint, before a holder writes a copy.
	vouchWait = 10 * time.Second
	// While trading goes on, a holder asks for their word once f+1 have asked for a book for usualWait.
	// It stops witnessing once it has got too few for abstainAfter, which is time enough to write the largest book twice.
	usualWait    = 10 * time.Second
	abstainAfter = 25 * time.Second
)

// A despair times how long no book has been on offer. The zero despair has just begun to.
type despair struct {
	noBooks, fewBooks, unproven time.Time // since when each has held, or zero
}

// enough notes a survey that gave no book, and reports whether it is time to consent to a reset.
func (d *despair) enough(s transfer.Survey, now time.Time) bool {
	lasted := func(since *time.Time, holds bool, wait time.Duration) bool {
		if !holds {
			*since = time.Time{}
			return false
		}
		if since.IsZero() {
			*since = now
		}
		return now.Sub(*since) >= wait
	}
	with, without := booksIn(s)
	inTouch := with+without >= s.Validators.Quorum()
	noBooks := lasted(&d.noBooks, isHopeless(s), noBooksWait)
	fewBooks := lasted(&d.fewBooks, hasTooFewBooks(s), fewBooksWait)
	unproven := lasted(&d.unproven, inTouch && without >= s.Validators.OneHonest(), unprovenWait)
	return noBooks || fewBooks || unproven
}

// A holder is what a validator with a current book does while f+1 ask for one in vain.
//
// It has the other holders vouch for a checkpoint. With the word of f+1, its own is enough for anybody.
// If it cannot get that, it writes a copy that proves itself. If f+1 consent to a reset all the same, it
// consents too. So liars cannot block a reset by claiming books, nor bring one about while any honest book can be had.
//
// A copy is of use only while trading has stopped. If liars keep it going with this validator as their one honest
// witness, the validator stops witnessing, since they could otherwise keep the others without books for ever.
type holder struct {
	seeker *seeker
	agent  *agent
	copies *copyDonor

	root    unit.Hash // the ledger's
	stood   time.Time // since when the ledger has had that root
	wanted  time.Time // since when f+1 have been asking
	unsure  time.Time // since when it has been asking for their word in vain
	waiting despair
}

func (h *holder) run(ctx context.Context, syncing func() bool) error {
	defer h.copies.Close()
	for watch.Sleep(ctx, peering.AskEvery) == nil {
		h.copies.Restock(nil)
		h.seeker.Abstain(h.step(h.seeker.Head.Load(), syncing(), time.Now()))
	}
	return ctx.Err()
}

func (h *holder) step(head voter.Head, syncing bool, now time.Time) (abstain bool) {
	s := h.seeker
	if head.State.Root() != h.root {
		h.root, h.stood, h.waiting = head.State.Root(), now, despair{}
	}
	book := s.Replica.Position.Load()
	if syncing || !book.HasBook || h.powerInNeed(head) < s.Sitting().OneHonest() {
		h.wanted, h.unsure, h.waiting = now, now, despair{}
		return false
	}
	stalled := now.Sub(h.stood) >= stalledFor
	if stalled && !isCurrent(book, head) {
		h.unsure, h.waiting = now, despair{}
		return false
	}
	usualWayMayDo := !stalled && now.Sub(h.wanted) < usualWait
	if usualWayMayDo || h.hasProvenCheckpoint() {
		h.unsure, h.waiting = now, despair{}
		return false
	}
	if stalled {
		h.giveOrGiveUp(head, now)
	}
	return now.Sub(h.unsure) >= abstainAfter && h.copies.offer(head) != nil
}

// powerInNeed is that of the validators that ask for a book, and have no current one. Holders ask too, to learn who
// has a book. If they counted, they would keep each other from witnessing after all had one.
func (h *holder) powerInNeed(head voter.Head) int64 {
	offers := h.seeker.Survey().Offers
	return h.agent.powerAsking(func(v unit.Validator, from unit.Height) bool {
		hasCurrentBook := offers[v] != nil && offers[v].HasBook && from+unit.Height(head.Idle) > head.Height
		return !hasCurrentBook
	})
}

// giveOrGiveUp writes a copy, and consents to a reset once that has come to nothing.
func (h *holder) giveOrGiveUp(head voter.Head, now time.Time) {
	s := h.seeker
	offers := s.Survey()
	offers.Offers[s.Self] = &transfer.Offer{HasBook: true}
	s.ask()
	if hasTooFewBooks(offers) || now.Sub(h.unsure) >= vouchWait {
		h.copies.prepare(head)
	}
	overdue := h.waiting.enough(offers, now)
	if overdue && !h.copies.mayBeFetching(h.root) && s.resets.OthersWant(h.root) {
		s.Logger.Warn("consenting to a reset: too few books are in touch, and no other validator can take this one")
		s.resets.Sign(head.State)
	}
}

// isCurrent reports whether a book has followed every block but, perhaps, the last empty ones.
func isCurrent(book replica.Position, head voter.Head) bool {
	return book.HasBook && book.Height+unit.Height(head.Idle) >= head.Height
}

// hasProvenCheckpoint asks the other holders for their word, and reports whether a checkpoint here has it and is of use.
// Liars may give it only for those that are too old for the askers.
func (h *holder) hasProvenCheckpoint() bool {
	all := h.agent.certify(&transfer.Want{From: h.seeker.Replica.AdoptsFrom()})
	h.passOnSignatures(all)
	return slices.ContainsFunc(all, func(c certified) bool {
		return !h.seeker.restsOnRetired(&c) && h.agent.powerAskingAfter(c.Height) < h.seeker.Sitting().OneHonest()
	})
}

// isHopeless reports whether a quorum say that they have no book, which leaves
// too few to vouch for a checkpoint.
func isHopeless(s transfer.Survey) bool {
	_, without := booksIn(s)
	return without >= s.Validators.Quorum()
}

// hasTooFewBooks reports whether a quorum is in touch, of which too few claim a book to vouch for one.
func hasTooFewBooks(s transfer.Survey) bool {
	with, without := booksIn(s)
	return with+without >= s.Validators.Quorum() && with < s.Validators.OneHonest()
}

// booksIn is the power of those who say that they have a book, and of those who say that they have none.
func booksIn(s transfer.Survey) (with, without int64) {
	for v, o := range s.Offers {
		if o.HasBook {
			with += s.Validators[v].Power
		} else {
			without += s.Validators[v].Power
		}
	}
	return with, without
}

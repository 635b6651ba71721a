package recovery

// This file decides when a validator consents to a reset. A reset drops every resting order, so it is the last resort.
// But it must come by itself when nothing else can bring trading back, whoever is down and whatever liars claim.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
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

// stalledAfter is how many empty blocks in a row show that trading has stopped.
const stalledAfter = 2

// A despair times how long no book has been on offer. The zero despair has just begun to.
type despair struct {
	noBooks, fewBooks, unproven time.Time // since when each has held, or zero
}

// enough notes a survey that gave no book, and reports whether it is time to consent to a reset.
func (d *despair) enough(s survey, now time.Time) bool {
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
	with, without := s.books()
	inTouch := with+without >= s.validators.Quorum()
	noBooks := lasted(&d.noBooks, s.hopeless(), noBooksWait)
	fewBooks := lasted(&d.fewBooks, inTouch && with < s.validators.OneHonest(), fewBooksWait)
	unproven := lasted(&d.unproven, inTouch && without >= s.validators.OneHonest(), unprovenWait)
	return noBooks || fewBooks || unproven
}

// A holder is what a validator with a current book does while trading has stopped and f+1 ask for a book.
//
// It has the other holders sign a checkpoint. With the signatures of f+1, its own copy is enough for anybody, so it
// passes them on. If it cannot get them, and f+1 have consented to a reset, it consents too. So liars cannot block a
// reset by claiming books, and cannot bring one about while f+1 honest books are in touch with each other.
type holder struct {
	seeker *seeker
	agent  *agent
}

func (h holder) run(ctx context.Context, syncing func() bool) error {
	var waiting despair
	var root unit.Hash // of the ledger for which it has been waiting
	s := h.seeker
	for watch.Sleep(ctx, askEvery) == nil {
		head, book := s.Head.Load(), s.Replica.Position.Load()
		stalled := head.Idle >= stalledAfter && head.State.Root() == root
		current := book.HasBook && book.Height+unit.Height(head.Idle) >= head.Height
		root = head.State.Root()
		if !stalled || !current || syncing() || h.agent.askingPower() < s.Genesis.Validators.OneHonest() {
			waiting = despair{}
			continue
		}
		s.ask()
		if h.passOnSignatures() {
			waiting = despair{}
			continue
		}
		offers := s.survey()
		offers.offers[s.Self] = &offer{HasBook: true}
		overdue := waiting.enough(offers, time.Now())
		if overdue && s.resets.othersWant(root) {
			s.Logger.Warn("consenting to a reset: too few books are in touch, and no other validator can take this one")
			s.resets.sign(head.State)
		}
	}
	return ctx.Err()
}

// passOnSignatures tells everyone of the checkpoints here that f+1 have signed, and reports whether there are any.
func (h holder) passOnSignatures() bool {
	all := h.agent.certify(&want{h.seeker.Replica.AdoptsFrom()})
	if len(all) > 0 {
		h.seeker.Control.Broadcast(mesh.KindCertified, wire.AppendList(nil, all))
	}
	return len(all) > 0
}

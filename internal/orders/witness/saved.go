package witness

// This file sees that a block's batches are on the disks of two honest validators before it commits.
//
// No book can follow a block without its batches, and a block is sure of only one honest witness. So a validator
// proposes or prevotes for a block only if it has saved the batches itself, or if f+2 others have given their word
// by their prevotes (see package engine). The first two honest validators to do so cannot have
// had the word of so many, so each has saved them. That needs no book, and a witness has done it already.

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// wordWait is how long a validator waits for its own match, or for the others' word, before it fetches a block's
// batches just to save them. One whose gossip lags would otherwise pull every block's.
const wordWait = 100 * time.Millisecond

// A saving is a wish for the batches of a block to be saved, which lasts as long as its context.
type saving struct {
	ctx   context.Context
	txs   [][]byte
	saved func()
}

// AwaitSaved reports whether this validator needs no other's prevote to know that a block's batches are safe, or comes
// to need none before ctx ends. It fetches and saves them if it must. It returns false only when ctx has ended.
func (s *Service) AwaitSaved(ctx context.Context, txs [][]byte) bool {
	header := s.headerToSave(txs)
	if header == nil {
		return true
	}
	patient, stopWaiting := context.WithTimeout(ctx, wordWait)
	defer stopWaiting()
	if s.AwaitWitnessed(patient, header.Hash()) {
		return true
	}
	if ctx.Err() != nil {
		return false
	}
	untilSaved, saved := context.WithCancel(ctx)
	defer saved()
	select {
	case s.savings <- saving{untilSaved, txs, saved}:
	case <-ctx.Done():
	}
	return s.AwaitWitnessed(untilSaved, header.Hash()) || ctx.Err() == nil
}

// headerToSave is nil if the block has no cut, or if it is one of protocol 1 whose certificate shows that two honest
// witnesses have saved the batches. It is nil for a malformed block too, since the voter refuses that, as it does a false certificate.
func (s *Service) headerToSave(txs [][]byte) *block.Header {
	if len(txs) != block.TxCount {
		return nil
	}
	header, err := wire.Decode[block.Header](txs[0])
	if err != nil || header.Reset {
		return nil
	}
	certificate, err := block.DecodeCertificate(txs[block.TxCount-1])
	if err != nil {
		return nil
	}
	validators := s.Head.Load().State.Charters().TermsAt(header.Height).Validators
	var power int64
	for _, e := range certificate {
		if int(e.Validator) < len(validators) {
			power += validators[e.Validator].Power
		}
	}
	if power >= validators.TwoHonest() {
		return nil
	}
	return header
}

// serveSavings does the saving on goroutines of the group, so that nothing is written once Serve has returned.
func (s *Service) serveSavings(ctx context.Context, group *errgroup.Group) error {
	for {
		select {
		case wish := <-s.savings:
			group.Go(func() error {
				wanted, cancel := context.WithCancel(wish.ctx)
				defer cancel()
				defer context.AfterFunc(ctx, cancel)()
				s.save(wanted, wish)
				return nil
			})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// save tries until the batches are on disk or ctx ends. It gives up at once on a block that cannot or must not commit.
func (s *Service) save(ctx context.Context, wish saving) {
	b, err := block.Decode(wish.txs)
	if err != nil {
		return
	}
	parent, err := s.Head.Await(ctx, func(h voter.Head) bool { return h.Height+1 >= b.Header.Height })
	if err != nil || slotAfter(parent) != (slot{Height: b.Header.Height, Parent: b.Header.Parent}) {
		return
	}
	from := parent.State.Cut()
	for {
		_, err := s.Lanes.Read(ctx, from, b.Body.Cut, s.Self)
		if err != nil {
			return
		}
		if s.passesAssured(parent, &b.Header, b.Body.Cut) {
			s.Logger.Info("withholding a prevote, since the cut leaves out old cancels that may have been called received", "height", b.Header.Height)
			return
		}
		awaitWritten := s.Lanes.Save(b.Header.Height, from, b.Body.Cut)
		if awaitWritten() == nil {
			wish.saved()
			return
		}
		if watch.Sleep(ctx, wordWait) != nil {
			return
		}
	}
}

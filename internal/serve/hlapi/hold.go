package hlapi

// A stock client takes any answer but a success for a failure, and forgets its order. If a block placed that order
// afterwards, nobody would mind it. So the answer to an order or a payment is held until a block has decided it, or none can.

import (
	"context"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// isHeld reports whether e's answer has no time limit. A cancel's has, since its sender should soon try another node.
func isHeld(e *envelope.Envelope) bool { return isInHistory(e) }

// An ending is why a ticket's wait is over, if no block has decided it.
type ending uint8

const (
	gaveUp     ending = iota // the time is up, or the client or the server has gone
	wasReplay                // blocks that came before it had used its IDs
	cannotCome               // no block can take it any more
)

// longestPause bounds the pauses between searches of the history, in times.suspect. They double, so that a stall leaves lookups for others.
const longestPause = 8

// waitFor returns when a block has decided t, or for the reason that it gives.
func (s *Server) waitFor(ctx context.Context, t *ticket) ending {
	for check, nextSearch := 1, 1; ; check++ {
		select {
		case <-t.done:
			return gaveUp
		case <-ctx.Done():
			return gaveUp
		case <-s.stopped.Done():
			return gaveUp
		case <-time.After(max(s.times.suspect, time.Millisecond)):
		}
		if check == nextSearch {
			nextSearch += min(check, longestPause)
			if used := s.searchWithinRate(ctx, t.Envelope); used.all {
				_, now := s.Node.Ledger()
				if used.by != 0 && s.hasRead(ctx, t, used.by) {
					return wasReplay
				} else if used.by == 0 && s.hasRead(ctx, t, now) { // Cancels have used all its IDs.
					return cannotCome
				}
			}
		}
		if since, isShutOut := s.shutsOut(t.Envelope); isHeld(t.Envelope) && isShutOut && s.hasRead(ctx, t, since) {
			return cannotCome
		}
	}
}

// awaitUnlessDropped is await, but answers at once if this validator drops the request's orders.
// A stock client sends a wallet's requests one at a time, so its cancels wait for that answer.
func (s *Server) awaitUnlessDropped(ctx context.Context, t *ticket, awaitEntry func(context.Context) error) (*success, error) {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(s.stopped, stop)()
	fate := awaitEntry(waiting)
	if fate == nil || inDoubt(fate) { // Blocks may yet decide it.
		return s.await(ctx, t)
	}
	s.answers.withdraw(t)
	return nil, s.explainRefusal(ctx, t.Envelope, fate)
}

// offerAgain is for a request that an upstream has refused, or may have lost. The observer cannot take a refusal on
// its word, and would otherwise hold the answer for minutes. So it goes on offering the request until one has taken it,
// but an order only for as long as it could wait at a validator. An upstream cannot tell the age of a counter's.
func (s *Server) offerAgain(ctx context.Context, e *envelope.Envelope) {
	if admission.PlacesOrders(e) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, admission.MaxPlacementWait.Duration())
		defer cancel()
	}
	for pause := 1; watch.Sleep(ctx, time.Duration(pause)*s.times.suspect) == nil; pause = min(2*pause, longestPause) {
		verdict := s.Port.Admit(ctx, func() (*envelope.Envelope, error) { return e, nil }).Await()
		if !inDoubt(verdict) && !refusal.CodeOf(verdict).Retryable() {
			return
		}
	}
}

// shutsOut reports whether no block after some height can carry out e, which is an order or a payment.
func (s *Server) shutsOut(e *envelope.Envelope) (since unit.Height, isShutOut bool) {
	last := e.ID(len(e.Actions) - 1)
	isForgotten := s.Node.HasForgotten(e.Account, last)
	state, height := s.Node.Ledger() // which is not behind the book
	isTooOld := state.Time() > last.Time()+state.Window(&e.Seal)
	return height, isForgotten || isTooOld || e.Lapsed(state.Time()) || last <= state.Floor()
}

// hasRead waits until the blocks up to a height have been read for t. If they decided it, t then has its results.
func (s *Server) hasRead(ctx context.Context, t *ticket, height unit.Height) bool {
	if height <= t.after {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // once t is done, blocks may no longer be read
		select {
		case <-t.done:
			cancel()
		case <-ctx.Done():
		}
	}()
	_, err := t.reader.passed.Await(ctx, func(h unit.Height) bool { return h >= height })
	return err == nil
}

// recoverResults is for a ticket that has missed a block. It takes from the history the orders that have
// the request's IDs and terms. The history does not give the price of an order that has traded and ended.
func (s *Server) recoverResults(ctx context.Context, t *ticket) {
	if t.Actions[0].Kind != envelope.Place {
		return
	}
	_ = s.askHistory(ctx, func(ctx context.Context, _ unit.Height) error { // What it has found holds, even if it fails.
		orders, err := s.History.OrdersWithIDs(ctx, t.Account, t.Nonce, len(t.Actions))
		for _, o := range orders {
			i := int(o.ID - t.Nonce)
			signed, want := &t.Actions[i].Order, match.TermsOf(&t.Actions[i].Order)
			isSame := o.Known && o.ClientID == signed.ClientID && o.Market == want.Market && o.Side == want.Side && o.Price == want.Price
			if isSame && !t.results[i].decided && (o.Status.IsOpen() || o.Filled == 0) {
				t.results[i] = result{Outcome: o.Outcome, decided: true, height: max(o.Height, o.OpenAt)}
			}
		}
		return err
	})
}

// explainShutOut is the answer to a request that no block has been seen to take, and none can.
func (s *Server) explainShutOut(ctx context.Context, t *ticket) error {
	e := t.Envelope
	used, isWhole := s.search(ctx, e)
	state, _ := s.Node.Ledger()
	code, why := refusal.NonceTooOld, "its nonce is too old now, or older than what the account has done since"
	switch last := e.ID(len(e.Actions) - 1); {
	case used.by != 0 && !t.blind:
		return duplicate(e.Nonce)
	case used.by != 0, !isWhole:
		const text = "Outcome unknown: no block can take this request any more, but this validator cannot tell whether one has. " +
			"Look before you sign it again. Its ids start at %d."
		return &failure{Status: "err", Code: unknownOutcome, Response: fmt.Sprintf(text, e.Nonce)}
	case used.all:
		code, why = refusal.OrderClosed, "it was canceled on its way"
	case last <= state.Floor():
		code, why = refusal.BookReset, "the book was reset after its nonce"
	case e.Lapsed(state.Time()):
		code, why = refusal.Expired, "its expiresAfter has passed"
	}
	f := refuse(code, fmt.Sprintf("No block has taken this request, and none can: %s. Sign it again, with the time as its nonce.", why))
	if e.Request.Type.Modifies() {
		f.Response += oldOrderInDoubt
	}
	return f
}

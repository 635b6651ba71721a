package hlapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/gate"
	"github.com/halyard-exchange/halyard/internal/history"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The book passes over a used ID in silence. So a request that another validator
// took first looks just like one that is slow, and only the history tells them apart.

// lookupRate bounds those lookups a second. When blocks are slow every request
// is suspect; those beyond the rate wait on, and at worst are called unknown.
const lookupRate = 50

// duplicate refuses a request whose nonce has been used, without saying that nothing came of it.
func duplicate(id unit.ID) *failure {
	return refuse(refusal.Replayed, fmt.Sprintf("Invalid nonce: duplicate nonce. This copy changed nothing, "+
		"but the first request with that nonce may have taken effect, under id %d: look before you sign it again.", id))
}

// isReplay reports whether t's first ID was used by a block that has been read
// for t, or came before it. If it was t's own doing, t then has its results.
func (s *Server) isReplay(ctx context.Context, t *ticket) bool {
	by := s.tookEffect(ctx, t.Envelope)
	if by == 0 || by <= t.after {
		return by != 0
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
	_, err := t.reader.passed.Await(ctx, func(h unit.Height) bool { return h >= by })
	return err == nil
}

// mayBeARepeat takes the place of a refusal when the history cannot rule out that a first copy took effect.
func mayBeARepeat(whyRefused string) *failure {
	const text = "Outcome unknown: this copy changed nothing, but this validator cannot tell whether an earlier one took effect. " +
		"If you sent it before, look before you sign it again. This copy was refused with: "
	return &failure{Status: "err", Code: unknownOutcome, Response: text + whyRefused}
}

// canMeetARepeat reports whether a request that has taken effect can be refused so later, as its account or the time changes.
func canMeetARepeat(code refusal.Code) bool {
	switch code {
	case refusal.UnknownAccount, refusal.KeyNotAllowed, refusal.InsufficientMargin, refusal.Expired, refusal.NonceTooOld, refusal.BookReset:
		return true
	}
	return false
}

// findFirstCopy is search for a request that the gate has refused. The refusals that a repeat can meet are not held
// to lookupRate, or a flood would put everyone's in doubt. They cost a connection its credit, and take turns with queries.
func (s *Server) findFirstCopy(ctx context.Context, e *envelope.Envelope, code refusal.Code) (by unit.Height, isSure bool) {
	if code == refusal.UnknownAccount && !isInHistory(e) {
		_, wasIdle := s.findClosedAccount(ctx, e.Account, e.Nonce.Time())
		return 0, wasIdle
	}
	if canMeetARepeat(code) || gate.RestsOnIndex(e, code) {
		by, isSure = s.search(ctx, e)
		state, _ := s.Node.Ledger()
		return by, isSure && !state.MayHaveBeenForAnother(&e.Seal)
	}
	if state, _ := s.Node.Ledger(); e.Nonce.Time() < state.Time() {
		by = s.tookEffect(ctx, e)
	}
	return by, true
}

// tookEffect is search within lookupRate. It gives 0 if nothing is known.
func (s *Server) tookEffect(ctx context.Context, e *envelope.Envelope) (by unit.Height) {
	if isInHistory(e) && s.lookups.Allow() {
		by, _ = s.search(ctx, e)
	}
	return by
}

func isInHistory(e *envelope.Envelope) bool {
	kind := e.Actions[0].Kind
	return kind == envelope.Place || kind == envelope.Transfer || kind == envelope.Withdraw || kind == envelope.OpenSubaccount
}

// search gives a height by which e's first ID had placed an order or moved money.
// Otherwise it gives 0, and reports whether it is sure that there is none.
func (s *Server) search(ctx context.Context, e *envelope.Envelope) (by unit.Height, isSure bool) {
	if !isInHistory(e) {
		return 0, false
	}
	err := s.askHistory(ctx, func(upTo unit.Height) error {
		if e.Actions[0].Kind == envelope.Place {
			o, found, err := s.History.Order(ctx, e.Account, e.Nonce)
			if found && o.Known { // else a cancel used the ID, and e may be on its first way
				by = cmp.Or(o.Height, s.Archive.Height()) // an open order has no height
			}
			return err
		}
		list, err := s.History.Transfers(ctx, e.Account, s.since(e.Nonce.Time()))
		for _, t := range list.Items {
			if t.ID == e.Nonce && t.From == e.Account {
				by = t.Height
				return nil
			}
		}
		return cmp.Or(err, checkAll(list, upTo))
	})
	return by, err == nil
}

// findClosedAccount looks for an account that an address had when a request was signed. It gives the ID of a payment with
// that nonce, or else reports whether it is sure that there was no account: none closes without a payment or a fill.
func (s *Server) findClosedAccount(ctx context.Context, address unit.Address, signedAt unit.Time) (paid unit.ID, wasIdle bool) {
	err := s.askHistory(ctx, func(upTo unit.Height) error {
		transfers, err := s.History.Transfers(ctx, address, s.since(signedAt))
		if err != nil {
			return err
		}
		for _, t := range transfers.Items {
			if t.From == address && t.ID.Time()/unit.Millisecond == signedAt/unit.Millisecond {
				paid = t.ID
				return nil
			}
		}
		fills, err := s.History.Fills(ctx, address, s.since(signedAt))
		wasIdle = len(transfers.Items) == 0 && len(fills.Items) == 0
		return cmp.Or(err, checkAll(transfers, upTo), checkAll(fills, upTo))
	})
	return paid, wasIdle && err == nil
}

// since is the span in which a block can have taken a request that was signed at that time.
func (s *Server) since(signedAt unit.Time) history.Page {
	return history.Page{From: max(0, signedAt-s.genesis.Rules.NonceAhead), Oldest: true}
}

var errNotAll = errors.New("the list is not all of its span")

// checkAll is checkCovered, which also counts what has been pruned or is on a later page.
func checkAll[T any](list history.List[T], upTo unit.Height) error {
	isPruned := slices.ContainsFunc(list.Gaps, func(g history.Gap) bool { return g.Cause == history.Pruned })
	if isPruned || list.Next != nil {
		return errNotAll
	}
	return checkCovered(list, upTo)
}

// askHistory runs read in a query's turn, and again while the history trails. upTo is the height that it must take in.
func (s *Server) askHistory(ctx context.Context, read func(upTo unit.Height) error) error {
	const attempts, pause = 5, 100 * time.Millisecond
	_, upTo := s.Node.Ledger()
	for attempt := 1; ; attempt++ {
		err := s.Port.Query(ctx, func() error { return read(upTo) })
		if refusal.CodeOf(err) != refusal.CatchingUp || attempt == attempts || watch.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

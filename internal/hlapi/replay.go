package hlapi

import (
	"cmp"
	"context"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/history"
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

// tookEffect is a height by which e's first ID had placed an order or moved
// money, or 0 if that is not known to have happened.
func (s *Server) tookEffect(ctx context.Context, e *envelope.Envelope) (by unit.Height) {
	kind := e.Actions[0].Kind
	movesMoney := kind == envelope.Transfer || kind == envelope.Withdraw || kind == envelope.OpenSubaccount
	if (kind != envelope.Place && !movesMoney) || !s.lookups.Allow() {
		return 0
	}
	_ = s.Port.Query(ctx, func() error { // if it fails, nothing is known
		if kind == envelope.Place {
			o, found, err := s.History.Order(ctx, e.Account, e.Nonce)
			if found && o.Known { // else a cancel used the ID, and e may be on its first way
				by = cmp.Or(o.Height, s.Archive.Height()) // an open order has no height
			}
			return err
		}
		list, err := s.History.Transfers(ctx, e.Account, history.Page{From: max(0, e.Nonce.Time()-s.genesis.Rules.NonceAhead), Oldest: true})
		for _, t := range list.Items {
			if t.ID == e.Nonce && t.From == e.Account {
				by = t.Height
			}
		}
		return err
	})
	return by
}

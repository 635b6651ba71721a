package match

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// actOnAccounts passes the account actions to the ledger. They come first, so
// that a deposit or a new key serves the orders of its own block.
func (r *run) actOnAccounts(envelopes []*envelope.Envelope) {
	for _, e := range envelopes {
		for i := range e.Actions {
			if e.Actions[i].Kind.IsAccount() {
				r.act(e, i)
			}
		}
	}
}

func (r *run) act(e *envelope.Envelope, i int) {
	kind, t := e.Actions[i].Kind, r.sender(e)
	if t == nil && kind == envelope.Deposit && e.Signer == e.Account && r.room.strangers > 0 {
		r.room.strangers--
		t = r.trader(e.Account) // anyone may bring the custodians' word
	}
	if t == nil {
		return
	}
	x := e.Excerpt(i)
	// A stolen key can use up the account's rate, which must not save it from being
	// revoked. The ledger refuses replays itself, and each key was granted within the rate.
	switch c := r.claim(t, x.ID()); {
	case c == granted, (c == throttled || c == stale) && r.funds(t) != nil && t.funds.Revokes(&x):
		code := r.draft.Act(&x)
		if c.fresh() {
			r.answer(t, x.ID(), code)
		}
		if code == refusal.None && (kind == envelope.Withdraw || kind == envelope.Transfer || kind == envelope.OpenSubaccount) {
			t.mayBePoorer = true
		}
	case c == throttled:
		r.answer(t, x.ID(), refusal.RateLimited)
	}
}

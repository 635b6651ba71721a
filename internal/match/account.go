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
	switch r.claim(t, e.ID(i)) {
	case throttled:
		r.answer(t, e.ID(i), refusal.RateLimited)
	case granted:
		x := e.Excerpt(i)
		code := r.draft.Act(&x)
		r.answer(t, e.ID(i), code)
		if code == refusal.None && (kind == envelope.Withdraw || kind == envelope.Transfer || kind == envelope.OpenSubaccount) {
			t.mayBePoorer = true
		}
	}
}

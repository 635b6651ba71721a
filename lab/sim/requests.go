package main

import (
	"crypto/sha256"
	"time"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// requestEra is how long after the simulated clock's start, in 2000, a request's nonce is a valid one.
const requestEra = 10 * 365 * 24 * time.Hour

// walletOf is nil for a trader who signs natively.
func walletOf(trader int) *signature.WalletKey {
	if !*wallets || trader%2 == 0 {
		return nil
	}
	return new(signature.WalletKey(sha256.Sum256([]byte(traderNames[trader]))))
}

// giveWallets also makes lives short in some seeds, so that resting orders meet their deadlines.
func giveWallets(g *genesis.Genesis) {
	for trader := range traderNames {
		if key := walletOf(trader); key != nil {
			g.Accounts[trader].Address = key.Address()
		}
	}
	g.Rules.MaxLifetime = oneOf(g.Rules.MaxLifetime, unit.Height((g.Rules.NonceAhead+8*unit.Second)/g.Rules.BlockInterval))
}

// composeRequest draws actions as compose does, and keeps those that one request can hold.
func (t *traders) composeRequest(trader int, key *signature.WalletKey) *envelope.Envelope {
	const millisecond = unit.ID(unit.Millisecond)
	nonce := (max(t.nonce, unit.ID(unit.TimeOf(now())))/millisecond + 1) * millisecond
	t.nonce = nonce + millisecond
	var m *eip712.Message
	var actions []envelope.Action
	for draws := between(1, 8); draws > 0 || m == nil; draws-- {
		a := t.action(trader)
		if chance(0.05) {
			a = t.accountAction()
		}
		if longer, err := hyperliquid.MessageOf(t.genesis, nonce, append(actions, a)...); err == nil {
			m, actions = longer, append(actions, a)
		}
	}
	if chance(0.3) {
		if bracket, err := hyperliquid.MessageOf(t.genesis, nonce, t.bracket(trader)...); err == nil {
			m = bracket
		}
	}
	if !m.Type.ByOwner() && chance(0.3) {
		m.ExpiresAfter = m.Nonce + uint64(between(0, 3000))
	}
	e, err := envelope.Wrap(t.genesis, m, key.Sign(m.Digest()), key.Address(), key.Address())
	if err != nil {
		t.fail("a trader's request is refused: %v", err)
	}
	for i, a := range e.Actions {
		if a.Kind == envelope.Place {
			t.placed[trader] = append(t.placed[trader], e.ID(i))
		}
	}
	t.judge.signed(e)
	return e
}

// tampered is a request with one thing changed after it was signed, or e if that gives no envelope.
func (l *liar) tampered(e *envelope.Envelope) *envelope.Envelope {
	changed, err := envelope.Decode(mutate(e.Raw))
	if err != nil || changed.Account != e.Account { // which is not signed, and is for the ledger to bind
		return e
	}
	l.count("lies: tampered request")
	return changed
}

// lapsed reports whether e may no longer arrive in a block of that time.
func lapsed(e *envelope.Envelope, t unit.Time) bool {
	return e.Request != nil && e.Request.ExpiresAfter != 0 && t > unit.Time(e.Request.ExpiresAfter)*unit.Millisecond
}

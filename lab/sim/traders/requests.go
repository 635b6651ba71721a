package traders

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// RequestEra is how long after the simulated clock's start, in 2000, a request's nonce is a valid one.
const RequestEra = 10 * 365 * 24 * time.Hour

func walletOf(trader int) *signature.WalletKey {
	return new(signature.WalletKey(sha256.Sum256([]byte(names[trader]))))
}

func (t *Traders) hasWallet(trader int) bool {
	return t.genesis.Accounts[trader].Address != signature.KeyOf(t.keys[trader]).Address()
}

// GiveWallets has half of the crowd sign EIP-712 requests. The genesis must be dated after RequestEra.
// It also makes lives short in some seeds, so that resting orders meet their deadlines.
func GiveWallets(g *genesis.Genesis) {
	for trader := 1; trader < crowdSize; trader += 2 {
		g.Accounts[trader].Address = walletOf(trader).Address()
	}
	g.Rules.MaxLifetime = dice.OneOf(g.Rules.MaxLifetime, unit.Height((g.Rules.NonceAhead+8*unit.Second)/g.Rules.BlockInterval))
}

// composeRequest draws actions as Compose does, and keeps those that one request can hold.
func (t *Traders) composeRequest(trader int) *envelope.Envelope {
	const millisecond = unit.ID(unit.Millisecond)
	nonce := (t.nextNonce()/millisecond + 1) * millisecond
	t.nonce = nonce + millisecond
	var m *eip712.Message
	var actions []envelope.Action
	for draws := dice.Between(1, 8); draws > 0 || m == nil; draws-- {
		a := t.action(trader)
		if dice.Chance(0.05) {
			a = t.accountAction()
		}
		if longer, err := hyperliquid.MessageOf(t.genesis, nonce, append(actions, a)...); err == nil {
			m, actions = longer, append(actions, a)
		}
	}
	if dice.Chance(0.3) {
		if bracket, err := hyperliquid.MessageOf(t.genesis, nonce, t.bracket(trader)...); err == nil {
			m = bracket
		}
	}
	if !m.Type.ByOwner() && dice.Chance(0.3) {
		m.ExpiresAfter = m.Nonce + uint64(dice.Between(0, 3000))
	}
	key := walletOf(trader)
	e, err := envelope.Wrap(t.genesis, m, key.Sign(m.Digest()), key.Address(), key.Address())
	if err != nil {
		panic(fmt.Sprint("a trader's request is refused: ", err))
	}
	t.remember(trader, e)
	return e
}

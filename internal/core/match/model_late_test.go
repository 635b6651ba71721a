package match

// The model's part for requests from before the nonce window: "Nonces that count" in protocol/spec/eip712-rules.md.
// It keeps IDs and cancels well beyond each account's horizon, so it disagrees with a book that forgets too soon.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// counterReset stands for the five minutes after which a counter is put right.
const counterReset = 20 * unit.Second

// addCounters has half of the wallets count their nonces, and the others sometimes fall silent.
func (t *traffic) addCounters() {
	t.counters, t.genesis.Rules.MaxLifetime = map[unit.Address]uint64{}, 200
}

// count gives m the next nonce of its signer's counter, if that has one.
func (t *traffic) count(m *eip712.Message, owner int, by signer) {
	ownerCounts := owner%2 == 0 && t.genesis.Upgrade.Protocol() < genesis.Protocol5 // Only an API wallet can ask for slow nonces.
	if t.counters == nil || !ownerCounts && by.address == randomWallets[owner].address {
		return
	}
	if t.counters[by.address]++; t.counters[by.address]+uint64(counterReset/unit.Millisecond) < m.Nonce {
		t.counters[by.address] = m.Nonce
	}
	m.Nonce = t.counters[by.address] - uint64(t.IntN(10)/9)
	if t.oneIn(200) { // as a signer might that the account has yet to hear from
		m.Nonce -= uint64(t.IntN(10_000))
	}
}

// fromLongAgo is an envelope that was sent or held back at any time.
func (t *traffic) fromLongAgo() *envelope.Envelope {
	t.longAgo = append(t.longAgo, t.sent[t.IntN(len(t.sent))])
	return t.longAgo[len(t.longAgo)-1-t.IntN(min(len(t.longAgo), 1<<t.IntN(10)))]
}

type wallets struct {
	holds  map[unit.Address]unit.ID
	active unit.ID
}

func (m *model) grain() unit.ID { return unit.ID(m.genesis.Rules.NonceBehind) / 8 }

func (m *model) oldestLate() unit.ID {
	return unit.ID(m.Time - m.genesis.Rules.NonceBehind - 300*unit.Second)
}

func (m *model) mayBeLate(x *signed) bool {
	late := []eip712.Type{
		eip712.Order, eip712.Modify, eip712.BatchModify, eip712.Cancel, eip712.CancelByCloid,
		eip712.TWAPCancel, eip712.ScheduleCancel, eip712.Noop, eip712.UpdateLeverage,
	}
	isToTrade := m.draft.Protocol() >= genesis.Protocol4 && x.Request != nil && slices.Contains(late, x.Request.Type)
	return isToTrade && (m.draft.Protocol() == genesis.Protocol4 || m.draft.MayBeLate(&x.Seal)) // The ledger knows who has asked.
}

// isLeftBehind reports whether a request's own wallet has gone on without it.
func (m *model) isLeftBehind(x *signed) bool {
	return m.draft.Protocol() >= genesis.Protocol5 && x.Nonce < m.person(x.Account).holds[x.Signer]
}

func (m *model) horizonOf(a unit.Address) unit.ID {
	horizon := m.horizon
	for _, hold := range m.person(a).holds {
		if hold >= m.oldestLate() {
			horizon = min(horizon, hold)
		}
	}
	return horizon
}

// longForgotten is far enough below a horizon that the model can forget too.
func (m *model) longForgotten(a unit.Address) unit.ID { return m.horizonOf(a) - unit.ID(counterReset) }

func (m *model) hold(x *signed, wallet unit.Address, least unit.ID) {
	p := m.person(x.Account)
	if p.holds == nil {
		p.holds = map[unit.Address]unit.ID{}
	}
	p.holds[wallet] = max(p.holds[wallet], x.Nonce-x.Nonce%m.grain()-m.grain(), least)
}

func (m *model) reachBack(actions []*modelOrder) {
	for _, o := range actions {
		x := &o.x
		known := max(m.oldestLate(), m.person(x.Account).active+1, m.draft.Floor()+1)
		if m.mayBeLate(x) && m.authorised(x) && known <= x.Nonce && x.Nonce < m.horizonOf(x.Account) {
			m.hold(x, x.Signer, known)
			m.seen["reached back"]++
		}
	}
}

// extendImmediate gives its longer life to each IOC order that its wallet has not gone on without.
func (m *model) extendImmediate(actions []*modelOrder) {
	for _, o := range actions {
		x := &o.x
		isImmediate := x.Action.Kind == envelope.Place && o.TimeInForce == envelope.IOC && o.Trigger == envelope.NoTrigger
		if !isImmediate || !m.mayBeLate(x) || x.Nonce < m.person(x.Account).holds[x.Signer] || !m.expired(o) {
			continue
		}
		o.Expiry = unit.Height(unit.Time(x.Request.Nonce)*unit.Millisecond + m.genesis.Rules.RequestLifetime())
		if x.Request.ExpiresAfter != 0 {
			o.Expiry = min(o.Expiry, unit.Height(x.Request.ExpiresAfter)*1000)
		}
		m.seen["IOC extended"]++
	}
}

func (m *model) noteActive(a unit.Address, id unit.ID) {
	id += 1000
	m.person(a).active = max(m.person(a).active, id-id%m.grain()+m.grain())
}

// moveHorizons takes the actions whose signers the block has heeded.
func (m *model) moveHorizons(heeded []*modelOrder) {
	before, hadHold := map[unit.Address]unit.ID{}, map[[2]unit.Address]bool{}
	for _, o := range heeded {
		before[o.x.Account] = m.horizonOf(o.x.Account)
		for wallet, hold := range m.person(o.x.Account).holds {
			hadHold[[2]unit.Address{o.x.Account, wallet}] = hold >= m.oldestLate()
		}
	}
	rules := &m.genesis.Rules
	for _, o := range heeded {
		x := &o.x
		m.noteActive(x.Account, min(max(x.ID(), x.Action.Target, x.Action.Order.Replaces), unit.ID(m.Time+3*rules.NonceAhead)))
		switch {
		case x.Request == nil || x.Nonce < before[x.Account] || x.Nonce.Time() > m.Time+rules.NonceAhead:
		case m.draft.Protocol() == genesis.Protocol4 || m.mayBeLate(x):
			m.hold(x, x.Signer, before[x.Account])
		case m.draft.Protocol() >= genesis.Protocol5 && x.Action.Kind == envelope.GrantKey:
			wallet, funds := x.Action.Account.Address, m.draft.Trader(x.Account)
			if funds != nil && funds.HasSlowWallet(wallet) && !hadHold[[2]unit.Address{x.Account, wallet}] {
				m.hold(x, wallet, before[x.Account])
			}
		}
	}
}

// isAtRate counts an account's IDs in the nonce window, and in as many windows as reach back to its horizon.
func (m *model) isAtRate(a unit.Address) bool {
	horizon, window := m.horizonOf(a), unit.ID(m.genesis.Rules.NonceBehind)
	var recent, all int
	for _, id := range m.person(a).used {
		if id >= m.horizon {
			recent++
		}
		if id >= horizon {
			all++
		}
	}
	windows := 1 + int((m.horizon-horizon+window-1)/window)
	return recent >= m.idsInWindow(a) || all >= windows*m.idsInWindow(a)
}

package match

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// What the random traffic and the model know of EIP-712 requests.

const walletAccounts = 6

// A signer is an Ethereum key with its address, which is slow to find.
type signer struct {
	key     *signature.WalletKey
	address unit.Address
}

// Wallet i owns an account, which may approve wallet walletAccounts+i.
var randomWallets = func() (wallets [2 * walletAccounts]signer) {
	for i := range wallets {
		key := testkit.Wallet(fmt.Sprint("random ", i))
		wallets[i] = signer{key, key.Address()}
	}
	return wallets
}()

// addWallets makes a third of the traffic requests, whose orders rest for nine seconds.
func (t *traffic) addWallets() {
	t.wallets, t.genesis.Rules.MaxLifetime = true, 40
	for i, w := range randomWallets[:walletAccounts] {
		t.genesis.Accounts = append(t.genesis.Accounts, genesis.Account{Address: w.address, Collateral: unit.Micros(200<<i) * unit.USD})
	}
}

// hasSlot guesses whether the API wallet that signs m has one. After an upgrade it may still be one that protocol 1 approved.
func (t *traffic) hasSlot(m *eip712.Message) bool {
	return !t.genesis.IsProtocol1(1) || !t.genesis.IsProtocol1(t.height) && m.Nonce%2 == 0
}

// request draws until it has something that a request can say.
func (t *traffic) request() *envelope.Envelope {
	for {
		owner := t.IntN(walletAccounts)
		by, account := randomWallets[owner], randomWallets[owner].address
		m, err := hyperliquid.MessageOf(t.genesis, unit.ID(t.time)-unit.ID(t.IntN(500_000)), t.requestActions(owner)...)
		if err != nil {
			continue
		}
		if m.Type.ByOwner() && t.genesis.IsProtocol1(t.height) {
			m.Domain = "Testnet" // which that protocol accepts
		}
		if t.oneIn(10) { // so that requests share nonces, and noops find something to void
			m.Nonce -= m.Nonce % 250
		}
		if !m.Type.ByOwner() {
			t.vary(m)
			if t.oneIn(6) || t.counters != nil && t.genesis.Upgrade.Protocol() >= genesis.Protocol5 && t.oneIn(2) {
				by = randomWallets[walletAccounts+(owner+t.IntN(8)/7)%walletAccounts]
			}
		}
		t.count(m, owner, by)
		var sig signature.Recoverable
		if t.signed {
			sig = by.key.Sign(m.Digest())
		}
		e, err := envelope.Wrap(t.genesis, m, sig, by.address, account)
		if err == nil && by.address != account && t.hasSlot(m) {
			e, err = e.InSlot(envelope.FirstSlot)
		}
		if err != nil {
			continue
		}
		for i := range e.Actions {
			if ids := &t.placed[randomAccounts+owner]; m.Type.Places() {
				*ids = append((*ids)[max(0, len(*ids)-30):], e.ID(i))
			}
		}
		t.rememberLinked(randomAccounts+owner, e)
		return e
	}
}

func (t *traffic) requestActions(owner int) []envelope.Action {
	if t.oneIn(40) {
		wallet := randomWallets[walletAccounts+t.IntN(2)*owner].address // the first is fought over
		approval := &envelope.AccountAction{Address: wallet}
		if t.counters != nil && t.genesis.Upgrade.Protocol() >= genesis.Protocol5 && !t.oneIn(10) {
			approval.Name = eip712.SlowNonces
		}
		return []envelope.Action{{Kind: envelope.GrantKey, Account: approval}}
	}
	if t.oneIn(10) {
		return []envelope.Action{{Kind: envelope.Noop}}
	}
	if t.oneIn(8) {
		return t.bracket(randomAccounts + owner)
	}
	actions := make([]envelope.Action, []int{1, 1, 1, 2, 3, 9, 20}[t.IntN(7)])
	for i := range actions {
		a := t.action(randomAccounts + owner)
		for tries := 0; i > 0 && tries < 50 && (a.Kind != actions[0].Kind || a.Order.TimeInForce == envelope.FOK); tries++ {
			a = t.action(randomAccounts + owner)
		}
		if actions[i] = a; i > 0 {
			actions[i].Order.Replaces = min(actions[0].Order.Replaces, 1) * t.target(randomAccounts+owner)
		}
	}
	return actions
}

// vary adds what only a request can ask.
func (t *traffic) vary(m *eip712.Message) {
	if t.oneIn(10) {
		m.ExpiresAfter = m.Nonce + uint64(t.IntN(1000))
	}
	if m.Type == eip712.Order && m.Grouping == eip712.Ungrouped && t.oneIn(5) {
		m.Type = eip712.BatchModify
		for i := range m.Items {
			m.Items[i].TargetName = t.name()
		}
	}
	m.Always = m.Type.Modifies() && t.oneIn(4)
}

// expired reads an expiry from 2^50 as a time.
func (m *model) expired(o *modelOrder) bool {
	if o.Expiry >= 1<<50 {
		return o.Expiry < unit.Height(m.Time)
	}
	return o.Expiry < m.Height
}

// lapse reports whether x came after its expiresAfter, and so only uses its ID.
func (m *model) lapse(x *signed, o *modelOrder) bool {
	if x.Request == nil || x.Request.ExpiresAfter == 0 || m.Time <= unit.Time(x.Request.ExpiresAfter)*unit.Millisecond {
		return false
	}
	if fresh := m.claim(x).fresh(); fresh && x.Action.Kind == envelope.Place {
		m.settle(o, block.Expired, refusal.None)
	} else if fresh {
		m.answer(x, refusal.Expired)
	}
	return true
}

func (m *model) noop(x *signed, c claim) refusal.Code {
	p, first := m.person(x.Account), x.ID()/1000*1000
	switch {
	case c == throttled:
		return refusal.RateLimited
	case first < m.horizonOf(x.Account) || first <= slices.Max(append([]unit.ID{p.throttle}, p.pastExcess...)):
		return refusal.NonceTooOld
	case slices.ContainsFunc(p.used, func(id unit.ID) bool { return id != x.ID() && id/1000 == first/1000 }):
		return refusal.Replayed
	}
	p.noops = append(p.noops, *x)
	return refusal.None
}

// voided reports whether x's signer has used up its nonce with a noop. The model forgets none.
func (m *model) voided(x *signed) bool {
	return x.Request != nil && slices.ContainsFunc(m.person(x.Account).noops, func(noop signed) bool {
		return noop.Signer == x.Signer && noop.Request.Nonce == x.Request.Nonce
	})
}

// cancelReplaced is the verdict on the cancel in a replacement.
func (m *model) cancelReplaced(x *signed, c claim) (code refusal.Code) {
	if m.voided(x) {
		return refusal.Replayed
	}
	if target := x.Action.Order.Replaces; target != 0 && m.cancelUnknown(x, target) {
		code = refusal.OrderClosed
	} else if target != 0 {
		code = m.cancelOrder(x.Account, target, refusal.Replaced)
	} else {
		named := envelope.Order{ClientID: x.Request.Items[x.Index].TargetName}
		w := wideCancel{x.Account, x.ID(), envelope.Action{Kind: envelope.CancelByClientID, Order: named}, refusal.Replaced}
		if listed := m.listedReplacement(x); listed != nil {
			m.seen["modified twice by name"]++
			m.cancelOrder(x.Account, listed.x.ID(), refusal.Replaced)
		} else if !slices.ContainsFunc(m.orders, w.reaches) && !m.endsArrivingOrder(w) {
			code = refusal.OrderClosed
		}
		m.cancelWide(w, c)
	}
	if x.Request != nil && x.Request.Always {
		return refusal.None
	}
	return code
}

// cancelUnknown uses up an ID that a request names, if no order so far has had it.
func (m *model) cancelUnknown(x *signed, target unit.ID) bool {
	if x.Request == nil {
		return false
	}
	for _, e := range m.Envelopes {
		for i, a := range e.Actions {
			if e.Account == x.Account && e.ID(i) == target && a.Kind == envelope.Place && m.authorised(&signed{Excerpt: e.Excerpt(i)}) {
				return false
			}
		}
	}
	if !m.claimTarget(x.Account, target).fresh() {
		return false
	}
	m.tell(x.Account, block.Outcome{ID: target, Status: block.Cancelled, Reason: refusal.OrderClosed})
	return true
}

// endsArrivingOrder reports whether w is what ends the block's newest plain order with its client ID.
func (m *model) endsArrivingOrder(w wideCancel) bool {
	var newest *modelOrder
	for _, e := range m.Envelopes {
		for _, o := range ordersIn(e, true) {
			isPlain := o.x.Action.Kind == envelope.Place && o.Replaces == 0 && o.Link == envelope.Unlinked && (e.Request == nil || !e.Request.Type.Modifies())
			isNamed := e.Account == w.account && o.ClientID == w.action.Order.ClientID && m.authorised(&o.x)
			if isPlain && isNamed && (newest == nil || o.x.ID() > newest.x.ID()) {
				newest = o
			}
		}
	}
	if newest == nil || !w.reaches(newest) || newest.x.Lapsed(m.Time) || m.voided(&newest.x) {
		return false
	}
	p, id := m.person(w.account), newest.x.ID()
	isUsed := id < m.horizonOf(w.account) || id <= p.throttle || slices.Contains(slices.Concat(p.used, p.excess, p.pastExcess), id)
	return !isUsed && !p.hasCancelled(newest)
}

// listedReplacement is the block's last replacement with the client ID that x modifies, if x reaches it and no cancel has.
func (m *model) listedReplacement(x *signed) *modelOrder {
	for _, o := range slices.Backward(m.replacements) {
		if o.x.Account != x.Account || o.ClientID != x.Request.Items[x.Index].TargetName {
			continue
		}
		isCancelled := m.person(x.Account).hasCancelled(o)
		if isCancelled || o.x.ID() >= x.ID() || !slices.Contains(m.queue, o) {
			return nil
		}
		return o
	}
	return nil
}

// replacesGuard reports whether an open order that x would replace has a trigger, is reduce-only or is in a bracket.
func (m *model) replacesGuard(x *signed) bool {
	for _, o := range m.ordersOf(x.Account) {
		replaced := o.x.ID() == x.Action.Order.Replaces
		if x.Action.Order.Replaces == 0 {
			replaced = o.ClientID == x.Request.Items[x.Index].TargetName && o.x.ID() < x.ID()
		}
		if replaced && (o.Trigger != envelope.NoTrigger || o.ReduceOnly || o.bracket != 0) {
			return true
		}
	}
	return false
}

// endsGuardBeyondRate reports whether x's ID was used beyond the rate, and x would replace such an order, open or listed.
func (m *model) endsGuardBeyondRate(heir *modelOrder, c claim) bool {
	x, p := &heir.x, m.person(heir.x.Account)
	if c == stale || slices.Contains(p.used, x.ID()) && !p.mayHaveNamed(heir) || m.voided(x) {
		return false
	}
	isListedGuard := func(o *modelOrder) bool {
		replaced := o.claimed && o.x.Account == x.Account && o.x.ID() == x.Action.Order.Replaces
		if x.Action.Order.Replaces == 0 {
			replaced = o == m.listedReplacement(x)
		}
		return replaced && (o.Trigger != envelope.NoTrigger || o.ReduceOnly || o.bracket != 0)
	}
	return m.replacesGuard(x) || slices.ContainsFunc(m.queue, isListedGuard)
}

// countRequests notes what the requests of a block came to.
func (c *comparison) countRequests(in Input, r *Result) {
	for _, x := range r.Body.Orders {
		if x.Request != nil {
			c.seen["request fills"]++
			if x.Signer != x.Account {
				c.seen["API wallet fills"]++
			}
			if x.Request.Items[x.Index].ByName() && !x.Request.Always {
				c.seen["modified by name fills"]++
			}
		}
	}
	c.seen["wallet used"] += len(r.Body.Wallets)
	c.seen["requests shared"] += len(r.Body.Orders) - len(r.Body.Signed())
	for _, e := range in.Envelopes {
		if e.Lapsed(in.Time) {
			c.seen["lapsed"]++
		}
	}
}

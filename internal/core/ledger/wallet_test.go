package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A walletChain has the Ethereum accounts eve and mal, and the native one ana.
type walletChain struct{ *chain }

func wallet(name string) unit.Address { return testkit.Wallet(name).Address() }

func newWalletChain(t testing.TB) walletChain { return newWalletChainOf(t, genesis.Newest) }

func newWalletChainOf(t testing.TB, protocol genesis.Protocol) walletChain {
	g := testkit.Genesis(1, 1, "ana")
	g.Upgrade.Founding = protocol
	for _, name := range []string{"eve", "mal"} {
		g.Accounts = append(g.Accounts, genesis.Account{Address: wallet(name), Collateral: 100_000 * unit.USD})
	}
	c := walletChain{newChain(t, g)}
	c.open(0, []unit.Ticks{})
	return c
}

func (c walletChain) next(wait unit.Time) *ledger.Result {
	r := c.commit(c.seal())
	c.open(wait, []unit.Ticks{})
	return r
}

func (c walletChain) request(signer, account string, change func(*eip712.Message), actions ...envelope.Action) *envelope.Envelope {
	c.nonce += unit.ID(unit.Millisecond)
	return testkit.Request(c.g, testkit.Wallet(signer), wallet(account), c.nonce, change, actions...)
}

func (c walletChain) act(name string, kind envelope.Kind, a envelope.AccountAction) refusal.Code {
	return c.draft.Act(new(c.request(name, name, nil, envelope.Action{Kind: kind, Account: &a}).Excerpt(0)))
}

func (c walletChain) approve(name string, address unit.Address, as string) refusal.Code {
	return c.act(name, envelope.GrantKey, envelope.AccountAction{Address: address, Name: as})
}

// use ends the block with the witnesses' word that a wallet has signed something.
func (c walletChain) use(name string) {
	c.draft.UseWallet(wallet(name))
	c.next(0)
}

func (c walletChain) pay(from, to string, dollars unit.Micros) refusal.Code {
	return c.act(from, envelope.Transfer, envelope.AccountAction{Address: wallet(to), Amount: dollars * unit.USD})
}

func (c walletChain) quote(signer, account string) *envelope.Envelope {
	return c.request(signer, account, nil, testkit.Place(sell(10, 100_000)))
}

// fill has ana take a lot of e's order, and returns the verdict on that order.
func (c walletChain) fill(e *envelope.Envelope) refusal.Code {
	order := buy(1, 100_000)
	order.Expiry = c.height
	maker, taker := c.draft.Trade(new(e.Excerpt(0)), c.order("ana", order), 1)
	c.want("ana's order", taker, refusal.None)
	return maker
}

// relabel is what a lying validator can do to a request.
func (c walletChain) relabel(e *envelope.Envelope, account string) *envelope.Envelope {
	raw := bytes.Clone(e.Raw)
	copy(raw[1+len(e.Signer):], new(wallet(account))[:])
	slot := envelope.FirstSlot
	if wallet(account) == e.Signer {
		slot = envelope.NoSlot
	}
	return must(must(envelope.Decode(raw)).InSlot(slot))
}

func (c walletChain) want(what string, got, want refusal.Code) {
	c.t.Helper()
	if got != want {
		c.t.Errorf("%s gets %q, want %q", what, got, want)
	}
}

func (c walletChain) tradesOnlyFor(e *envelope.Envelope, account string, others ...string) {
	c.t.Helper()
	c.want("the order as "+account+"'s", c.fill(c.relabel(e, account)), refusal.None)
	for _, other := range others {
		c.want("the order as "+other+"'s", c.fill(c.relabel(e, other)), refusal.KeyNotAllowed)
	}
	if c.next(0); first(c.state.AccountOf(e.Signer)) != wallet(account) {
		c.t.Errorf("%v does not trade for %s", e.Signer, account)
	}
}

func first[A, B any](a A, _ B) A { return a }

func TestNobodyCanCaptureAKeysOrders(t *testing.T) {
	c := newWalletChain(t)
	c.want("approving an account", c.approve("mal", wallet("eve"), ""), refusal.KeyNotAllowed)
	c.want("a native grant", c.draft.Act(c.sign("ana", testkit.Address("ana"), envelope.Action{
		Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet("eve"), Until: c.draft.Time() + 60*unit.Second},
	})), refusal.None)
	raw := bytes.Clone(c.quote("eve", "eve").Raw)
	copy(raw[21:], new(testkit.Address("ana"))[:])
	if granted := must(envelope.Decode(raw)); c.draft.Trader(granted.Account).Heeds(&granted.Seal) {
		t.Error("a grant captures orders that do not name the account")
	}
	c.tradesOnlyFor(c.quote("eve", "eve"), "eve", "mal")

	c.want("the first approval", c.approve("eve", wallet("bot"), ""), refusal.None)
	c.want("a second", c.approve("mal", wallet("bot"), ""), refusal.KeyNotAllowed)
	c.use("bot")
	c.want("a stranger's gift", c.pay("mal", "bot", 1000), refusal.KeyNotAllowed)
	c.want("its holder's", c.pay("eve", "bot", 1000), refusal.None)
	c.want("a renewal", c.approve("eve", wallet("bot"), ""), refusal.None)
	c.tradesOnlyFor(c.quote("bot", "eve"), "eve", "mal", "bot")
}

func TestAWalletThatMovesLeavesItsOrdersBehind(t *testing.T) {
	c := newWalletChain(t)
	c.approve("eve", wallet("bot"), "quoter")
	c.approve("eve", wallet("other"), "hedger")
	old := c.quote("bot", "eve")
	c.want("a new wallet of that name", c.approve("eve", wallet("heir"), "quoter"), refusal.None)
	c.want("the old wallet's order", c.fill(old), refusal.KeyNotAllowed)
	c.want("the other wallet's", c.fill(must(c.quote("other", "eve").InSlot(2))), refusal.None)

	c.next(c.g.Rules.NonceBehind + c.g.Rules.NonceAhead)
	c.want("an approval while old orders can be replayed", c.approve("mal", wallet("bot"), ""), refusal.KeyNotAllowed)
	c.next(0)
	c.want("a later one", c.approve("mal", wallet("bot"), ""), refusal.None)
	c.want("the old order as mal's", c.fill(c.relabel(old, "mal")), refusal.KeyNotAllowed)
	c.tradesOnlyFor(c.quote("bot", "mal"), "mal", "eve")
}

func TestAWalletCanBeRevokedAndApprovedAgain(t *testing.T) {
	c := newWalletChain(t)
	c.approve("eve", wallet("bot"), "")
	old := c.quote("bot", "eve")
	c.want("the zero address", c.approve("eve", unit.Address{}, ""), refusal.None)
	c.next(0)
	c.want("an order since", c.fill(c.quote("bot", "eve")), refusal.KeyNotAllowed)
	c.approve("eve", wallet("bot"), "")
	c.next(60 * unit.Second)
	c.want("an order from before", c.fill(old), refusal.KeyNotAllowed)
	c.tradesOnlyFor(c.quote("bot", "eve"), "eve")
}

func TestAWalletOnlyTradesAndOnlyUntilItExpires(t *testing.T) {
	c := newWalletChain(t)
	c.act("eve", envelope.GrantKey, envelope.AccountAction{Address: wallet("bot"), Until: c.draft.Time() + unit.Second})
	c.want("its payment", c.pay("bot", "mal", 10), refusal.UnknownAccount)
	leverage := envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 2}}
	x := new(c.request("bot", "eve", nil, leverage).Excerpt(0))
	c.want("its leverage", c.draft.Act(x), refusal.None)
	c.want("a replay", c.draft.Act(x), refusal.Replayed)
	lapsed := func(m *eip712.Message) { m.ExpiresAfter = m.Nonce - 1000 }
	c.want("a request that has lapsed", c.draft.Act(new(c.request("bot", "eve", lapsed, leverage).Excerpt(0))), refusal.Expired)
	c.next(unit.Second)
	c.want("its order", c.fill(c.quote("bot", "eve")), refusal.KeyNotAllowed)
}

func TestAKeyCanLeaveAStrangerWhoApprovedItFirst(t *testing.T) {
	c := newWalletChain(t)
	c.approve("mal", wallet("new"), "")
	c.use("new") // before it had an account, so that a payment does not free it
	c.pay("mal", "new", 10)
	c.next(0)
	c.want("its order at the gate", refusal.CodeOf(c.state.Admit(c.quote("new", "mal"), c.height, c.state.Time())), refusal.KeyNotAllowed)
	c.want("approving itself", c.approve("new", wallet("new"), ""), refusal.None)
	c.next(60 * unit.Second)
	c.tradesOnlyFor(c.quote("new", "new"), "new", "mal")
}

func TestAStrangerCannotTakeBackAKeyThatLeft(t *testing.T) {
	c := newWalletChain(t)
	c.approve("mal", wallet("new"), "")
	c.use("new") // before it had an account, so that a payment does not free it
	c.pay("mal", "new", 1000)
	c.want("approving itself", c.approve("new", wallet("new"), ""), refusal.None)
	c.want("the stranger's approval in that block", c.approve("mal", wallet("new"), ""), refusal.KeyNotAllowed)
	c.next(0)
	c.want("one while the binding lasts", c.approve("mal", wallet("new"), ""), refusal.KeyNotAllowed)
	c.next(60 * unit.Second)
	c.tradesOnlyFor(c.quote("new", "new"), "new", "mal")
}

func TestAClosedAccountLeavesNoBinding(t *testing.T) {
	c := newWalletChain(t)
	for i := range ledger.MaxKeys {
		c.want("a wallet", c.approve("eve", numbered(i+1), string(rune('a'+i))), refusal.None)
	}
	c.want("one too many", c.approve("eve", wallet("bot"), ""), refusal.TooManyKeys)
	c.pay("eve", "mal", 100_000)
	c.next(60 * unit.Second)
	c.next(0)
	for key := range c.disk {
		if bytes.Contains([]byte(key), new(numbered(1))[:]) {
			t.Errorf("the ledger keeps %x", key)
		}
	}
}

func TestADeadlineEndsAnOrderAndThenItsRecord(t *testing.T) {
	c := newWalletChain(t)
	e := c.quote("eve", "eve")
	expiry := e.Actions[0].Order.Expiry
	c.next(unit.Time(expiry) - c.draft.Time())
	c.want("the order at its deadline", c.fill(e), refusal.None)
	if c.next(0); c.state.Filled(e.Account, e.Nonce) != 1 {
		t.Error("the fill is forgotten too soon")
	}
	c.want("the order after it", c.fill(e), refusal.Expired)
	if c.next(0); c.state.Filled(e.Account, e.Nonce) != 0 {
		t.Error("the fill is never forgotten")
	}
}

func TestABlockCarriesARequestOnceAndVotersCheckIt(t *testing.T) {
	c := newWalletChain(t)
	e := c.request("eve", "eve", nil, slices.Repeat([]envelope.Action{testkit.Place(sell(1, 100_000))}, eip712.MaxOrders)...)
	taker := c.order("ana", buy(eip712.MaxOrders, 100_000))
	for i := range e.Actions {
		c.draft.Trade(new(must(envelope.Decode(e.Raw)).Excerpt(i)), taker, 1)
	}
	r := c.seal()
	if len(r.Fills) != len(e.Actions) || bytes.Count(r.Body.Append(nil), e.Raw) != 1 || len(r.Body.Signed()) != 2 {
		t.Errorf("%d fills take %d bytes and %d signatures", len(r.Fills), len(r.Body.Append(nil)), len(r.Body.Signed()))
	}
	c.commit(r)

	// A forgery that follows a true request with the same signature and IDs must not hide behind it.
	c.open(0, nil)
	e = c.request("eve", "eve", nil, testkit.Place(sell(1, 100_000)), testkit.Place(sell(100, 100_000)))
	front, _ := bytes.CutSuffix(e.Raw, wire.AppendUint(nil, uint64(c.g.Markets[0].Lot)))
	forged := must(envelope.Decode(wire.AppendUint(bytes.Clone(front), uint64(c.g.Markets[0].Lot/2)))) // doubles its sizes
	taker = c.order("ana", buy(2, 100_000))
	c.draft.Trade(new(e.Excerpt(0)), taker, 1)
	c.draft.Trade(new(forged.Excerpt(1)), taker, 1)
	if r = c.seal(); len(r.Fills) != 2 {
		t.Fatal("the forgery did not fill")
	}
	c.want("the block", refusal.CodeOf(second(c.vote(r.Header, r.Body))), refusal.BadSignature)
}

func second[A, B any](_ A, b B) B { return b }

func TestTradesLeaveRoomForRequestsAndRollbackGivesItBack(t *testing.T) {
	for _, orders := range []int{1, eip712.MaxOrders} {
		c := newWalletChain(t)
		order := sell(1, 100_000)
		order.ClientID = unit.ClientID{1}
		m := c.quote("eve", "eve").Request.Message
		m.Items = slices.Repeat(c.request("eve", "eve", nil, testkit.Place(order)).Request.Items, orders)
		eve, taker, mark := wallet("eve"), c.order("ana", buy(block.MaxRequests, 100_000)), c.draft.Mark()
		var e *envelope.Envelope
		var code refusal.Code
		var count int
		for ; code == refusal.None; count++ {
			m.Nonce--
			e = must(envelope.Wrap(c.g, &m, signature.Recoverable{}, eve, eve))
			_, code = c.draft.Trade(new(e.Excerpt(0)), taker, 1)
		}
		// A request's size varies by a byte, with its first ID.
		if most := min(block.MaxRequests, block.MaxRequestBytes/len(e.Raw)) * 3 / 4; code != refusal.BlockFull || count < most || count > most+3 {
			t.Errorf("request %d of %d bytes gets %q", count, len(e.Raw), code)
		}
		c.draft.Rollback(mark)
		c.want("a request after the rollback", c.fill(e), refusal.None)
	}
}

// A request does not name its account, and a voter accepts a maker of any age. So once a wallet's binding has been
// forgotten, lying witnesses can present all that it signed for its holder as orders of its own account.
func TestAnOrderOfAFreedWalletDoesNotFillAgainForItsOwnAccount(t *testing.T) {
	for name, wait := range map[string]unit.Time{"at once": 0, "a minute later": 60 * unit.Second} {
		t.Run(name, func(t *testing.T) {
			c := newWalletChain(t)
			c.want("the approval", c.approve("eve", wallet("bot"), "quoter"), refusal.None)
			c.use("bot")
			c.want("a payment to the wallet's address", c.pay("eve", "bot", 5000), refusal.None)
			c.next(0)

			const size = 10
			var filled unit.Lots
			fillInABlock := func(e *envelope.Envelope) {
				order := buy(size, 100_000)
				order.Expiry = c.height
				c.draft.Trade(new(e.Excerpt(0)), c.order("ana", order), size)
				for _, f := range c.next(0).Fills { // A voter has accepted the block.
					filled += f.Size
				}
			}
			quote := c.request("bot", "eve", nil, testkit.Place(sell(size, 100_000)))
			fillInABlock(quote)
			c.want("the removal", c.approve("eve", unit.Address{}, "quoter"), refusal.None)
			c.next(wait)
			fillInABlock(c.relabel(quote, "bot"))
			if filled != size {
				t.Errorf("voters let one signed order of %d lots fill %d: once for the wallet's holder, and again for the wallet's own account", size, filled)
			}
		})
	}
}

// Lying witnesses fill a wallet's order without saying that the wallet has been used, so that a payment would free it.
func TestAWalletThatHasHadAFillIsNotFreedByAPayment(t *testing.T) {
	c := newWalletChain(t)
	c.approve("eve", wallet("bot"), "")
	quote := c.quote("bot", "eve")
	c.want("its order", c.fill(quote), refusal.None)
	c.next(0)
	c.want("a stranger's payment", c.pay("mal", "bot", 5000), refusal.KeyNotAllowed)
}

func TestAKeyThatFreesItselfDoesNotBringItsOrdersToItsNewAccount(t *testing.T) {
	c := newWalletChain(t)
	c.approve("mal", wallet("new"), "")
	c.use("new")
	old := c.quote("new", "mal")
	c.want("approving itself, with no account", c.approve("new", wallet("new"), ""), refusal.None)
	c.want("doing so again", c.approve("new", wallet("new"), ""), refusal.UnknownAccount)
	c.want("the stranger's next approval", c.approve("mal", wallet("new"), ""), refusal.KeyNotAllowed)
	c.want("a payment", c.pay("eve", "new", 5000), refusal.None)
	c.want("the old order as its own", c.fill(c.relabel(old, "new")), refusal.KeyNotAllowed)
	c.next(2 * c.g.Rules.NonceAhead)
	c.tradesOnlyFor(c.quote("new", "new"), "new", "mal")
}

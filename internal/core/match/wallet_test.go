package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A walletVenue has the Ethereum accounts eve and mal, with $1,000,000 each.
type walletVenue struct{ *venue }

func wallet(name string) unit.Address { return testkit.Wallet(name).Address() }

func newWalletVenue(t *testing.T) walletVenue {
	g := testkit.Genesis(4, 1)
	for _, name := range []string{"eve", "mal"} {
		g.Accounts = append(g.Accounts, genesis.Account{Address: wallet(name), Collateral: 1_000_000 * unit.USD})
	}
	return walletVenue{newVenue(t, g)}
}

// request signs under the block's time, so two in one block share a nonce.
// It acts for the account that the ledger binds the signer to.
func (v walletVenue) request(signer string, actions ...envelope.Action) *envelope.Envelope {
	account, _ := v.state.AccountOf(wallet(signer))
	return testkit.Request(v.g, testkit.Wallet(signer), account, unit.ID(v.time), nil, actions...)
}

func (v walletVenue) want(what string, e *envelope.Envelope, want string) {
	v.t.Helper()
	if got := v.outcome(v.commit(e), e); got != want {
		v.t.Errorf("%s is %q, want %q", what, got, want)
	}
}

var (
	noop = envelope.Action{Kind: envelope.Noop}
	bid  = testkit.Place(envelope.Order{Price: 99_000, Size: 10})
)

func approve(name string) envelope.Action {
	return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet(name)}}
}

func pay(name string) envelope.Action {
	return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{
		Address: wallet(name), Amount: 100 * unit.USD,
	}}
}

func TestANoopVoidsWhatItsSignerSignedWithItsNonce(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", approve("bot")))
	resting := v.request("eve", bid)
	v.commit(resting)

	modification := bid
	modification.Order.Replaces = resting.Nonce
	order, modify, payment := v.request("eve", bid), v.request("eve", modification), v.request("eve", pay("mal"))
	anotherSigners := v.request("bot", bid)
	v.want("the noop", v.request("eve", noop), "done")
	v.want("an order", order, "dropped replayed")
	v.want("a modification", modify, "dropped replayed")
	v.want("a payment", payment, "refused replayed")
	v.want("another signer's order", anotherSigners, "resting")
	if open := v.matcher.OpenOrders(wallet("eve")); len(open) != 2 || open[0].ID != resting.Nonce {
		t.Errorf("the order that was to be modified must stay, but the open orders are %+v", open)
	}
}

func TestANoopBeatsAnOrderOfItsBlockAndLosesToAnEarlierOne(t *testing.T) {
	v := newWalletVenue(t)
	order := v.request("eve", bid)
	if got := v.outcome(v.commit(order, v.request("eve", noop)), order); got != "dropped replayed" {
		t.Errorf("an order in the noop's block is %q", got)
	}
	order, late := v.request("eve", bid), v.request("eve", noop)
	v.want("the order", order, "resting")
	v.want("a noop that comes after it", late, "refused replayed")
}

func TestAStrangerCannotCaptureAnAddressByApprovingItFirst(t *testing.T) {
	v := newWalletVenue(t)
	v.want("the stranger's approval", v.request("mal", approve("newcomer")), "done")
	v.want("a payment", v.request("eve", pay("newcomer")), "refused key_not_allowed")
	freeing := v.requestAt(v.time, "newcomer", "newcomer", approve("newcomer"))
	v.want("the newcomer's freeing its key", freeing, "done")
	v.want("the payment again", v.request("eve", pay("newcomer")), "done")
	v.time += v.g.Rules.NonceAhead
	v.want("a second approval", v.request("mal", approve("newcomer")), "refused key_not_allowed")

	captured := testkit.Request(v.g, testkit.Wallet("newcomer"), wallet("mal"), unit.ID(v.time), nil, bid)
	v.commitPastTheGate(captured, v.request("newcomer", bid))
	own, strangers := v.matcher.OpenOrders(wallet("newcomer")), v.matcher.OpenOrders(wallet("mal"))
	if len(own) != 1 || len(strangers) != 0 {
		t.Errorf("the newcomer has %d orders, and the stranger %d", len(own), len(strangers))
	}
}

func TestAPaymentDoesNotEndTheOrdersOfAWalletInUse(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", approve("bot")))
	v.want("the wallet's first order", v.request("bot", bid), "resting")
	v.want("a stranger's payment", v.request("mal", pay("bot")), "refused key_not_allowed")
	v.want("its next order", v.request("bot", bid), "resting")
	v.want("its holder's payment", v.request("eve", pay("bot")), "done")
	v.commit()
	if open := v.matcher.OpenOrders(wallet("eve")); len(open) != 2 {
		t.Errorf("the account has %d of the wallet's two orders", len(open))
	}
}

func TestAPaymentDoesNotEndTheOrdersOfAnApprovedNativeKey(t *testing.T) {
	v := newWalletVenue(t)
	key := testkit.Address("browser")
	approval, payment := approve("browser"), pay("browser")
	approval.Account.Address = key
	payment.Account.Address = key
	v.commit(v.request("eve", approval))

	nativeBid := bid
	nativeBid.Order.Expiry = 1000
	nonce := unit.ID(v.time - 2*unit.Second) // the key's clock is behind that of its approval
	order, err := envelope.Sign(v.g.ChainID, testkit.Key("browser"), wallet("eve"), nonce, nativeBid)
	if err != nil {
		t.Fatal(err)
	}
	v.want("the key's first order", order, "resting")
	v.want("a stranger's payment", v.request("mal", payment), "refused key_not_allowed")
	v.want("its holder's payment", v.request("eve", payment), "done")
	v.commit()
	if open := v.matcher.OpenOrders(wallet("eve")); len(open) != 1 {
		t.Errorf("the key has %d open orders, and not its one", len(open))
	}
}

// The attacker's stops are armed first, and use up the
// room for triggers by really trading. Its makers' requests are as large as they can be.
func TestStopsThatTradeCannotStarveARicherAccountsStop(t *testing.T) {
	const mules = 200
	g := testkit.Genesis(4, 2)
	g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	long := func(lots unit.Lots) []genesis.Position { return []genesis.Position{{Market: 1, Size: lots}} }
	g.Accounts = []genesis.Account{
		{Address: wallet("victim"), Collateral: 60_000 * unit.USD, Positions: long(100_000)},
		{Address: testkit.Address("maker"), Collateral: 10_000_000 * unit.USD, Positions: long(-100_000)},
		{Address: wallet("mal"), Collateral: 1_000_000 * unit.USD},
	}
	for i := range mules {
		addAccount(g, fmt.Sprint("mule ", i), 1000, 0)
	}
	v := walletVenue{newVenue(t, g)}
	v.time += 10 * unit.Second

	var setup []*envelope.Envelope
	dust := envelope.Order{Side: unit.Buy, Price: 100_000, Size: 1, ClientID: unit.ClientID{1}}
	far := envelope.Order{Side: unit.Buy, Price: 50_000, Size: 2, ClientID: unit.ClientID{1}}
	batch := append(slices.Repeat([]envelope.Action{testkit.Place(far)}, 63), testkit.Place(dust))
	for i := range 2000 {
		nonce := unit.ID(v.time - unit.Time(i)*unit.Millisecond)
		setup = append(setup, testkit.Request(g, testkit.Wallet("mal"), wallet("mal"), nonce, nil, batch...))
	}
	for i := range mules {
		stop := envelope.Order{
			Side: unit.Sell, Price: 100_000, Size: 10, Expiry: 1000, Trigger: envelope.Stop, TriggerPrice: 99_999,
		}
		setup = append(setup, v.sign(fmt.Sprint("mule ", i), testkit.Place(stop)))
	}
	v.commit(setup...)

	// The victim's stop comes last in line: it is in a later market, and behind these.
	var ahead []*envelope.Envelope
	for i := range mules {
		stop := envelope.Order{
			Market: 1, Side: unit.Sell, Price: 200_000, Size: 1, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 200_000,
		}
		ahead = append(ahead, v.sign(fmt.Sprint("mule ", i), testkit.Place(stop)))
	}
	stop := v.request("victim", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000,
		Trigger: envelope.Stop, TriggerPrice: 100_000,
	}))
	bid := v.sign("maker", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Buy, Price: 99_900, Size: 100_000, Expiry: 1000,
	}))
	v.index = 99_990
	r := v.commit(append(ahead, bid, stop)...)
	if got := v.outcome(r, stop); got != "filled" {
		t.Errorf("the victim's stop is %q", got)
	}
	if len(r.Fills) >= 2000 {
		t.Errorf("all %d of the attacker's trades fitted, so the block was not full", len(r.Fills)-1)
	}
}

// commitUnsigned is commit with no gate and no voter, for floods whose signatures would take too long.
func (v walletVenue) commitUnsigned(envelopes ...*envelope.Envelope) *match.Result {
	r := v.matcher.Run(v.state, match.Input{
		Height: v.height, Time: v.time, Cut: v.state.Cut(),
		Reports: testkit.Reports(v.g, v.time, v.index), Envelopes: envelopes,
	})
	v.matcher.Commit()
	v.state = r.State
	v.height++
	v.time += v.g.Rules.BlockInterval
	return r
}

// unsigned makes a request with no signature. Those of one account and block need different serial numbers.
func (v walletVenue) unsigned(signer, account unit.Address, serial int, action envelope.Action) *envelope.Envelope {
	m, err := hyperliquid.MessageOf(v.g, unit.ID(v.time+unit.Time(serial)*unit.Millisecond), action)
	if err != nil {
		v.t.Fatal(err)
	}
	e, err := envelope.Wrap(v.g, m, signature.Recoverable{}, signer, account)
	if err == nil {
		e, err = e.InSlot(v.state.SlotOf(signer, account))
	}
	if err != nil {
		v.t.Fatal(err)
	}
	return e
}

// newCrowdOfWallets returns a venue where eve has approved bot, and as many other wallets' first requests as a block notes.
func newCrowdOfWallets(t *testing.T) (walletVenue, []*envelope.Envelope) {
	const mules = block.MaxWallets / ledger.MaxKeys
	mule := func(i int) unit.Address { return unit.Address{1, byte(i), byte(i >> 8)} }
	g := testkit.Genesis(4, 1)
	for _, address := range []unit.Address{wallet("eve"), wallet("mal")} {
		g.Accounts = append(g.Accounts, genesis.Account{Address: address, Collateral: 1_000 * unit.USD})
	}
	for i := range mules {
		g.Accounts = append(g.Accounts, genesis.Account{Address: mule(i), Collateral: 10 * unit.USD})
	}
	v := walletVenue{newVenue(t, g)}
	v.commit(v.request("eve", approve("bot")))
	for key := range uint16(ledger.MaxKeys) {
		var approvals []*envelope.Envelope
		for i := range mules {
			approval := &envelope.AccountAction{Address: mule(i).Subaccount(key), Name: fmt.Sprint(key)}
			grant := envelope.Action{Kind: envelope.GrantKey, Account: approval}
			approvals = append(approvals, v.unsigned(mule(i), mule(i), 0, grant))
		}
		v.commitUnsigned(approvals...)
	}
	var crowd []*envelope.Envelope
	for i := range mules {
		for key := range ledger.MaxKeys {
			crowd = append(crowd, v.unsigned(mule(i).Subaccount(uint16(key)), mule(i), key, noop))
		}
	}
	return v, crowd
}

// A block notes only so many wallets' first requests. The thief uses up that room in the block in which
// the victim's wallet places a stop, and then pays the wallet, which ends an approval that is not yet noted.
func TestACrowdOfNewWalletsCannotLetAPaymentEndAStop(t *testing.T) {
	v, crowd := newCrowdOfWallets(t)
	stop := v.request("bot", testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 10,
		Trigger: envelope.Stop, TriggerPrice: 95_000,
	}))
	r := v.commitUnsigned(append(crowd, stop)...)
	if len(r.Body.Wallets) != block.MaxWallets {
		t.Fatalf("the block notes only %d wallets", len(r.Body.Wallets))
	}
	if got := v.outcome(r, stop); got != "dropped block_full" {
		after := v.outcome(v.commit(v.request("mal", pay("bot"))), stop)
		t.Fatalf("the stop was %q, and after a stranger's payment %q", got, after)
	}
	v.want("the wallet's next order", v.request("bot", bid), "resting")
}

// Each bid of $1 comes from a request of its own, which the block must carry whole. So far fewer of them
// than a stop may meet use up the room for requests. doc.go gives this price of delaying a stop.
func TestSmallBidsFromLargeRequestsDelayAStopButDoNotEndIt(t *testing.T) {
	const bids = 1300
	g := testkit.Genesis(4, 1, "maker")
	g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	g.Accounts = append(g.Accounts, genesis.Account{Address: wallet("mal"), Collateral: 1_000_000 * unit.USD})
	addAccount(g, "victim", 60_000, 100_000)
	addAccount(g, "short", 60_000, -100_000)
	v := walletVenue{newVenue(t, g)}

	dust := envelope.Order{Side: unit.Buy, Price: 100_000, Size: 1}
	padding := envelope.Order{
		Price: 999_999_999, Size: 99_999_999_999, ClientID: unit.ClientID{1},
		Trigger: envelope.Stop, TriggerPrice: 999_999_999,
	}
	batch := append(slices.Repeat([]envelope.Action{testkit.Place(padding)}, 63), testkit.Place(dust))
	var setup []*envelope.Envelope
	for i := range bids {
		nonce := unit.ID(v.time + unit.Time(i)*unit.Millisecond)
		setup = append(setup, testkit.Request(g, testkit.Wallet("mal"), wallet("mal"), nonce, nil, batch...))
	}
	stop := v.sign("victim", testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 99_990,
	}))
	realBid := v.sign("maker", testkit.Place(envelope.Order{Price: 99_900, Size: 100_000, Expiry: 1000}))
	v.commitPastTheGate(append(setup, stop, realBid)...)

	v.index = 99_990
	r := v.commit()
	if got := v.outcome(r, stop); got != "armed" || len(r.Fills) < 1100 {
		t.Errorf("after %d fills, the stop is %q", len(r.Fills), got)
	}
	if got := v.outcome(v.commit(), stop); got != "filled" {
		t.Errorf("in the next block, the stop is %q", got)
	}
}

// A stranger approves the victim's address while it has no account. The victim's bot sends one request before the
// deposit is credited, which is only a cancel. From then on, whatever the victim signs for itself acts for the stranger.
//
// Either the deposit must not open an account whose key is somebody's wallet, or the key must then trade for that account.
func TestTheOrdersOfAFundedAccountDoNotGoToAStranger(t *testing.T) {
	for _, sentEarly := range []bool{false, true} {
		v := newWalletVenue(t)
		v.commit(v.request("mal", approve("victim")))
		if sentEarly {
			v.commit(v.request("victim", envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: unit.ClientID{1}}}))
		}
		v.commit(v.sign("courier", testkit.Deposit(1, wallet("victim"), 50_000*unit.USD)))
		if _, opened := v.state.View(wallet("victim")); !opened && sentEarly {
			continue
		}
		v.time += 3600 * unit.Second
		v.commit(v.request("eve", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 1_000})))

		purchase := v.request("victim", testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000}))
		r := v.commit(purchase) // the gate admits it
		own, _ := v.state.View(wallet("victim"))
		strangers, _ := v.state.View(wallet("mal"))
		if len(own.Positions) != 1 || len(strangers.Positions) != 0 {
			t.Errorf("a request before the deposit: %v. The victim's order is %q, but it has %d positions and the stranger has %d",
				sentEarly, v.outcome(r, purchase), len(own.Positions), len(strangers.Positions))
		}
	}
}

// The victim's deposit is refused, which tells it. It frees its key, and sends the same deposit again.
func TestAKeyWithNoAccountCanFreeItselfAndDeposit(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("mal", approve("victim")))
	v.commit(v.request("victim", bid))
	deposit := testkit.Deposit(1, wallet("victim"), 50_000*unit.USD)
	v.want("a deposit to a wallet that is in use", v.sign("courier", deposit), "refused key_not_allowed")
	v.want("its approval of itself", v.requestAt(v.time, "victim", "victim", approve("victim")), "done")
	v.want("the deposit", v.sign("courier", deposit), "done")
	v.time += v.g.Rules.NonceAhead
	v.want("its order", v.request("victim", bid), "resting")
	if own, strangers := v.matcher.OpenOrders(wallet("victim")), v.matcher.OpenOrders(wallet("mal")); len(own) != 1 || len(strangers) != 0 {
		t.Errorf("its account has %d orders, and the stranger's has %d", len(own), len(strangers))
	}
}

package match

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	randomMarkets  = 2
	randomAccounts = 16
)

// traffic draws blocks that are hard on the rules: a few accounts, rich and
// poor, in two markets whose prices jump; wrong clocks, colliding IDs, repeats,
// strangers and envelopes that come late.
type traffic struct {
	*rand.Rand
	genesis *genesis.Genesis
	height  unit.Height
	time    unit.Time
	prices  []unit.Ticks
	placed  [randomAccounts + walletAccounts][]unit.ID   // recently
	linked  [randomAccounts + walletAccounts][]OpenOrder // recently, in brackets

	stops, ahead [randomAccounts]unit.ID // see edge

	exitsRest bool                    // its exits are likely to fire at once, and then to rest
	sent      []*envelope.Envelope    // recently, or held back
	longAgo   []*envelope.Envelope    // see fromLongAgo
	counters  map[unit.Address]uint64 // nil unless some wallets count their nonces
	deposits  uint64
	wallets   bool // some of it is EIP-712 requests
	desks     bool // it has the actions of protocol 2
	edges     bool // it aims at the rules that protocol 3 corrects

	editable func() []*modelOrder // the open orders, if it has edits
	signed   bool                 // or else the signatures are only the right size, which is much faster
}

func newTraffic(seed uint64) *traffic {
	t := &traffic{Rand: rand.New(rand.NewPCG(seed, 0)), genesis: testkit.Genesis(1, randomMarkets), time: unit.TimeOf(testkit.Start)}
	g := t.genesis
	g.Rules.NonceBehind, g.Rules.NonceAhead, g.Rules.FundingInterval = 3*unit.Second, unit.Second, 120*unit.Second
	g.Rules.EquityPerOrder, g.Rules.ImpactValue, g.Insurance = 20*unit.USD, 500*unit.USD, 1000*unit.USD
	for i := range randomAccounts - 1 { // the last has to deposit
		g.Accounts = append(g.Accounts, genesis.Account{Address: addressOf(i), Collateral: unit.Micros(60<<(i%8)) * unit.USD})
	}
	for range randomMarkets {
		t.prices = append(t.prices, 100_000)
	}
	return t
}

func (t *traffic) oneIn(n int) bool { return t.IntN(n) == 0 }

// advance moves to the next block.
func (t *traffic) advance() {
	t.height++
	t.time += unit.Second / 2
	if t.oneIn(30) { // empty blocks
		t.height, t.time = t.height+unit.Height(t.IntN(12)), t.time+unit.Time(t.IntN(5))*unit.Second
	}
	for i, price := range t.prices {
		move := t.NormFloat64()*0.002 + math.Log(100_000/float64(price))/20
		if t.oneIn(25) {
			move += t.NormFloat64() * 0.05
		}
		t.prices[i] = unit.Ticks(float64(price) * math.Exp(move))
	}
}

// block draws one of the blocks that could come now.
func (t *traffic) block(cut block.Cut) Input {
	in := Input{Height: t.height, Time: t.time, Cut: cut, Reports: testkit.Reports(t.genesis, t.time, t.prices...)}
	if t.edges && t.height < unpricedBlocks {
		in.Reports = testkit.Reports(t.genesis, t.time, t.prices[0], 0)
	}
	for range t.IntN(160) {
		if t.oneIn(8) && len(t.sent) > 0 {
			in.Envelopes = append(in.Envelopes, t.sent[t.IntN(len(t.sent))])
			continue
		}
		if t.counters != nil && len(t.sent) > 0 && t.oneIn(10) {
			in.Envelopes = append(in.Envelopes, t.fromLongAgo())
			continue
		}
		e := t.envelope()
		if t.sent = append(t.sent[max(0, len(t.sent)-600):], e); !t.oneIn(12) {
			in.Envelopes = append(in.Envelopes, e)
		}
	}
	return in
}

// Key i owns account i, which may grant key apiKey+i.
const apiKey = randomAccounts

var randomKeys = func() (keys [2 * randomAccounts]ed25519.PrivateKey) {
	for i := range keys {
		keys[i] = testkit.Key(fmt.Sprint("random ", i))
	}
	return keys
}()

func addressOf(key int) unit.Address { return signature.KeyOf(randomKeys[key]).Address() }

func (t *traffic) envelope() *envelope.Envelope {
	if t.wallets && t.oneIn(3) {
		return t.request()
	}
	account := t.IntN(randomAccounts)
	key, nonce := account, unit.ID(t.time)-unit.ID(t.IntN(500_000))
	switch {
	case t.oneIn(20):
		nonce += unit.ID(t.IntN(6_000_000)) - 4_000_000
	case t.oneIn(20):
		nonce = t.target(account) - unit.ID(t.IntN(3))
	case t.oneIn(10):
		key += apiKey
	}
	actions := make([]envelope.Action, []int{1, 1, 1, 1, 2, 2, 3, 9}[t.IntN(8)])
	for i := range actions {
		actions[i] = t.action(account)
	}
	if t.desks {
		actions = t.withDeskActions(account, actions)
	}
	if t.edges && t.oneIn(6) {
		nonce, actions = t.edge(account, nonce)
	}
	if t.editable != nil && t.oneIn(4) {
		actions = t.edit(account, nonce)
	}
	for t.oneIn(8) {
		actions = append(actions, t.bracket(account)...)
	}
	for i := range actions {
		if actions[i].Kind == envelope.Place {
			ids := t.placed[account]
			t.placed[account] = append(ids[max(0, len(ids)-30):], nonce+unit.ID(i))
		}
	}
	e := unsigned(signature.KeyOf(randomKeys[key]), addressOf(account), nonce, actions...)
	if t.signed {
		e = testkit.SignFor(randomKeys[key], addressOf(account), nonce, actions...)
	}
	t.rememberLinked(account, e)
	return e
}

func (t *traffic) target(account int) unit.ID {
	if ids := t.placed[account]; len(ids) > 0 {
		return ids[t.IntN(len(ids))]
	}
	return unit.ID(t.time)
}

func (t *traffic) name() unit.ClientID { return unit.ClientID{byte(1 + t.IntN(5))} }

func (t *traffic) action(account int) envelope.Action {
	switch n := t.IntN(1000); {
	case n < 30:
		return testkit.Place(t.twap())
	case n < 730:
		return testkit.Place(t.order(account))
	case n < 970:
		return envelope.Action{Kind: envelope.Cancel, Target: t.target(account)}
	case n < 980:
		return envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: t.name()}}
	case n < 984:
		return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: unit.Market(t.IntN(randomMarkets + 1))}}
	case n < 986:
		return envelope.Action{Kind: envelope.CancelAll}
	case n < 992:
		deadlines := []unit.Time{0, -1, math.MaxInt64, t.time + unit.Time(t.IntN(9_000_000)) - unit.Second}
		return envelope.Action{Kind: envelope.CancelAfter, Deadline: deadlines[min(t.IntN(8), 3)]}
	}
	return t.accountAction(account)
}

func (t *traffic) accountAction(account int) envelope.Action {
	other := addressOf(t.IntN(randomAccounts))
	a := &envelope.AccountAction{Amount: unit.Micros(1+t.IntN(200)) * unit.USD}
	kind := []envelope.Kind{envelope.Deposit, envelope.Withdraw, envelope.Transfer, envelope.GrantKey, envelope.RevokeKey, envelope.SetLeverage}[t.IntN(6)]
	switch kind {
	case envelope.Deposit:
		t.deposits++
		return testkit.Deposit(t.deposits, other, a.Amount)
	case envelope.Transfer:
		a.Address = other
	case envelope.GrantKey, envelope.RevokeKey:
		a.Address, a.Until = addressOf(apiKey+account%randomAccounts), t.time+60*unit.Second
	case envelope.SetLeverage:
		a.Market, a.Leverage, a.Isolated = unit.Market(t.IntN(randomMarkets)), uint16(t.IntN(21)), t.oneIn(3)
	}
	return envelope.Action{Kind: kind, Account: a}
}

func (t *traffic) order(account int) envelope.Order {
	if t.oneIn(20) {
		if o, ok := t.reprice(account); ok {
			return o
		}
	}
	o := envelope.Order{
		Market: unit.Market(t.IntN(randomMarkets)), Side: unit.Side(t.IntN(2)), ReduceOnly: t.oneIn(10),
		TimeInForce: []envelope.TimeInForce{envelope.Limit, envelope.Limit, envelope.PostOnly, envelope.PostOnly, envelope.IOC, envelope.FOK}[t.IntN(6)],
		Size:        unit.Lots(1 + t.IntN(1<<t.IntN(8))), Expiry: t.height + unit.Height(t.IntN(20)) - 1,
	}
	index, reach := t.prices[o.Market], 1200
	if t.oneIn(20) {
		reach = 30_000
	}
	o.Price = (index + unit.Ticks(o.Side.Signed(unit.Lots(reach/5-t.IntN(reach))))) / 100 * 100 // few prices, so that queues form
	if t.oneIn(15) {
		o.Trigger, o.TriggerPrice = envelope.Trigger(1+t.IntN(2)), (index+unit.Ticks(t.IntN(2000)-1000))/100*100
	}
	if t.oneIn(10) {
		o.Replaces = t.target(account)
	}
	if t.oneIn(4) {
		o.ClientID = t.name()
	}
	if t.oneIn(100) {
		t.spoil(&o)
	}
	return o
}

func (t *traffic) spoil(o *envelope.Order) {
	extreme := []int64{0, math.MaxInt64}[t.IntN(2)]
	switch t.IntN(5) {
	case 0:
		o.Market = math.MaxUint16
	case 1:
		o.Price = unit.Ticks(extreme)
	case 2:
		o.Size = unit.Lots(extreme)
	case 3:
		o.Expiry = 2 * unit.Height(extreme)
	case 4:
		o.Trigger, o.TriggerPrice = envelope.Stop, unit.Ticks(extreme)
	}
}

package variety

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// orderLife outlasts a round, at whose end the script cancels what is left.
	orderLife = workload.VarietyRound + 5*time.Second
	// lastMoment is when it does so, in seconds of the round. Scripts send nothing later.
	lastMoment = 19.9
	// slippage is how far through the index a market order is priced, in percent.
	slippage = 1.0
	// farEnough is the same for one with a trigger. It is past any move of the index, and within the band.
	farEnough = 8.0
)

// A round gathers one account's steps for one workload.VarietyRound. A script moves its clock with at,
// and then sends.
type round struct {
	w       *workload.Workload
	account *workload.Account
	number  int
	random  *rand.Rand

	now       time.Duration // from time 0
	steps     []*Step
	leftovers []*item // the orders that may still be open at the end
}

// at sets the clock to so many seconds into the round.
func (r *round) at(seconds float64) *round {
	r.now = time.Duration(r.number)*workload.VarietyRound + time.Duration(seconds*float64(time.Second))
	return r
}

// send has the account's own key sign the items.
func (r *round) send(items ...*item) { r.sendBy(0, items...) }

func (r *round) sendBy(key int, items ...*item) {
	r.steps = append(r.steps, &Step{At: r.now, Account: r.account.Number, Key: key, items: items})
	for _, it := range items {
		o := &it.action.Order
		if it.action.Kind == envelope.Place && (o.TimeInForce.Rests() || o.Trigger != envelope.NoTrigger) {
			r.leftovers = append(r.leftovers, it)
		}
	}
}

// cancelLeftovers is needed because a wallet cannot sign an expiry.
func (r *round) cancelLeftovers() {
	if len(r.leftovers) == 0 {
		return
	}
	var cancels []*item
	for _, order := range r.leftovers {
		cancels = append(cancels, cancel(order))
	}
	r.at(lastMoment).send(cancels...)
}

func (r *round) wild() unit.Market  { return unit.Market(r.w.WildMarket() - 1) }
func (r *round) quiet() unit.Market { return unit.Market(r.w.QuietMarket() - 1) }

// busiest is the flow's busiest market.
const busiest unit.Market = 0

// eitherMarket draws the wild market or the busiest.
func (r *round) eitherMarket() unit.Market {
	if r.chance(0.5) {
		return r.wild()
	}
	return busiest
}

func (r *round) chance(p float64) bool { return r.random.Float64() < p }

func (r *round) between(low, high float64) float64 { return low + (high-low)*r.random.Float64() }

func (r *round) anySide() unit.Side { return unit.Side(r.random.IntN(2)) }

func (r *round) anySize() unit.Lots { return unit.Lots(20 + r.random.IntN(80)) }

// price is a market's index now, moved by a percentage.
func (r *round) price(m unit.Market, percent float64) unit.Ticks {
	var index workload.Micros
	switch m {
	case r.wild():
		index = workload.WildPrice(r.now)
	case r.quiet():
		index = workload.StartPrice
	default:
		index = r.w.Index.At(r.now)[m]
	}
	ticks := float64(index) / float64(r.w.Markets.Tick)
	return max(1, unit.Ticks(math.Round(ticks*(1+percent/100))))
}

// through is a price that is a percentage through the index for an order on that side. A negative
// percentage is on the passive side.
func (r *round) through(m unit.Market, side unit.Side, percent float64) unit.Ticks {
	return r.price(m, float64(side.Signed(1))*percent)
}

// limit is an order that rests, a percentage through the index.
func (r *round) limit(m unit.Market, side unit.Side, size unit.Lots, percent float64) envelope.Order {
	return envelope.Order{Market: m, Side: side, Size: size, Price: r.through(m, side, percent)}
}

// market is an order that should fill at once.
func (r *round) market(m unit.Market, side unit.Side, size unit.Lots) envelope.Order {
	o := r.limit(m, side, size, slippage)
	o.TimeInForce = envelope.IOC
	return o
}

// closing is a market order that closes any position which an order on that side can reduce.
func (r *round) closing(m unit.Market, side unit.Side) envelope.Order {
	const plenty = 10_000
	o := r.market(m, side, plenty)
	o.ReduceOnly = true
	return o
}

func place(o envelope.Order) *item {
	return &item{action: envelope.Action{Kind: envelope.Place, Order: o}, life: orderLife}
}

func bracket(entry envelope.Order, exits ...envelope.Order) []*item {
	return placeAll(envelope.Bracket(entry, exits...))
}

func positionExits(exits ...envelope.Order) []*item {
	return placeAll(envelope.PositionExits(exits...))
}

func placeAll(actions []envelope.Action) (items []*item) {
	for _, a := range actions {
		items = append(items, place(a.Order))
	}
	return items
}

func replace(old *item, o envelope.Order) *item {
	it := place(o)
	it.target = old
	return it
}

func cancel(order *item) *item {
	return &item{action: envelope.Action{Kind: envelope.Cancel}, target: order}
}

func accountAction(kind envelope.Kind, a envelope.AccountAction) *item {
	return &item{action: envelope.Action{Kind: kind, Account: &a}}
}

func setLeverage(m unit.Market, leverage uint16, isolated bool) *item {
	return accountAction(envelope.SetLeverage,
		envelope.AccountAction{Market: m, Leverage: leverage, Isolated: isolated})
}

func moveMargin(m unit.Market, amount unit.Micros) *item {
	return accountAction(envelope.MoveMargin, envelope.AccountAction{Market: m, Amount: amount})
}

func deposit(amount unit.Micros) *item {
	return accountAction(envelope.Deposit, envelope.AccountAction{Amount: amount})
}

func withdraw(amount unit.Micros) *item {
	return accountAction(envelope.Withdraw, envelope.AccountAction{Amount: amount, Destination: "lab"})
}

// walletName is that of every API wallet, so approving one replaces the last.
const walletName = "bot"

// grant lets the account's key of that number trade for a while.
func (r *round) grant(key int, life time.Duration) *item {
	a := envelope.AccountAction{Address: keyring.DelegateAddress(r.w.Seed, r.account.Number, key, r.account.Wallet)}
	if r.account.Wallet {
		a.Name = walletName
	}
	it := accountAction(envelope.GrantKey, a)
	it.life = life
	return it
}

func (r *round) revoke(key int) *item {
	if r.account.Wallet { // approving the zero address removes the wallet of that name
		return accountAction(envelope.GrantKey, envelope.AccountAction{Name: walletName})
	}
	address := keyring.DelegateAddress(r.w.Seed, r.account.Number, key, false)
	return accountAction(envelope.RevokeKey, envelope.AccountAction{Address: address})
}

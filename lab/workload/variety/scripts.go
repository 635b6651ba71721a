package variety

import (
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The scripts count on the wild market's index, which in each round is:
//
//	seconds    0-4    4-8     8-12    12-16   16-20
//	index     1000   1015      985      955    1025
//
// A move takes about a second to reach the chain, so they trade in the middle of a plateau.
var scripts = map[workload.Specialty]func(*round){
	workload.MakesMarkets:    makeMarkets,
	workload.SpendsAllowance: spendAllowance,
	workload.IsolatesMargin:  isolateMargin,
	workload.SetsTriggers:    setTriggers,
	workload.AttachesExits:   attachExits,
	workload.Replaces:        replaceQuotes,
	workload.Delegates:       delegate,
	workload.BecomesDust:     becomeDust,
	workload.Saves:           save,
	workload.Gambles:         gamble,
	workload.Slices:          runTWAPs,
	workload.RunsDesk:        runDesk,
	workload.LeadsVault:      leadVault,
	workload.Invests:         func(*round) {}, // Its leader's script has its steps.
}

// quietDiscount is how far below the index the quiet market's bid is, in percent. Its ask is at the index.
const quietDiscount = 9.5

// makeMarkets quotes the variety's two markets. In the wild one it follows the index a little late,
// and its new quotes sweep away whatever others left behind at the old price.
func makeMarkets(r *round) {
	const lag, halfSpread = 0.8, 0.1
	size := unit.Lots(5000 * r.w.Variety.Teams)
	r.at(0.1).send(
		place(r.limit(r.quiet(), unit.Buy, size, -quietDiscount)),
		place(r.limit(r.quiet(), unit.Sell, size, 0)))

	var cancels []*item
	for plateau := time.Duration(0); plateau < workload.VarietyRound; plateau += workload.WildPlateau {
		r.at(plateau.Seconds() + lag)
		bid := place(r.limit(r.wild(), unit.Buy, size, -halfSpread))
		ask := place(r.limit(r.wild(), unit.Sell, size, -halfSpread))
		r.send(append(cancels, bid, ask)...)
		cancels = []*item{cancel(bid), cancel(ask)}
	}
}

// spendAllowance sends free actions. In every fifth round it sends more than its own allowance and
// the shared one hold, and in the others more than they gain.
func spendAllowance(r *round) {
	perRequest, interval := 32, 1.0
	if r.number%5 == 0 {
		perRequest, interval = envelope.MaxActions, 0.2
	}
	for second := 0.0; second < lastMoment; second += interval {
		actions := make([]*item, perRequest)
		for i := range actions {
			actions[i] = setLeverage(r.quiet(), uint16(1+i%10), false)
		}
		r.at(second).send(actions...)
	}
}

// isolateMargin holds isolated positions at the highest leverage, beside a cross one. In each round
// one falls due and another is bankrupted, and neither may touch the cross pool.
func isolateMargin(r *round) {
	const wildLeverage = 20
	r.at(0.3).send(setLeverage(r.wild(), wildLeverage, true))
	r.at(0.5).send(setLeverage(busiest, uint16(min(1/r.w.Markets.InitialMargin, wildLeverage)), true))
	if r.w.Markets.Count > 1 {
		r.at(1).send(setLeverage(busiest+1, uint16(1+r.random.IntN(3)), false))
		r.at(1.5).send(place(r.market(busiest+1, r.anySide(), r.anySize())))
	}

	// In the busiest market it adds to its position, reduces it or turns it round, by chance.
	for second := 2.0; second < 18; second += 4 {
		r.at(second).send(place(r.market(busiest, r.anySide(), r.anySize())))
		r.at(second + 2).send(moveMargin(busiest, unit.Micros(r.between(-10, 10)*float64(unit.USD))))
	}

	r.at(2.2).send(place(r.market(r.wild(), unit.Buy, 200)))
	r.at(3.2).send(moveMargin(r.wild(), 50*unit.USD))
	r.at(6.2).send(moveMargin(r.wild(), -45*unit.USD))
	r.at(6.5).send(setLeverage(r.wild(), wildLeverage, false)) // refused while there is a position
	r.at(14.1).send(place(r.closing(r.wild(), unit.Sell)))
	r.at(14.5).send(place(r.market(r.wild(), unit.Sell, 200)))
	r.at(18.5).send(place(r.closing(r.wild(), unit.Buy)))
}

// setTriggers arms stops and take-profits on both sides of the index, and cancels some of them.
func setTriggers(r *round) {
	for second := 0.5; second < 17; second++ {
		r.at(second)
		m := r.eitherMarket()
		reach := 3.0 // percent: the wild market gets there in each round, and another only in a price jump
		if m == busiest && r.chance(0.7) {
			reach = 0.02
		}
		o := r.anyTrigger(m, r.anySide(), r.between(-reach, reach))
		o.ReduceOnly = r.chance(0.2)
		armed := place(o)
		r.send(armed)
		if r.chance(0.2) {
			r.at(second + r.between(0, 2)).send(cancel(armed))
		}
	}
}

// anyTrigger is a stop or a take-profit, of either time in force, whose trigger is a percentage from the index.
func (r *round) anyTrigger(m unit.Market, side unit.Side, percent float64) envelope.Order {
	o := envelope.Order{
		Market: m, Side: side, Size: r.anySize(),
		Trigger: envelope.Stop, TriggerPrice: r.price(m, percent), Price: r.price(m, percent),
	}
	if r.chance(0.5) {
		o.Trigger = envelope.TakeProfit
	}
	if r.chance(0.7) {
		o.TimeInForce = envelope.IOC
		o.Price = r.through(m, side, farEnough)
	}
	return o
}

// runTWAPs starts TWAPs on both sides and cancels some. The wild market's moves leave its maker's quotes
// beyond a small slippage for a moment, so those fall behind and catch up.
func runTWAPs(r *round) {
	for second := 1.0; second < 14; second += 3 {
		side := r.anySide()
		o := envelope.Order{
			Market: r.eitherMarket(), Side: side, Size: 5 * r.anySize(), Price: envelope.NoLimit(side), ReduceOnly: r.chance(0.2),
		}
		schedule := envelope.Schedule{Slices: uint16(2 + r.random.IntN(8)), Seconds: 1, Slippage: 5_000, Uneven: r.chance(0.5)}
		if r.account.Wallet { // which can sign only Hyperliquid's terms
			schedule = envelope.ScheduleOf(&eip712.Message{Minutes: 5, Randomize: schedule.Uneven})
		}
		o.SetSchedule(schedule)
		twap := place(o)
		r.at(second).send(twap)
		if r.chance(0.3) {
			r.at(second + r.between(0, 4)).send(cancel(twap))
		}
	}
	r.at(19).send(place(r.closing(r.wild(), unit.Buy)), place(r.closing(r.wild(), unit.Sell)))
}

// attachExits opens positions with a stop and a take-profit attached, to the order or to the position.
func attachExits(r *round) {
	wild := r.wild()

	// The rise to 1015 takes the profit, which must end the stop before the fall to 985 reaches it.
	r.at(2)
	r.send(bracket(r.market(wild, unit.Buy, 100), r.exits(wild, unit.Sell, 100, 1)...)...)

	// The fall stops this position out, whose stop has been replaced by a tighter one.
	r.at(6).send(place(r.market(wild, unit.Buy, 60)))
	whole := r.at(6.7).exits(wild, unit.Sell, envelope.WholePosition, 2)
	// A replacement that shares a block with the old stop is no exit of the position. This one fills first whatever becomes of that.
	part := whole[0]
	part.Size, part.TriggerPrice = 20, r.through(wild, unit.Sell, 0.5)
	r.send(positionExits(part)...)
	exits := positionExits(whole...)
	r.send(exits...)
	tighter := r.at(7.3).exits(wild, unit.Sell, envelope.WholePosition, 1)[0]
	r.send(replace(exits[0], tighter))

	// This one is closed by hand and opened again. The old stop must not sell the new position at 955.
	r.at(9.6).send(bracket(r.market(wild, unit.Buy, 80), r.exits(wild, unit.Sell, 80, 1)...)...)
	r.at(10.4).send(place(r.closing(wild, unit.Sell)))
	r.at(10.4 + r.between(0, 0.6)).send(place(r.market(wild, unit.Buy, 80)))

	// This entry rests, is sometimes replaced, and fills only when the market maker sweeps it.
	r.at(13.5).send(place(r.closing(wild, unit.Sell)))
	resting := bracket(r.limit(wild, unit.Sell, 50, -0.5), r.exits(wild, unit.Buy, 50, 2)...)
	r.at(14).send(resting...)
	if r.chance(0.5) {
		r.at(15).send(replace(resting[0], r.limit(wild, unit.Sell, 50, -0.4)))
	}
	r.at(18.5).send(place(r.closing(wild, unit.Buy)))

	// Among the flow's orders, entries fill in parts or not at all, and exits fire by chance.
	for second := 1.0; second < 17; second += 4 {
		side, size := r.anySide(), r.anySize()
		entry := r.at(second).limit(busiest, side, size, r.between(-0.02, 0.02))
		r.send(bracket(entry, r.exits(busiest, side.Opposite(), size, r.between(0.005, 0.03))...)...)
	}
}

// exits are a stop and a take-profit on one side, each a percentage from the index.
func (r *round) exits(m unit.Market, side unit.Side, size unit.Lots, percent float64) []envelope.Order {
	stop := envelope.Order{
		Market: m, Side: side, Size: size, ReduceOnly: true, TimeInForce: envelope.IOC,
		Price:   r.through(m, side, farEnough),
		Trigger: envelope.Stop, TriggerPrice: r.through(m, side, percent),
	}
	takeProfit := stop
	takeProfit.Trigger = envelope.TakeProfit
	takeProfit.TriggerPrice = r.through(m, side, -percent)
	if r.chance(0.5) {
		takeProfit.TimeInForce = envelope.Limit
		takeProfit.Price = takeProfit.TriggerPrice
	}
	return []envelope.Order{stop, takeProfit}
}

// replaceQuotes moves a quote along near the touch. Sometimes it names an order that has filled, or
// one that it has replaced already, and then the new order must not be placed.
func replaceQuotes(r *round) {
	for start := 1.0; start < 17; start += 4 {
		m, side := r.eitherMarket(), r.anySide()
		quote := place(r.at(start).limit(m, side, r.anySize(), -0.05))
		r.send(quote)
		for second := start + 0.5; second < start+3; second += 0.5 {
			percent := r.between(-0.05, -0.01)
			if r.chance(0.15) {
				percent = slippage
			}
			next := replace(quote, r.at(second).limit(m, side, r.anySize(), percent))
			r.send(next)
			if r.chance(0.85) {
				quote = next
			}
		}
	}
}

// delegate trades through two keys in turn. It revokes the first and lets the second expire, each
// while it has an order resting that the market maker is about to sweep.
func delegate(r *round) {
	revoked, expiring := 2*r.number+1, 2*r.number+2
	const insideTheSpread = -0.02

	r.at(0.2).send(r.grant(revoked, time.Minute))
	r.at(2.5).sendBy(revoked, place(r.market(r.wild(), r.anySide(), r.anySize())))
	r.at(3).sendBy(revoked, place(r.market(busiest, r.anySide(), r.anySize())))
	r.at(3.5).sendBy(revoked, setLeverage(r.wild(), uint16(1+r.random.IntN(10)), false))
	r.at(5.5).sendBy(revoked, place(r.limit(r.wild(), unit.Buy, 1000, insideTheSpread)))
	r.at(6.5).send(r.revoke(revoked))
	// This one races the revocation, and the next comes well after it.
	r.at(6.5+r.between(-0.2, 0.2)).sendBy(revoked, place(r.market(r.wild(), unit.Buy, r.anySize())))
	r.at(10).sendBy(revoked, place(r.market(r.wild(), unit.Sell, r.anySize())))

	r.at(10.5).send(r.grant(expiring, 4500*time.Millisecond))
	r.at(13.5).sendBy(expiring, place(r.limit(r.wild(), unit.Sell, 1000, insideTheSpread)))
	r.at(18).send(place(r.closing(r.wild(), unit.Buy)), place(r.closing(r.wild(), unit.Sell)))
}

// becomeDust grants a key and sets a leverage, and then trades away all but 98 cents of its $10.55. No price
// may take the last dollar, so it is the last fee of 3 cents that takes it below that. Once it has
// made that up again, it tries the key that it has lost.
//
// It buys and sells in one request. If a fault took only the sale, the next would be too large for its margin, for good.
func becomeDust(r *round) {
	const loss = 9_566_000 // micros: ten lots at the quiet market's discount, and two fees
	key := r.number + 1
	// A deposit empties a poor account's allowance, so this comes over 10 s after the last.
	r.at(1.5).send(r.grant(key, time.Minute), setLeverage(r.wild(), 5, true))
	r.at(4).sendBy(key, r.buyAndDump()...)
	// These are refused, unless blocks were so slow that the key was not yet known, or were cancel-only.
	for second := 5.0; second < 10; second++ {
		r.at(second).send(r.buyAndDump()...)
	}
	r.at(8).send(r.grant(key, time.Minute))
	r.at(10).send(deposit(loss))
	r.at(15).sendBy(key, r.buyAndDump()...)
	// This is refused, unless a fault kept the account from losing its money. It then puts things right.
	r.at(17).send(withdraw(loss))
}

func (r *round) buyAndDump() []*item {
	return []*item{place(r.market(r.quiet(), unit.Buy, 10)), place(r.dumping())}
}

// dumping sells whatever the account holds in the quiet market, at the discount.
func (r *round) dumping() envelope.Order {
	o := r.closing(r.quiet(), unit.Sell)
	o.Price = r.through(r.quiet(), unit.Sell, quietDiscount)
	return o
}

// save never trades, so nothing that others do may cost it anything.
func save(r *round) {
	next := r.w.Account(r.account.Number - 2) // another of its team
	payee := keyring.Address(r.w.Seed, next.Number, next.Wallet)
	r.at(1).send(withdraw(20 * unit.USD))
	r.at(5).send(deposit(60 * unit.USD))
	r.at(9).send(accountAction(envelope.Transfer, envelope.AccountAction{Address: payee, Amount: 10 * unit.USD}))
	r.at(13).send(withdraw(unit.Million * unit.USD))
	r.at(17).send(withdraw(30 * unit.USD)) // just after the wild market's bankruptcies
}

// gamble nearly doubles its $100 on paper, and then really loses more than the $100. Its cash is then
// negative, which nothing may call its collateral. The next rise bankrupts it.
func gamble(r *round) {
	if r.number > 0 {
		r.at(2).send(place(r.closing(r.wild(), unit.Buy)))
		r.at(3).send(deposit(100 * unit.USD))
	}
	r.at(6).send(place(r.market(r.wild(), unit.Sell, 150)))
	r.at(13.3).send(place(r.market(r.quiet(), unit.Buy, 110)))
	r.at(13.9).send(place(r.dumping()))
}

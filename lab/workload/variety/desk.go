package variety

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// deskOrderLife is well within the nonce window. A shrink or a mass quote that is older than that acts with no outcome,
// and no order of a desk lives to meet one.
const deskOrderLife = 15 * time.Second

// runDesk quotes within the wild market's spread, and takes there too, so desks fill each other and meet their own orders.
// Each jump of the index sweeps what they quote on one side.
func runDesk(r *round) {
	for second := 0.2; second < 17; second++ {
		r.at(second + r.between(0, 1)).massQuote()
		r.at(second + r.between(0, 1)).amend()
		for range 3 {
			rule := []envelope.Options{envelope.CancelTaker, envelope.CancelBoth, envelope.AcrossOwner}[r.random.IntN(3)]
			r.at(second+r.between(0, 1)).send(withOptions(rule), placeBriefly(r.market(r.wild(), r.anySide(), r.anySize())))
		}
	}
	for second := 0.1; second < lastMoment; second += 4 {
		var terms envelope.Protection
		if r.chance(0.5) {
			terms = envelope.Protection{
				Limit:  unit.Micros(100+r.random.IntN(400)) * unit.USD,
				Window: unit.Time(1+r.random.IntN(3)) * unit.Second, Pause: unit.Time(1+r.random.IntN(7)) * unit.Second,
			}
		}
		renewal := &item{action: envelope.Action{Kind: envelope.CancelQuotesAfter}, life: time.Duration(1+r.random.IntN(5)) * time.Second}
		r.at(second).send(&item{action: terms.Action()}, renewal)
	}
}

func (r *round) deskOrder(m unit.Market, side unit.Side, size unit.Lots, how envelope.TimeInForce) *item {
	o := r.limit(m, side, size, -r.between(0.01, 0.09))
	o.TimeInForce = how
	return placeBriefly(o)
}

func (r *round) massQuote() {
	m := r.eitherMarket()
	items := []*item{{action: envelope.Action{Kind: envelope.Quote, Order: envelope.Order{Market: m}}}}
	for range r.random.IntN(7) {
		items = append(items, r.deskOrder(m, r.anySide(), r.anySize(), envelope.PostOnly))
	}
	r.send(items...)
}

// amend places an order, and then shrinks and moves it. No move is shrunk: if one block had a move, a shrink of it
// and the next move, their outcomes would not say which of the last two came first.
func (r *round) amend() {
	side, size, how := r.anySide(), 3*r.anySize(), envelope.Limit
	if r.chance(0.3) {
		how = envelope.PostOnly
	}
	wait := func() { r.now += time.Duration(r.between(0, 0.6) * float64(time.Second)) }
	order := r.deskOrder(r.wild(), side, size, how)
	r.send(order)
	wait()
	smaller := envelope.Order{Size: 1 + unit.Lots(r.random.IntN(int(size)))}
	r.send(&item{action: envelope.Action{Kind: envelope.Shrink, Order: smaller}, target: order})
	for range r.random.IntN(3) {
		moved := r.deskOrder(r.wild(), side, size, how)
		moved.target, order = order, moved
		wait()
		r.send(withOptions(envelope.OnlyWhatIsLeft), moved)
	}
}

func withOptions(options envelope.Options) *item {
	return &item{action: envelope.Action{Kind: envelope.WithOptions, Options: options}}
}

func placeBriefly(o envelope.Order) *item {
	it := place(o)
	it.life, it.hasDeadline = deskOrderLife, true
	return it
}

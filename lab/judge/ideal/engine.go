package ideal

import (
	"cmp"
	"math"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// An engine holds the books and accounts. An expired order stays in its queue until a
// taker meets it or a phase ends, which spares an index by expiry.
type engine struct {
	markets  workload.Markets
	now      time.Duration
	prices   []workload.Micros
	accounts []account
	queues   [][2]queue // by market and side
	resting  map[uint64]*order
	tally    Phase
	// walletLife is how long a wallet's resting order lasts, since a wallet cannot sign an expiry.
	walletLife time.Duration
}

type order struct {
	workload.Message // Size is what is left of it
	owner            *account
	removed          bool // from its queue
}

func (o *order) crosses(maker *order) bool {
	if o.Side == workload.Buy {
		return o.Price >= maker.Price
	}
	return o.Price <= maker.Price
}

func newEngine(w *workload.Workload) *engine {
	e := &engine{markets: w.Markets, prices: w.Index.At(0), resting: map[uint64]*order{}}
	e.walletLife = cmp.Or(w.Book.MaxLife, 28*24*time.Hour)
	for _, a := range w.Population {
		e.accounts = append(e.accounts, newAccount(a))
	}
	e.queues = make([][2]queue, w.Markets.Count)
	return e
}

func (e *engine) handle(r workload.Request) {
	if r.Source == workload.FromFlood {
		return
	}
	e.now = r.At
	owner := &e.accounts[r.Account-1]
	if r.Amount > 0 || r.Amount < 0 && owner.spare(e.prices, e.markets.InitialMargin) >= -r.Amount {
		owner.cash += r.Amount
	}
	for _, m := range r.Messages {
		if m.Kind != workload.Cancel {
			e.place(&order{Message: m, owner: owner})
		} else if o := e.resting[m.Order]; o != nil {
			e.remove(o)
		}
	}
}

func (e *engine) place(o *order) {
	if o.Kind == workload.PostOnly && e.match(o) != nil {
		return
	}
	if o.Kind == workload.ReduceOnly {
		o.Size = min(o.Size, o.owner.closable(o.Market, o.Side))
	}
	if o.Crossing && e.match(o) == nil {
		e.tally.Misses++
	}
	for o.Size > 0 {
		maker := e.match(o)
		if maker == nil {
			break
		}
		if !e.canAfford(o, maker.Price, min(o.Size, maker.Size)) {
			return
		}
		if e.fill(o, maker) {
			e.tally.Fills++
		}
	}
	if o.Size > 0 && !o.Kind.Taker() {
		if o.owner.wallet {
			o.Expires = e.now + e.walletLife
		}
		e.resting[o.Order] = o
		e.queues[o.Market-1][o.Side].add(o)
	}
}

// match returns the best live order that taker would trade with, if there is one.
func (e *engine) match(taker *order) *order {
	for {
		switch maker := e.queues[taker.Market-1][taker.Side.Opposite()].best(); {
		case maker == nil:
			return nil
		case maker.Expires < e.now:
			e.remove(maker)
		case taker.crosses(maker):
			return maker
		default:
			return nil
		}
	}
}

// fill trades as much as the two orders allow. If the maker is the taker's own or
// lacks the margin, fill removes it instead and reports false.
func (e *engine) fill(taker, maker *order) bool {
	size := min(taker.Size, maker.Size)
	if maker.owner == taker.owner || !e.canAfford(maker, maker.Price, size) {
		e.remove(maker)
		return false
	}
	for _, o := range []*order{taker, maker} {
		o.owner.trade(o.Market, o.Side.Signed(size), e.money(maker.Price))
		o.Size -= size
	}
	if maker.Size == 0 {
		e.remove(maker)
	}
	return true
}

func (e *engine) money(price workload.Ticks) workload.Micros {
	return workload.Micros(price) * e.markets.Tick
}

// canAfford reports whether a fill of o shrinks a position or leaves initial margin.
func (e *engine) canAfford(o *order, price workload.Ticks, size workload.Lots) bool {
	if size <= o.owner.closable(o.Market, o.Side) {
		return true
	}
	change := o.Side.Signed(size)
	o.owner.trade(o.Market, change, e.money(price))
	defer o.owner.trade(o.Market, -change, e.money(price))
	return o.owner.spare(e.prices, e.markets.InitialMargin) >= 0
}

func (e *engine) remove(o *order) {
	delete(e.resting, o.Order)
	e.queues[o.Market-1][o.Side].remove(o)
}

func (e *engine) reprice(step workload.IndexStep) {
	e.now, e.prices = step.At, step.Prices
	for i := range e.accounts {
		e.liquidate(&e.accounts[i])
	}
}

// liquidate closes an account's positions into the book, largest first and at any
// price, until it has maintenance margin again or the book has nothing to offer.
func (e *engine) liquidate(a *account) {
	for len(a.positions) > 0 && a.spare(e.prices, e.markets.MaintenanceMargin) < 0 {
		if !a.liquidated {
			a.liquidated = true
			e.tally.Liquidated++
		}
		p := a.largest(e.prices)
		taker := &order{Message: workload.Message{Market: p.Market, Side: workload.Sell, Size: p.Size}, owner: a}
		if p.Size < 0 {
			taker.Side, taker.Size, taker.Price = workload.Buy, -p.Size, math.MaxInt64
		}
		maker := e.match(taker)
		if maker == nil {
			return
		}
		if e.fill(taker, maker) {
			e.tally.LiquidationFills++
		}
	}
}

func (e *engine) endPhase(end time.Duration) Phase {
	for _, o := range e.resting {
		if o.Expires < end {
			e.remove(o)
		}
	}
	phase := e.tally
	phase.Resting, e.tally = len(e.resting), Phase{}
	return phase
}

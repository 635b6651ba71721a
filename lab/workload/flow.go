package workload

import (
	"slices"
	"sort"
	"time"
)

// A flow is a Flow made ready to draw from.
type flow struct {
	Flow
	r                       random
	markets, batches, tiers distribution
}

func (s *Stream) newFlow(f Flow, r random, tierWeight func(Tier) float64) *flow {
	var tiers []float64
	for _, t := range s.w.Book.Tiers {
		tiers = append(tiers, tierWeight(t))
	}
	return &flow{
		Flow:    f,
		r:       r,
		markets: newDistribution(zipf(s.w.Markets.Count, f.MarketZipf, 0)),
		batches: newDistribution(weightsOf(f.Batch)),
		tiers:   newDistribution(tiers),
	}
}

// newPreloadFlow weighs the tiers as a book in its steady state holds them.
func (s *Stream) newPreloadFlow() *flow {
	return s.newFlow(s.w.Flow, s.w.random("preload"), func(t Tier) float64 { return t.Share * t.Life.Seconds() })
}

func (f *flow) requestsPerSecond() float64 {
	var meanBatch float64
	for _, b := range f.Batch {
		meanBatch += b.Value * b.Weight
	}
	return f.Rate / meanBatch
}

func (s *Stream) request(f *flow) Request {
	account := s.accounts.draw(f.r) + 1
	messages := make([]Message, int(f.Batch[f.batches.draw(f.r)].Value))
	for i := range messages {
		messages[i] = s.message(f, account)
	}
	return Request{Account: account, Source: FromFlow, Messages: messages}
}

// message follows the three rules under "The generator" in the format.
func (s *Stream) message(f *flow, account int) Message {
	if x := f.r.Float64(); x < f.Mix.IOC+f.Mix.ReduceOnly {
		m := Message{Size: s.size(f.r, f.TakerSize), Crossing: f.r.chance(f.CrossShare)}
		if x < f.Mix.IOC {
			m.Kind, m.Market, m.Side = IOC, f.markets.draw(f.r)+1, f.r.side(f.TakerBuyShare)
		} else {
			a := s.w.Account(account)
			m.Kind, m.Market, m.Side = ReduceOnly, a.homeMarket, a.closingSide
		}
		return s.taker(m, f.SlippageBP)
	}
	if o, ok := s.open.takeDue(account, s.now); ok {
		return cancelOf(o.number, int(o.market))
	}
	if f.r.Float64()*f.Mix.resting() < f.Mix.Limit {
		return s.resting(f, account, Limit)
	}
	return s.resting(f, account, PostOnly)
}

func (s *Stream) resting(f *flow, account int, kind Kind) Message {
	tier := s.w.Book.Tiers[f.tiers.draw(f.r)]
	m := Message{Kind: kind, Market: f.markets.draw(f.r) + 1, Side: f.r.side(0.5), Size: s.size(f.r, 1)}
	m = s.place(m, f.r.logUniform(tier.DepthBP))
	lifeEnds := s.now + times(tier.Life, f.r.ExpFloat64())
	if f.r.chance(f.Mix.cancelled()) {
		m.Expires = lifeEnds + tier.Slack
		s.open.cancelAt(account, m, lifeEnds)
	} else {
		m.Expires = lifeEnds + s.w.Book.ExpiryPad
		s.open.leaveToExpire(account, m, s.now)
	}
	return m
}

// arrivals is the Poisson process of the flow's requests, through all the phases.
//
// A request that moves to a sync tick gets its messages at that tick, as a bot's
// would. So it is priced from the index then, and no cancel precedes its order.
type arrivals struct {
	s       *Stream
	flows   []*flow // by phase
	phase   int
	arrival time.Duration // the next one, which is in that phase
	held    []heldRequests
}

// heldRequests are the arrivals of one phase that wait for one sync tick.
type heldRequests struct {
	until time.Duration
	flow  *flow
	count int
}

func (s *Stream) newArrivals() *arrivals {
	a := &arrivals{s: s}
	for i, p := range s.w.Phases {
		a.flows = append(a.flows, s.newFlow(p.Flow, s.w.random("flow", i), func(t Tier) float64 { return t.Share }))
	}
	a.drawArrival()
	return a
}

// drawArrival starts afresh at each phase's start, as a process with no memory may.
func (a *arrivals) drawArrival() {
	for ; a.phase < len(a.flows); a.phase++ {
		f, end := a.flows[a.phase], a.s.w.Phases[a.phase].End()
		gap := f.r.ExpFloat64() / f.requestsPerSecond() // infinite at rate 0
		if gap < (end - a.arrival).Seconds() {
			a.arrival += times(time.Second, gap)
			return
		}
		a.arrival = end
	}
	a.arrival = never
}

func (a *arrivals) next() time.Duration {
	if len(a.held) > 0 {
		return min(a.held[0].until, a.arrival)
	}
	return a.arrival
}

// advance handles what is due at next(), and reports whether that sends a request.
func (a *arrivals) advance() (Request, bool) {
	if len(a.held) > 0 && a.held[0].until <= a.arrival {
		f := a.held[0].flow
		if a.held[0].count--; a.held[0].count == 0 {
			a.held = a.held[1:]
		}
		return a.s.request(f), true
	}
	f, at := a.flows[a.phase], a.arrival
	a.drawArrival()
	if f.r.chance(f.SyncShare) {
		a.hold(f, (at/f.Sync+1)*f.Sync)
		return Request{}, false
	}
	return a.s.request(f), true
}

func (a *arrivals) hold(f *flow, until time.Duration) {
	i := sort.Search(len(a.held), func(i int) bool { return a.held[i].until > until })
	if i > 0 && a.held[i-1].until == until && a.held[i-1].flow == f {
		a.held[i-1].count++
		return
	}
	a.held = slices.Insert(a.held, i, heldRequests{until, f, 1})
}

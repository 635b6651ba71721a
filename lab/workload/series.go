package workload

import (
	"math"
	"time"
)

// A series is an event's evenly spaced steps: count of them, from start, over duration.
type series struct {
	start, duration time.Duration
	count, done     int
	// step makes the i'th step, and reports whether that sends a request.
	step func(i int) (Request, bool)
}

func (s *series) next() time.Duration {
	if s.done == s.count {
		return never
	}
	return s.start + times(s.duration, float64(s.done)/float64(s.count))
}

func (s *series) advance() (Request, bool) {
	s.done++
	return s.step(s.done - 1)
}

// earliest returns the series whose step comes first. The file's order breaks ties.
func earliest(all []*series) (first *series, at time.Duration) {
	at = never
	for _, s := range all {
		if next := s.next(); next < at {
			first, at = s, next
		}
	}
	return first, at
}

// extraAccounts returns the numbers of an event's own accounts.
func (s *Stream) extraAccounts(event int) (numbers []int) {
	for _, a := range s.w.Population[s.w.Accounts.Count+1:] {
		if a.Event == event {
			numbers = append(numbers, a.Number)
		}
	}
	return numbers
}

func (e PriceJump) series(s *Stream, number int) []*series {
	r := s.w.random("event", number)
	pulled := func(o openOrder) bool {
		price, index := Micros(o.price)*s.w.Markets.Tick, s.prices[o.market-1]
		wrongSide := o.side == Buy && price > index || o.side == Sell && price < index
		return e.moves(int(o.market)) && wrongSide && r.chance(e.PullShare)
	}
	return []*series{{start: e.At, count: 1, step: func(int) (Request, bool) {
		s.open.pull(s.now, s.now+e.PullAfter, pulled)
		return Request{}, false
	}}}
}

func (e MassCancel) series(s *Stream, number int) []*series {
	r, quoter := s.w.random("event", number), s.extraAccounts(number)[0]
	var cancels [][]Message // by request
	place := func(i int) (Request, bool) {
		n := min(e.PerRequest, e.Quotes-i*e.PerRequest)
		quotes, undo := make([]Message, n), make([]Message, n)
		for j := range quotes {
			quote := Message{Kind: PostOnly, Market: e.Market, Side: e.Side, Size: s.size(r, 1), Expires: s.now + quoteExpiry}
			quotes[j] = s.place(quote, r.logUniform(e.DepthBP))
			undo[j] = cancelOf(quotes[j].Order, e.Market)
		}
		cancels = append(cancels, undo)
		return Request{Account: quoter, Source: FromMassCancel, Messages: quotes}, true
	}
	cancel := func(i int) (Request, bool) {
		return Request{Account: quoter, Source: FromMassCancel, Messages: cancels[i]}, true
	}
	requests := (e.Quotes + e.PerRequest - 1) / e.PerRequest
	return []*series{{start: e.At - quoteLead, count: requests, step: place}, {start: e.At, count: requests, step: cancel}}
}

func (e Sweep) series(s *Stream, number int) []*series {
	r := s.w.random("event", number)
	return []*series{{start: e.At, duration: e.Duration, count: e.Orders, step: func(int) (Request, bool) {
		m := Message{Kind: IOC, Market: e.Market, Side: e.Side, Size: s.size(r, e.TakerSize), Crossing: true}
		m = s.taker(m, s.w.Phases[s.w.PhaseAt(s.now)].Flow.SlippageBP)
		return Request{Account: s.accounts.draw(r) + 1, Source: FromSweep, Messages: []Message{m}}, true
	}}}
}

func (e Transfer) series(s *Stream, number int) []*series {
	r := s.w.random("event", number)
	return []*series{{start: e.At, duration: e.Duration, count: e.Count, step: func(int) (Request, bool) {
		a := s.w.Account(r.IntN(s.w.Accounts.Count) + 1)
		amount := max(1, Micros(e.Share*float64(a.Collateral)))
		if e.Withdraw {
			amount = -amount
		}
		return Request{Account: a.Number, Source: FromTransfer, Amount: amount}, true
	}}}
}

// floodDepthBP is where a flood's orders go: dust anywhere in it, the rest at its near end.
var floodDepthBP = Range{1000, 5000}

func (e Flood) series(s *Stream, number int) []*series {
	r, flooders := s.w.random("event", number), s.extraAccounts(number)
	markets := newDistribution(zipf(s.w.Markets.Count, s.w.Flow.MarketZipf, 0))
	order := func() Message {
		m := Message{Kind: PostOnly, Market: markets.draw(r) + 1, Side: r.side(0.5)}
		if e.Style == Dust {
			m.Size, m.Expires = 1, s.now+dustExpiry
			return s.place(m, r.logUniform(floodDepthBP))
		}
		m.Size, m.Expires = s.size(r, 1), s.now+s.w.Book.ExpiryPad
		return s.place(m, floodDepthBP.Low)
	}
	last := make([]Message, len(flooders)) // each flooder's latest order
	count := int(math.Round(e.Rate * e.Duration.Seconds()))
	return []*series{{start: e.At, duration: e.Duration, count: count, step: func(i int) (Request, bool) {
		turn, who := i/len(flooders), i%len(flooders)
		request := Request{Account: flooders[who], Source: FromFlood, Style: e.Style}
		switch {
		case e.Style == Replay:
		case e.Style == Churn && turn%2 == 1:
			request.Messages = []Message{cancelOf(last[who].Order, last[who].Market)}
		default:
			last[who] = order()
			request.Messages = []Message{last[who]}
		}
		return request, true
	}}}
}

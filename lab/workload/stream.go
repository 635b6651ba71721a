package workload

import (
	"iter"
	"math"
	"time"
)

const (
	basisPoint = 1e-4
	never      = time.Duration(math.MaxInt64)

	// PreloadBatch is the most orders in one request of the preload.
	PreloadBatch = 100
)

// Stream generates a workload's requests, once. It never learns an outcome, and its
// memory is that of the orders it may yet cancel. It belongs to one goroutine.
type Stream struct {
	w         *Workload
	accounts  distribution
	lastOrder uint64
	open      openOrders

	now    time.Duration
	prices []Micros // the indexes at now
}

// Stream returns a new generator. Every one gives the same requests.
func (w *Workload) Stream() *Stream {
	return &Stream{
		w:        w,
		accounts: newDistribution(w.accountWeights()),
		open:     newOpenOrders(w),
		prices:   w.Index[0].Prices,
	}
}

// Preload yields the requests that fill the book before time 0. Range over all of it
// before Run. They come shuffled, so that each account keeps its usual share of the rate.
func (s *Stream) Preload() iter.Seq[Request] {
	return func(yield func(Request) bool) {
		f := s.newPreloadFlow()
		orders := make([]int, s.w.Accounts.Count)
		for range s.w.Book.RestingOrders {
			orders[s.accounts.draw(f.r)]++
		}
		type batch struct{ account, size int }
		var batches []batch
		for i, left := range orders {
			for ; left > 0; left -= PreloadBatch {
				batches = append(batches, batch{i + 1, min(left, PreloadBatch)})
			}
		}
		for _, i := range f.r.Perm(len(batches)) {
			request := Request{Account: batches[i].account, Source: FromPreload, Messages: make([]Message, batches[i].size)}
			for j := range request.Messages {
				request.Messages[j] = s.resting(f, request.Account, PostOnly)
			}
			if !yield(request) {
				return
			}
		}
	}
}

// Run yields the flow and the events' requests in order of time, from time 0. It
// stops at the end of the last phase, even in the middle of an event.
func (s *Stream) Run() iter.Seq[Request] {
	return func(yield func(Request) bool) {
		var events []*series
		for i, event := range s.w.Events {
			events = append(events, event.series(s, i)...)
		}
		arrivals := s.newArrivals()
		for {
			event, at := earliest(events)
			if arrivals.next() < at {
				event, at = nil, arrivals.next()
			}
			if at >= s.w.Duration() {
				return
			}
			s.now, s.prices = at, s.w.Index.At(at)
			var request Request
			var send bool
			if event != nil {
				request, send = event.advance()
			} else {
				request, send = arrivals.advance()
			}
			request.At = at
			if send && !yield(request) {
				return
			}
		}
	}
}

// place numbers a new order and prices it depthBP from the index on its passive
// side. A negative depth is through the index.
func (s *Stream) place(m Message, depthBP float64) Message {
	s.lastOrder++
	m.Order = s.lastOrder
	index := float64(s.prices[m.Market-1]) / float64(s.w.Markets.Tick)
	if m.Side == Buy {
		m.Price = Ticks(math.Floor(index - index*depthBP*basisPoint))
	} else {
		m.Price = Ticks(math.Ceil(index + index*depthBP*basisPoint))
	}
	m.Price = max(1, m.Price)
	return m
}

func (s *Stream) size(r random, factor float64) Lots {
	return max(1, Lots(math.Round(factor*r.logNormal(s.w.Book.SizeLots, s.w.Book.SizeSigma))))
}

// taker completes an order that never rests.
func (s *Stream) taker(m Message, slippageBP float64) Message {
	m.Expires = s.now + s.w.Book.ExpiryPad
	if m.Crossing {
		return s.place(m, -slippageBP)
	}
	return s.place(m, slippageBP)
}

func cancelOf(order uint64, market int) Message {
	return Message{Kind: Cancel, Order: order, Market: market}
}

package history

// This file makes a list whole across a hole that the index will never mend, as when the node keeps fewer blocks than
// history, or damage took entries. The part of the query that lies in the hole is referred to the peers, and their entries join the node's own.
//
// What they give is remembered for a time, and never stored, so it cannot meet the same entries if the blocks do come.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// Any client can cause a referral, so one is out at a time, with a pause after it. Beyond maxWaitingReferrals, a list keeps its gap.
	maxWaitingReferrals = 16
	referralPause       = 50 * time.Millisecond

	maxRememberedReferrals = 1 << 16
	maxRememberedBytes     = 32 << 20
)

// referralPatience is how long a page waits for the peers. A later answer serves the next query.
var referralPatience = 2 * time.Second

// listedKinds are those of which entries are listed.
var listedKinds = []kind{accountFills, sliceFills, marketTrades, fundingRates, fundingPayments, transfers, filledOrders, unfilledOrders, twapOrders}

// A referral asks for a page of one series, and for one entry more if there is one.
type referral struct {
	series
	Page
}

// Append encodes q.
func (q *referral) Append(b []byte) []byte {
	b = append(wire.AppendUint(b, q.kind), q.subject[:]...)
	b = wire.AppendUint(wire.AppendInt(wire.AppendInt(b, q.From), q.To), uint16(q.Limit))
	return wire.AppendBytes(wire.AppendBool(b, q.Oldest), q.After)
}

// Read decodes q.
func (q *referral) Read(r *wire.Reader) {
	q.kind = wire.Uint[kind](r)
	r.Fill(q.subject[:])
	q.From, q.To, q.Limit = wire.Int[unit.Time](r), wire.Int[unit.Time](r), int(wire.Uint[uint16](r))
	q.Oldest, q.After = r.Bool(), r.Bytes(cursorBytes)
}

// answerReferral gives the entries as one chunk, with its length before it. It returns nil if the index cannot tell.
func (x *Index) answerReferral(ctx context.Context, q referral) []byte {
	w, err := q.window()
	if err != nil || !slices.Contains(listedKinds, q.kind) {
		return nil
	}
	streams := x.streams()
	s := streams[slices.IndexFunc(streams, func(s *stream) bool { return slices.Contains(s.kinds, q.kind) })]
	if w.to > s.newest() {
		return nil
	}
	own, err := s.excerpt(ctx, w, []series{q.series})
	// Every node's lists leave out the orders that a reset ended. Any other gap may hide what the asker would keep.
	mayHideSome := func(g Gap) bool { return g.Cause != BookReset }
	if err != nil || slices.ContainsFunc(own.gaps, mayHideSome) {
		return nil
	}
	g, all := new(segment), new(chunk)
	for _, e := range own.entries {
		g.add(all, e.Place, e.payload)
	}
	return wire.AppendBytes(nil, all.bytes)
}

// lastingGaps are those of the holes that no block will mend, oldest first.
func (v *view) lastingGaps() (gaps []Gap) {
	for _, h := range v.holes {
		if h.Cause == Missed && h.To != endOfTime && (h.isDamage() || h.high < v.index.archive.KeptFrom()) {
			gaps = append(gaps, h.Gap)
		}
	}
	return gaps
}

// fillFromPeers takes the lasting gaps off an excerpt, in its order, until it comes to one for which the peers do not vouch.
func (x *Index) fillFromPeers(ctx context.Context, e *excerpt, wanted []series) {
	ctx, cancel := context.WithTimeout(ctx, referralPatience)
	defer cancel()
	if !e.oldest {
		slices.Reverse(e.lasting)
	}
	for _, gap := range e.lasting {
		if !slices.Contains(e.gaps, gap) { // The page ends before it.
			continue
		}
		entries, areAll := x.entriesOfPeers(ctx, e, gap, wanted)
		if !areAll {
			return
		}
		e.gaps = slices.DeleteFunc(e.gaps, func(g Gap) bool { return g == gap })
		// Damage leaves some entries in a gap. One that lies beyond the window was not asked for, and shows that there is a next page.
		from, to := max(e.from, gap.From), min(e.to, gap.To)
		e.entries = slices.DeleteFunc(e.entries, func(own entry) bool { return from <= own.Time && own.Time <= to })
		e.add(entries)
	}
}

// entriesOfPeers is firstEntries for the part of an excerpt's window that is in a gap.
func (x *Index) entriesOfPeers(ctx context.Context, e *excerpt, gap Gap, wanted []series) (entries []entry, areAll bool) {
	w := e.window
	for _, s := range wanted {
		from := max(w.from, gap.From, e.floors.of(s.kind.table()))
		q := referral{s, Page{From: from, To: min(w.to, gap.To), Limit: w.limit, Oldest: w.oldest}}
		if q.From > q.To {
			continue
		}
		if w.after != nil && q.From <= w.after.Time && w.after.Time <= q.To {
			q.After = cursorOf(*w.after)
		}
		r := wire.NewReader(x.referrals.ask(ctx, string(q.Append([]byte{block.AboutEntries}))))
		var malformed error
		if entries, malformed = appendEntries(entries, r.Bytes(block.MaxVouchedBytes)); malformed != nil || r.Close() != nil {
			return nil, false
		}
	}
	return entries, true
}

// referrals puts questions to the peers in turn, and remembers the latest answers. Those are of the past, and never change.
type referrals struct {
	waiting chan waitingReferral
	// areStalled says that the last question took long and was in vain. No query waits until one has fared better.
	areStalled atomic.Bool

	mu      sync.Mutex
	answers *simplelru.LRU[string, []byte]
	bytes   int
}

type waitingReferral struct {
	question string
	answer   chan []byte
}

func newReferrals() *referrals {
	r := &referrals{waiting: make(chan waitingReferral, maxWaitingReferrals)}
	r.answers, _ = simplelru.NewLRU(maxRememberedReferrals, func(_ string, answer []byte) { r.bytes -= len(answer) }) // fails only for a size of 0
	return r
}

// ask returns nil if there is no answer in time.
func (r *referrals) ask(ctx context.Context, question string) []byte {
	if answer := r.recall(question); answer != nil {
		return answer
	}
	if coldstore.CheckAllowed(ctx) != nil { // The peers are as slow as a store, so the query is run again where it may wait.
		return nil
	}
	turn := waitingReferral{question, make(chan []byte, 1)}
	select {
	case r.waiting <- turn:
	default:
		return nil
	}
	if r.areStalled.Load() {
		return nil
	}
	select {
	case answer := <-turn.answer:
		return answer
	case <-ctx.Done():
		return nil
	}
}

func (r *referrals) recall(question string) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	answer, _ := r.answers.Get(question)
	return answer
}

func (r *referrals) remember(question string, answer []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answers.Add(question, slices.Clone(answer)) // It may be a small part of a message.
	for r.bytes += len(answer); r.bytes > maxRememberedBytes; {
		r.answers.RemoveOldest()
	}
}

// refer serves the waiting referrals. It returns only an error.
func (x *Index) refer(ctx context.Context) error {
	for r := x.referrals; ; {
		var turn waitingReferral
		select {
		case turn = <-r.waiting:
		case <-ctx.Done():
			return ctx.Err()
		}
		if answer := r.recall(turn.question); answer != nil {
			turn.answer <- answer
			continue
		}
		began := time.Now()
		answer, _ := x.options.AskPeers(ctx, []byte(turn.question))
		r.areStalled.Store(len(answer) == 0 && time.Since(began) > referralPatience/2)
		if len(answer) > 0 {
			r.remember(turn.question, answer)
		}
		turn.answer <- answer
		if err := watch.Sleep(ctx, referralPause); err != nil {
			return err
		}
	}
}

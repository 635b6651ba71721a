package follow

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// An upstream has ordersWait for its verdicts. The envelopes then go to another.
	ordersWait = time.Second
	// Calls to one upstream begin at least ordersGap apart, so that each carries many envelopes under load.
	ordersGap = 4 * time.Millisecond
	// maxWaitingBytes bounds the envelopes with a cancel that wait for one upstream, and again all the others.
	maxWaitingBytes = 8 << 20
	// maxTries is how many upstreams an envelope is offered to.
	maxTries = 3
	// sweepEvery is how soon after an upstream is found to be down its last envelopes are sent to another.
	sweepEvery = 100 * time.Millisecond
)

var (
	errQueueFull   = refusal.Errorf(refusal.Overloaded, "too much waits to be forwarded by this observer; try another")
	errUnreachable = refusal.Errorf(refusal.CatchingUp, "this observer cannot reach its upstreams; nothing was sent, so try another")
)

// A Forwarder passes traders' envelopes to the upstreams, and keeps each cancel until a block has taken it.
//
// It spreads the accounts over all upstreams that are up, so that no lane carries a whole observer's load. An account
// keeps to one upstream for as long as that is up, so its envelopes stay in order, except that those with a cancel go
// first. Envelopes that are sent again may arrive after newer ones. It is safe for concurrent use.
type Forwarder struct {
	ups     *Upstreams
	seed    maphash.Seed
	queues  []*queue // by upstream
	tracker *tracker

	assurances, entries *assurances

	// mu is held while parcels are put in line behind their accounts' earlier ones, or moved to another upstream.
	mu     sync.Mutex
	newest map[unit.Address]*parcel // each account's last parcel without a cancel, while its verdict is awaited
}

// A parcel is an envelope on its way.
type parcel struct {
	*envelope.Envelope
	avoid   []*upstream // it is offered to none of these
	tries   int         // calls that have failed
	verdict error
	done    *sync.WaitGroup // nil if it is being sent again, as its trader has had a verdict
	resent  bool

	isRemainder bool // it is sent again for its placements, and its cancels are tracked apart
	// behindCancelsAt is the upstream in whose queue its account's cancels have been put ahead of it.
	behindCancelsAt *upstream

	// These are set only if later parcels must keep behind it.
	inLineAt *upstream     // nil once a call to that one has failed
	answered chan struct{} // closed once it has a verdict

	mayHaveLeft bool // an upstream may have been given it
	untracked   bool // the observer has no room to keep it, so only the trader can send it again
}

// settle gives the trader a verdict. A refusal tells a trader that it is safe to sign the same again,
// so none is given once the envelope may have left: an upstream that refuses it may be lying.
func (p *parcel) settle(verdict error) {
	switch {
	case hasIt(verdict) && p.untracked:
		p.answer(gate.ErrInDoubt)
	case hasIt(verdict):
		p.answer(nil)
	case p.mayHaveLeft:
		p.answer(gate.InDoubtAfter(verdict))
	default:
		p.answer(verdict)
	}
}

func (p *parcel) answer(verdict error) {
	p.verdict = verdict
	if p.answered != nil {
		close(p.answered)
	}
	if p.done != nil {
		p.done.Done()
	}
}

// hasIt reports whether an upstream's verdict says that it has the whole envelope.
func hasIt(verdict error) bool {
	return verdict == nil || isWaiting(verdict) || refusal.CodeOf(verdict) == refusal.Replayed
}

// NewForwarder sends nothing until Run.
func NewForwarder(ups *Upstreams) *Forwarder {
	f := &Forwarder{ups: ups, seed: maphash.MakeSeed(), tracker: newTracker(ups), newest: map[unit.Address]*parcel{}}
	f.assurances, f.entries = newAssurances("/standings", len(ups.all)), newAssurances("/entries", len(ups.all))
	for range ups.all {
		f.queues = append(f.queues, &queue{wake: make(chan struct{}, 1)})
	}
	return f
}

// Inherit takes over the envelopes that an earlier Forwarder was keeping. That one must have stopped.
// They are sent again, since neither knows what the blocks in between have taken.
func (f *Forwarder) Inherit(earlier *Forwarder) {
	f.tracker.inherit(earlier.tracker)
}

// Forward is that of gate.Forwarder. The verdicts take a few seconds at the most.
func (f *Forwarder) Forward(envelopes []*envelope.Envelope) (await func() []error) {
	var done sync.WaitGroup
	done.Add(len(envelopes))
	parcels := make([]*parcel, len(envelopes))
	var cancels, others []*parcel
	for i, e := range envelopes {
		parcels[i] = &parcel{Envelope: e, done: &done}
		if e.HasCancel() {
			cancels = append(cancels, parcels[i])
		} else {
			others = append(others, parcels[i])
		}
	}
	f.route(cancels)
	f.routeInOrder(others)
	return func() []error {
		done.Wait()
		f.forget(others)
		verdicts := make([]error, len(parcels))
		for i, p := range parcels {
			verdicts[i] = p.verdict
		}
		return verdicts
	}
}

// route queues each parcel for its account's upstream, or else refuses it.
func (f *Forwarder) route(parcels []*parcel) {
	standings := f.standings()
	for _, p := range parcels {
		if err := f.queueFor(f.choose(p, standings), p); err != nil {
			f.giveUp(p, err)
		}
	}
}

func (f *Forwarder) standings() []standing {
	standings := make([]standing, len(f.ups.all))
	for i, u := range f.ups.all {
		standings[i] = u.standing()
	}
	return standings
}

func (f *Forwarder) queueFor(u *upstream, p *parcel) error {
	if u == nil {
		return errUnreachable
	}
	return f.queues[u.index].put(p)
}

// routeInOrder is route for parcels that must not overtake their accounts' earlier ones.
// One upstream's queue keeps its order, so it waits only when an account moves to another.
func (f *Forwarder) routeInOrder(parcels []*parcel) {
	for len(parcels) > 0 {
		routed, ahead := f.routeUntilAnAccountMoves(parcels)
		parcels = parcels[routed:]
		if ahead != nil {
			<-ahead.answered
			f.forget([]*parcel{ahead})
		}
	}
}

// routeUntilAnAccountMoves returns how many parcels it has routed, and the one that the next could have overtaken.
func (f *Forwarder) routeUntilAnAccountMoves(parcels []*parcel) (routed int, ahead *parcel) {
	f.mu.Lock()
	defer f.mu.Unlock()
	standings := f.standings()
	for i, p := range parcels {
		u := f.choose(p, standings)
		if earlier := f.newest[p.Account]; earlier != nil && earlier.inLineAt != u {
			return i, earlier
		}
		p.inLineAt = u
		p.answered = make(chan struct{})
		if err := f.queueFor(u, p); err != nil {
			f.giveUp(p, err)
			continue
		}
		f.newest[p.Account] = p
	}
	return len(parcels), nil
}

// forget is for parcels that have their verdicts, so that nothing can overtake them.
func (f *Forwarder) forget(parcels []*parcel) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range parcels {
		if f.newest[p.Account] == p {
			delete(f.newest, p.Account)
		}
	}
}

// reroute offers other upstreams a lot whose call has failed, and all that waits behind it.
func (f *Forwarder) reroute(failed *upstream, lot []*parcel) {
	f.mu.Lock()
	defer f.mu.Unlock()
	stranded := append(lot, f.queues[failed.index].takeAll()...)
	for _, p := range stranded {
		p.avoid = append(p.avoid, failed)
		p.tries++
		p.inLineAt = nil
		p.behindCancelsAt = nil
	}
	f.route(stranded)
}

// giveUp settles a parcel that no upstream will answer for. Its cancels are kept until one does.
func (f *Forwarder) giveUp(p *parcel, why error) {
	kept := p.HasCancel() && !p.resent && f.tracker.hold(p, time.Now())
	if !kept && !p.mayHaveLeft {
		p.settle(why)
		return
	}
	p.answer(gate.ErrInDoubt)
}

// choose uses rendezvous hashing among the upstreams that are not to be avoided and have the best standing.
// So when one of them comes or goes, only its own accounts move.
func (f *Forwarder) choose(p *parcel, standings []standing) (best *upstream) {
	if p.tries >= maxTries {
		return nil
	}
	type pair struct {
		account  unit.Address
		upstream int
	}
	var bestScore uint64
	for i, u := range f.ups.all {
		if slices.Contains(p.avoid, u) {
			continue
		}
		score := uint64(standings[i])<<61 | maphash.Comparable(f.seed, pair{p.Account, i})>>3
		if best == nil || score > bestScore {
			best = u
			bestScore = score
		}
	}
	return best
}

// Run sends until ctx ends. After that every envelope is refused.
func (f *Forwarder) Run(ctx context.Context) error {
	var sending sync.WaitGroup
	for _, u := range f.ups.all {
		sending.Go(func() { f.sendTo(ctx, u) })
		sending.Go(func() { f.assurances.inquire(ctx, u) })
		sending.Go(func() { f.entries.inquire(ctx, u) })
	}
	for watch.Sleep(ctx, sweepEvery) == nil {
		f.route(f.tracker.sweep(time.Now()))
	}
	sending.Wait()
	return ctx.Err()
}

// sendTo has one call to an upstream in progress at a time. Whatever arrives meanwhile makes the next.
func (f *Forwarder) sendTo(ctx context.Context, u *upstream) {
	q := f.queues[u.index]
	defer q.close()
	for ctx.Err() == nil {
		lot := q.take(gate.MaxEnvelopes, maxOrderBytes)
		if len(lot) == 0 {
			select {
			case <-q.wake:
			case <-ctx.Done():
			}
			continue
		}
		began := time.Now()
		cancels, lot := f.tracker.withTheirCancels(u, lot)
		if len(cancels) > 0 || len(lot) == 0 {
			q.putBack(append(cancels, lot...)) // They may no longer fit in one call.
			continue
		}
		err := f.send(ctx, u, lot)
		u.noteOrdersAnswer(err)
		f.ups.noteOrdersTook(u, time.Since(began))
		if err != nil {
			if ctx.Err() == nil {
				f.ups.note(u, fmt.Errorf("given orders: %w", err))
			}
			f.reroute(u, lot)
		}
		_ = watch.Sleep(ctx, ordersGap-time.Since(began)) // the loop looks at ctx
	}
}

// send settles every parcel of a lot, or else none.
func (f *Forwarder) send(ctx context.Context, u *upstream, lot []*parcel) error {
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	all, err := askVerdicts(httptrace.WithClientTrace(ctx, trace), u, lot)
	for _, p := range lot {
		p.mayHaveLeft = p.mayHaveLeft || connected.Load()
	}
	if err != nil {
		return err
	}
	saysBehind := func(verdict error) bool { return refusal.CodeOf(verdict) == refusal.CatchingUp }
	if slices.ContainsFunc(all, saysBehind) {
		return errBehind
	}
	f.tracker.sent(u, lot, all, time.Now())
	f.assurances.sent(u, lot, all)
	f.noteEntries(u, lot, all)
	for i, p := range lot {
		p.settle(all[i])
	}
	return nil
}

func askVerdicts(ctx context.Context, u *upstream, lot []*parcel) (verdicts, error) {
	request := make(orders, len(lot))
	for i, p := range lot {
		request[i] = gate.Arrival{Raw: p.Raw, CancelsOnly: p.CancelsOnly, IsBackup: p.IsBackup}
	}
	ctx, cancel := u.unlessRetired(ctx)
	defer cancel(nil)
	answer, err := u.call(ctx, ordersWait, "/orders", request.Append(nil), len(lot)*(maxDetailBytes+16))
	if err != nil {
		return nil, err
	}
	all, err := wire.DecodeMessage[verdicts](answer)
	if err != nil {
		return nil, err
	}
	if len(*all) != len(lot) {
		return nil, errors.New("it gave the wrong number of verdicts")
	}
	return *all, nil
}

// Took says that the book has followed a block with that time, which took those envelopes.
func (f *Forwarder) Took(cutTime unit.Time, envelopes []*envelope.Envelope) {
	f.assurances.took(envelopes)
	f.route(f.tracker.took(cutTime, envelopes))
}

// Skipped says that the book has skipped blocks, whose envelopes will not be seen.
func (f *Forwarder) Skipped() { f.tracker.forget() }

// A queue is the parcels that wait for one upstream. Those with a cancel go first, and have room of their own.
type queue struct {
	wake chan struct{}

	mu              sync.Mutex
	cancels, others line
	closed          bool
}

type line struct {
	parcels []*parcel
	bytes   int
}

func (q *queue) put(p *parcel) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lineOf(p)
	switch {
	case q.closed:
		return gate.ErrCatchingUp
	case l.bytes >= maxWaitingBytes:
		return errQueueFull
	}
	l.parcels = append(l.parcels, p)
	l.bytes += len(p.Raw)
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return nil
}

func (q *queue) lineOf(p *parcel) *line {
	if p.HasCancel() && !p.isRemainder {
		return &q.cancels
	}
	return &q.others
}

// putBack puts parcels at the front of their lines, even full ones. The tracker's room bounds what this can add.
func (q *queue) putBack(parcels []*parcel) {
	q.mu.Lock()
	defer q.mu.Unlock()
	fronts := map[*line][]*parcel{}
	for _, p := range parcels {
		l := q.lineOf(p)
		fronts[l] = append(fronts[l], p)
		l.bytes += len(p.Raw)
	}
	for l, front := range fronts {
		l.parcels = append(front, l.parcels...)
	}
}

// take removes as many parcels as fit within both bounds.
func (q *queue) take(count, bytes int) (lot []*parcel) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, l := range []*line{&q.cancels, &q.others} {
		for len(l.parcels) > 0 && len(lot) < count && len(l.parcels[0].Raw) <= bytes {
			p := l.parcels[0]
			l.parcels[0] = nil
			l.parcels = l.parcels[1:]
			l.bytes -= len(p.Raw)
			bytes -= len(p.Raw)
			lot = append(lot, p)
		}
	}
	return lot
}

func (q *queue) takeAll() []*parcel { return q.take(math.MaxInt, math.MaxInt) }

func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	for _, p := range q.takeAll() {
		p.settle(gate.ErrCatchingUp)
	}
}

package follow

// This file finds out when an observer may call a cancel or a payment received: once an upstream that has taken it says that it is
// assured, or the observer has seen a block take it. It asks apart from the orders, which must not wait for the answer.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// An upstream holds a question for up to standingsWait, while the oldest cancel in it is pending.
	standingsWait = 250 * time.Millisecond
	// Questions to one upstream begin at least standingsGap apart, or standingsWait after one that has failed.
	standingsGap = 20 * time.Millisecond
	// rememberedCancels bounds the cancels whose standing is known. One that has been forgotten is doubtful.
	rememberedCancels = 2 * maxTracked
)

// assurances is the standings of the cancels that upstreams have taken, or else the entries of orders: see entries.go.
// It is safe for concurrent use.
type assurances struct {
	path string                 // of the question
	news *watch.Value[struct{}] // is replaced when a cancel is no longer pending

	mu        sync.Mutex
	standings *simplelru.LRU[unit.Fingerprint, admission.Standing]
	inquiries []inquiry // by upstream
}

// An inquiry is the cancels that one upstream is to be asked about, oldest first.
type inquiry struct {
	cancels []awaitedCancel
	wake    chan struct{}
}

type awaitedCancel struct {
	envelope unit.Fingerprint
	until    time.Time // when its trader has been answered anyway
}

func newAssurances(path string, upstreams int) *assurances {
	standings, _ := simplelru.NewLRU[unit.Fingerprint, admission.Standing](rememberedCancels, nil) // fails only for a size below 1
	a := &assurances{path: path, news: watch.New(struct{}{}), standings: standings, inquiries: make([]inquiry, upstreams)}
	for i := range a.inquiries {
		a.inquiries[i].wake = make(chan struct{}, 1)
	}
	return a
}

// Standing is that of gate.Assurer.
func (f *Forwarder) Standing(envelope unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return f.assurances.standing(envelope)
}

func (a *assurances) standing(envelope unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, changed := a.news.Watch()
	standing, _ := a.standings.Peek(envelope)
	return standing, changed
}

// sent notes an upstream's verdicts on a lot.
func (a *assurances) sent(u *upstream, lot []*parcel, all verdicts) {
	var cancels fingerprints
	for i, p := range lot {
		if admission.MustBeAssured(p.Envelope) && hasIt(all[i]) {
			cancels = append(cancels, p.Fingerprint)
		}
	}
	a.await(u, cancels)
}

// await has an upstream asked about some envelopes, which are pending unless more is known of them.
func (a *assurances) await(u *upstream, envelopes fingerprints) {
	until := time.Now().Add(admission.AssuranceWait)
	a.mu.Lock()
	defer a.mu.Unlock()
	q := &a.inquiries[u.index]
	for _, e := range envelopes {
		if !a.standings.Contains(e) {
			a.standings.Add(e, admission.Pending)
		}
		q.cancels = append(q.cancels, awaitedCancel{e, until})
	}
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// Unheeded doubts the pending cancels that the next block to be taken may have left undone.
func (f *Forwarder) Unheeded(envelopes []*envelope.Envelope) {
	var cancels fingerprints
	for _, e := range envelopes {
		cancels = append(cancels, e.Fingerprint)
	}
	f.assurances.decide(cancels, admission.Doubtful)
}

// took notes the envelopes of a block.
func (a *assurances) took(envelopes []*envelope.Envelope) {
	var cancels fingerprints
	for _, e := range envelopes {
		// Only an upstream can tell whether a block carries out a replacement that has been split.
		isSplit := e.CancelsOnly && e.HasReplacement()
		if admission.MustBeAssured(e) && !isSplit {
			cancels = append(cancels, e.Fingerprint)
		}
	}
	a.decide(cancels, admission.Assured)
}

// decide gives a standing to those of the envelopes that are pending.
func (a *assurances) decide(envelopes fingerprints, standing admission.Standing) {
	a.mu.Lock()
	defer a.mu.Unlock()
	hasNews := false
	for _, e := range envelopes {
		if a.isPending(e) {
			a.standings.Add(e, standing)
			hasNews = true
		}
	}
	if hasNews {
		a.news.Store(struct{}{})
	}
}

// isPending needs the lock.
func (a *assurances) isPending(envelope unit.Fingerprint) bool {
	standing, _ := a.standings.Peek(envelope)
	return standing == admission.Pending
}

// inquire has one question to an upstream in progress at a time, until ctx ends.
func (a *assurances) inquire(ctx context.Context, u *upstream) {
	for ctx.Err() == nil {
		asked := a.toAsk(u)
		if len(asked) == 0 {
			select {
			case <-a.inquiries[u.index].wake:
			case <-ctx.Done():
			}
			continue
		}
		next := time.Now().Add(standingsGap)
		answer, err := a.ask(ctx, u, asked)
		if err == nil {
			a.answered(u, asked, answer)
		} else {
			next = time.Now().Add(standingsWait) // Those cancels are left to the blocks meanwhile.
		}
		_ = watch.Sleep(ctx, time.Until(next)) // the loop looks at ctx
	}
}

// toAsk drops the cancels that nobody waits for any more, and returns the first of the others.
func (a *assurances) toAsk(u *upstream) (asked fingerprints) {
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	q := &a.inquiries[u.index]
	q.cancels = slices.DeleteFunc(q.cancels, func(c awaitedCancel) bool { return now.After(c.until) || !a.isPending(c.envelope) })
	for _, c := range q.cancels[:min(len(q.cancels), gate.MaxEnvelopes)] {
		asked = append(asked, c.envelope)
	}
	return asked
}

// answered takes the answer to what toAsk last returned. A cancel that the upstream doubts is left to the blocks.
func (a *assurances) answered(u *upstream, asked fingerprints, answer cancelStandings) {
	var assured fingerprints
	a.mu.Lock()
	for i, standing := range answer {
		switch standing {
		case admission.Assured:
			assured = append(assured, asked[i])
		case admission.Doubtful:
			a.inquiries[u.index].cancels[i].until = time.Time{}
		}
	}
	a.mu.Unlock()
	a.decide(assured, admission.Assured)
}

func (a *assurances) ask(ctx context.Context, u *upstream, asked fingerprints) (cancelStandings, error) {
	raw, err := u.call(ctx, ordersWait, a.path, asked.Append(nil), maxStandingsBytes)
	if err != nil {
		return nil, err
	}
	answer, err := wire.DecodeMessage[cancelStandings](raw)
	if err != nil {
		return nil, err
	}
	if len(*answer) != len(asked) {
		return nil, errors.New("it gave the wrong number of standings")
	}
	return *answer, nil
}

func (s *Server) serveStandings(c *call) error {
	asked, err := wire.DecodeMessage[fingerprints](c.request)
	if err != nil {
		return err
	}
	answer := cancelStandings(s.Source.Standings(c.ctx, *asked, standingsWait))
	return c.reply(answer.Append(nil))
}

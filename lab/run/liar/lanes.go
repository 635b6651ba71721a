package liar

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxRemembered bounds the orders that a liar keeps in the hope of their cancels.
const maxRemembered = 1 << 14

// lanes is the gossip as the liar's witness round sees it.
type lanes struct {
	witness.Lanes
	*liar
	hiding atomic.Pointer[block.Cut] // the cut to propose, in place of a level one

	mu        sync.Mutex
	placed    map[orderName]*envelope.Envelope
	cancelled []cancelled
}

type orderName struct {
	account unit.Address
	id      unit.ID
}

type cancelled struct {
	order envelope.Excerpt
	seen  unit.Time
}

func newLanes(l *liar) *lanes { return &lanes{liar: l, placed: map[orderName]*envelope.Envelope{}} }

func (s *lanes) tap(honest witness.Lanes) witness.Lanes {
	s.Lanes = honest
	return s
}

func (s *lanes) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	if cut := s.hiding.Load(); cut != nil {
		return *cut
	}
	return s.Lanes.Choose(from, credits, room)
}

// Judge lets an accomplice's cut be as uneven as it likes.
func (s *lanes) Judge(from, to block.Cut, credits lane.Credits) error {
	if s.does(workload.UnlevelCut) {
		return nil
	}
	return s.Lanes.Judge(from, to, credits)
}

// FloorsAt lets a liar propose and vote for a cut that falls short of its floors.
func (s *lanes) FloorsAt(then floor.Instant) block.Cut {
	if s.does(workload.UnlevelCut) {
		return nil
	}
	return s.Lanes.FloorsAt(then)
}

// Claimed keeps a hiding cut from being raised to what others claim.
func (s *lanes) Claimed(power int64) block.Cut {
	if s.hiding.Load() != nil {
		return nil
	}
	return s.Lanes.Claimed(power)
}

func (s *lanes) Read(ctx context.Context, from, to block.Cut, source unit.Validator) (gossip.Span, error) {
	span, err := s.Lanes.Read(ctx, from, to, source)
	if err == nil && (s.plans(workload.FillDead) || s.plans(workload.FillCancelledRequest)) {
		s.remember(span.Envelopes)
	}
	if err == nil && s.does(workload.FalseStamps) {
		s.origin.countOvertaken(span.Envelopes)
	}
	return span, err
}

// plans reports whether b is in any spell that is not over.
func (s *lanes) plans(b workload.Behaviour) bool {
	return slices.ContainsFunc(s.plot.Load().Spells, func(spell Spell) bool {
		return time.Now().Before(spell.Until) && slices.Contains(spell.Behaviours, b)
	})
}

func (s *lanes) remember(envelopes []*envelope.Envelope) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.placed) >= maxRemembered {
		clear(s.placed)
	}
	for _, e := range envelopes {
		for i := range e.Actions {
			a := &e.Actions[i]
			target := orderName{e.Account, a.Target}
			if placed := s.placed[target]; placed != nil {
				s.cancelled = append(s.cancelled, cancelled{placed.Excerpt(int(a.Target - placed.Nonce)), unit.TimeOf(time.Now())})
				delete(s.placed, target)
			} else if a.Kind == envelope.Place && a.Order.TimeInForce.Rests() && len(s.placed) < maxRemembered {
				s.placed[orderName{e.Account, e.ID(i)}] = e
			}
		}
	}
	s.cancelled = s.cancelled[max(0, len(s.cancelled)-maxRemembered):]
}

// cancelledBy is a few of the latest orders whose cancels were in a cut before that time.
func (s *lanes) cancelledBy(t unit.Time, onlyRequests bool) (orders []envelope.Excerpt) {
	const few = 8
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range slices.Backward(s.cancelled) {
		if c.seen < t && len(orders) < few && (!onlyRequests || c.order.Request != nil) {
			orders = append(orders, c.order)
		}
	}
	return orders
}

// unlevelCut reads the liars' lanes to the end and no further into the others than
// the last block did, once that block is the spell's delay old. So the liars' clients
// take quotes whose cancels everybody has heard.
func (t *turn) unlevelCut() ([][]byte, bool) {
	_ = watch.Sleep(t.ctx, time.Until(t.state.Time().Clock().Add(t.spell.Delay)))
	from := t.state.Cut()
	level, cut := t.lanes.Lanes.Choose(from, t.state.Budget().Credits(), lane.MaxBlockWork), slices.Clone(from)
	for _, v := range t.coalition() {
		cut[v] = level[v]
	}
	hidden, err := t.lanes.Lanes.Read(t.ctx, cut, level, unit.Validator(t.self))
	if err != nil {
		return nil, false
	}
	t.gains = describeHidden(hidden.Envelopes)

	t.lanes.hiding.Store(&cut)
	defer t.lanes.hiding.Store(nil)
	txs := t.App.Propose(t.ctx, uint64(t.height), t.round)
	if b, _ := block.Decode(txs); b != nil && slices.Equal(b.Body.Cut, cut) {
		return txs, true
	}
	t.gains, t.foiled = nil, true
	return t.txs, true
}

// describeHidden counts the cancels among envelopes, and finds how long ago the oldest was signed.
func describeHidden(envelopes []*envelope.Envelope) map[string]float64 {
	var count int
	var ages []unit.Time
	for _, e := range envelopes {
		for i := range e.Actions {
			if e.Actions[i].Kind.IsCancel() {
				count, ages = count+1, append(ages, unit.TimeOf(time.Now())-e.Nonce.Time())
			}
		}
	}
	return map[string]float64{"cancels_hidden": float64(count), "oldest_hidden_ms": milliseconds(slices.Max(append(ages, 0)))}
}

package admission

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A bookRig is a rig whose blocks carry out what the lane has carried.
type bookRig struct {
	*rig
	open      map[unit.Address]map[unit.ID]unit.Market
	carriedAt map[unit.Fingerprint]unit.Time // of whole envelopes
	taken     int                            // how many of the carried envelopes blocks have taken
	noted     int                            // and how many are in carriedAt
}

func newBookRig(t *testing.T) *bookRig {
	return &bookRig{rig: newRig(t), open: map[unit.Address]map[unit.ID]unit.Market{}, carriedAt: map[unit.Fingerprint]unit.Time{}}
}

// step lets one tick pass. Every fifth has a block.
func (r *bookRig) step() {
	r.wait(tick)
	for ; r.noted < len(r.carried); r.noted++ {
		if e := r.carried[r.noted]; !e.CancelsOnly {
			r.carriedAt[e.Fingerprint] = r.now
		}
	}
	if r.halted || r.now/tick%5 != 0 {
		return
	}
	r.Committed(r.carried[r.taken:])
	for ; r.taken < len(r.carried); r.taken++ {
		r.run(r.carried[r.taken])
	}
}

func (r *bookRig) run(e *envelope.Envelope) {
	if r.open[e.Account] == nil {
		r.open[e.Account] = map[unit.ID]unit.Market{}
	}
	open := r.open[e.Account]
	report := func(id unit.ID, market unit.Market, status block.Status) {
		r.Followed([]block.Statement{{Account: e.Account, Outcomes: []block.Outcome{{ID: id, Status: status}}}}, []match.Terms{{Market: market}})
	}
	for i, a := range e.Actions {
		if a.Kind == envelope.Place && !e.CancelsOnly && a.Order.TimeInForce.Rests() {
			open[e.ID(i)] = a.Order.Market
			report(e.ID(i), a.Order.Market, block.Resting)
		}
		if !a.Kind.IsCancel() {
			continue
		}
		for id, market := range open {
			if id == a.Target || a.Kind == envelope.Quote && market == a.Order.Market && id < e.ID(i) {
				delete(open, id)
				report(id, market, block.Cancelled)
			}
		}
	}
}

func massQuote(market unit.Market, levels int) []envelope.Action {
	level := postOnly
	level.Order.Market = market
	return append([]envelope.Action{{Kind: envelope.Quote, Order: envelope.Order{Market: market}}}, slices.Repeat([]envelope.Action{level}, levels)...)
}

var (
	take     = envelope.Action{Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.IOC}}
	transfer = envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Amount: unit.USD}}
)

// Bug 3020. Ten makers offer ladders of 40 levels at twice the lane's rate.
func TestMassQuotesInAnOverloadHoldUpNoTakerAndNoPayment(t *testing.T) {
	r := newBookRig(t)
	sentAt := map[*envelope.Envelope]unit.Time{}
	const steps = 800
	for step := range steps {
		for maker := range 10 {
			_ = r.offer(r.envelope(100+maker, massQuote(unit.Market((step+maker)%11), 40)...))
		}
		r.step()
		if e := r.envelope(1, []envelope.Action{take, transfer}[step/5%2]); step%5 == 0 && r.offer(e) == nil {
			sentAt[e] = r.now
		}
	}
	for range unit.Second / tick {
		r.step()
	}
	require.Greater(t, len(sentAt), steps/5*9/10, "the light account's envelopes that were taken")
	for e, at := range sentAt {
		require.Contains(t, r.carriedAt, e.Fingerprint)
		require.Less(t, r.carriedAt[e.Fingerprint]-at, unit.Second)
	}
}

func TestAWideCancelIsUrgentOnlyIfAnOrderLiesBetweenItAndTheLast(t *testing.T) {
	r := newRig(t)
	r.haltWithRoom(0)
	quote := func(market unit.Market) *envelope.Envelope { return r.envelope(1, massQuote(market, 1)...) }
	before, first, between, again, second := quote(3), quote(3), quote(3), quote(3), quote(3)
	r.hear(second)
	r.hear(first)
	for _, c := range []struct {
		what     string
		e        *envelope.Envelope
		isUrgent bool
	}{
		{"older than both ladders", before, false},
		{"of another market", quote(2), false},
		{"after the first ladder", between, true},
		{"with no ladder since that one", again, false},
		{"after the second ladder", quote(3), true},
		{"of everything", r.envelope(1, cancelAll), true},
		{"of everything again", r.envelope(1, cancelAll), false},
	} {
		_ = r.offer(c.e)
		require.Equal(t, c.isUrgent, r.hasCarried(c.e), c.what)
	}
}

// Anyone can replay a cancel that reaches only the account's oldest order.
func TestAnOldWideCancelClaimsNoLaterOrder(t *testing.T) {
	r := newRig(t)
	r.rest(1, r.envelope(1, place).Nonce)
	old := r.envelope(1, cancelAll)
	r.rest(1, r.envelope(1, place).Nonce)
	r.haltWithRoom(0)
	for _, e := range []*envelope.Envelope{old, r.envelope(1, cancelAll)} {
		require.NoError(t, r.offer(e))
		require.True(t, r.hasCarried(e))
	}
}

func TestAccountsTakeTurnsByWork(t *testing.T) {
	r := newRig(t)
	var id unit.ID
	queue := func(from, cancels int) {
		actions := make([]envelope.Action, cancels)
		for i := range actions {
			id++
			r.rest(from, id)
			actions[i] = cancel(id)
		}
		require.NoError(t, r.Offer(r.envelope(from, actions...), r.now))
	}
	r.haltWithRoom(0)
	for range 20 {
		queue(1, 100)
		queue(2, 1)
	}
	r.drain()
	require.Equal(t, account(2), r.carried[20].Account, "all of the light account's go before the heavy one's second")
}

package gate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A queuedValidator has a real Queue, with an empty book and room for everything.
type queuedValidator struct {
	*validator
	queue *admission.Queue
}

func clock() unit.Time { return unit.TimeOf(time.Now()) }

func newQueuedValidator() *queuedValidator {
	v := &queuedValidator{validator: newValidator(traders())}
	v.queue = admission.New(0, v.state.Genesis().Rules.NonceBehind)
	v.queue.Adopt(admission.NewBook(), clock(), clock()-60*unit.Second)
	v.queue.SetTerms(admission.Terms{Rate: 100_000, Total: 100_000, CutTime: clock()})
	return v
}

func (v *queuedValidator) Admits(e *envelope.Envelope) error { return v.queue.Check(e, clock()) }

func (v *queuedValidator) Keep(e *envelope.Envelope, isBacklog bool) (bool, error) {
	return v.queue.Keep(e, isBacklog, clock())
}

func (v *queuedValidator) Publish(e *envelope.Envelope) error {
	verdict := v.queue.Offer(e, clock())
	for next := v.queue.Next(lane.MaxBlockWork, clock()); next != nil; next = v.queue.Next(lane.MaxBlockWork, clock()) {
		v.lane = append(v.lane, next)
	}
	return verdict
}

func TestABacklogCostsSignatureChecksOnlyForCancelsOfOpenOrders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newQueuedValidator()
		g, from := New(v), trusted(t)
		callerOf(from).good.Store(trustedAfter)
		late := func(actions ...envelope.Action) string {
			v.nonce += envelope.MaxActions
			raw := testkit.Sign(testkit.Key("ana"), v.nonce, actions...).Raw
			return codesOf(g.Admit(from, []Arrival{{Raw: raw, GivesWayAt: time.Now().Add(-time.Millisecond)}})().Errors)
		}
		for _, id := range []unit.ID{7, 8} {
			resting := []block.Outcome{{ID: id, Status: block.Resting}}
			v.queue.Followed([]block.Statement{{Account: testkit.Address("ana"), Outcomes: resting}}, []match.Terms{{}})
		}

		equal(t, "an order", late(buy), "overloaded")
		equal(t, "a cancel of an open order", late(cancelOf(7)), "received")
		equal(t, "one beside an order", late(cancelOf(8), buy), "placements_shed")
		equal(t, "envelopes in the lane", len(v.lane), 2)
		equal(t, "the second lacks its order", v.lane[1].CancelsOnly, true)

		// One in eight is checked all the same. The chance that it is half of these is below one in 10^36.
		const shed = 200
		var codes string
		for i := range unit.ID(shed) {
			codes += late(cancelOf(100+i), buy)
		}
		equal(t, "cancels of orders that were shed, each beside an order", strings.Count(codes, "placements_shed"), shed)
		equal(t, "most of those are only kept", len(v.lane) < shed/2, true)

		equal(t, "an order in time", admit(from, g, v.sign("ana", buy).Raw), "received")
	})
}

func TestAnEnvelopeThatIsHeldAsABackupIsCarriedOnceItComesUnflagged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newQueuedValidator()
		g, raw := New(v), v.sign("ana", buy).Raw
		backup := func() string { return codesOf(g.Admit(trusted(t), []Arrival{{Raw: raw, IsBackup: true}})().Errors) }
		equal(t, "the backup", backup(), "received")
		equal(t, "again", backup(), "replayed")
		equal(t, "envelopes in the lane", len(v.lane), 0)
		equal(t, "unflagged", admit(trusted(t), g, raw), "received")
		equal(t, "envelopes in the lane", len(v.lane), 1)
	})
}

// On a starved host a wait for the check takes a tenth of a second, however few signatures it has.
func TestWhatIsShedDoesNotUseUpItsSendersTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(traders())
		g, order := New(v), v.sign("ana", buy).Raw
		var backlog [][]byte
		for range 4 {
			backlog = append(backlog, slices.Repeat([][]byte{order}, g.verifier.turnSize())...)
			backlog = append(backlog, v.sign("ana", cancelAll).Raw)
		}
		late := arrivals(backlog...)
		for i := range late {
			late[i].GivesWayAt = time.Now().Add(-time.Millisecond)
		}
		began := time.Now()
		g.Admit(trusted(t), late)()
		equal(t, "cancels in the lane", len(v.lane), 4)
		equal(t, "waits for the check", time.Since(began)/poolLinger, 1)
	})
}

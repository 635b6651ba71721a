package report

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (s *script) refusedCancel(ms int, order block.Party, code refusal.Code) {
	s.send(ms, maker, envelope.Action{Kind: envelope.Cancel, Target: order.Order}, code)
}

// receive records a further receipt for the latest request.
func (s *script) receive(ms int, v unit.Validator) {
	s.Add(&record.Receipts{At: at(ms), Validator: v, Items: []record.Receipt{{Request: s.requests - 1}}})
}

func TestAReceiptDoesNotMakeAMessageAccepted(t *testing.T) {
	s := newScript(t)
	s.quote(11_000)
	s.outcome(12_500, s.quote(12_000), block.Dropped, refusal.CancelOnly)

	// The cancel gives the refused order an outcome, but only the cancel was accepted.
	shed := s.send(13_000, maker, envelope.Action{Kind: envelope.Place}, refusal.PlacementsShed)
	s.cancel(14_000, shed)
	s.outcome(14_500, shed, block.Cancelled, refusal.None)

	p := s.phases()[0]
	s.equal("offered and accepted", []float64{p.OfferedPerS, p.AcceptedPerS}, []float64{0.4, 0.1})
	s.equal("refusals", p.Refusals, map[string]int{"cancel_only": 1, "placements_shed": 1})
	s.equal("cancel_ms", p.CancelMS.Count, 0)
}

func TestUsefulCancels(t *testing.T) {
	s := newScript(t)
	var orders []block.Party
	for i := range 100 { // enough that the history forgets those that have ended
		orders = append(orders, s.rest(1000+i))
		if i < 10 || i == 99 {
			s.outcome(1400+i, orders[i], block.Expired, refusal.None)
		}
	}
	s.refusedCancel(11_000, orders[0], refusal.Overloaded)
	s.refusedCancel(11_001, orders[99], refusal.Overloaded)
	s.refusedCancel(12_000, orders[10], refusal.Overloaded)
	s.refusedCancel(12_001, orders[11], refusal.PlacementsShed)
	s.refusedCancel(12_002, orders[12], refusal.Replayed)
	s.refusedCancel(12_003, orders[13], refusal.Overloaded)
	s.receive(12_100, 1)
	s.outcome(12_503, orders[13], block.Cancelled, refusal.None)
	s.outcome(13_000, orders[10], block.Expired, refusal.None) // too late to make its cancel useless

	p := s.phases()[0]
	s.equal("useful cancels", p.UsefulCancels, UsefulCancels{
		Sent: 4, Refused: 1, RefusedByCode: map[string]int{"overloaded": 1}, RefusedButReceived: 1,
		MS: Latency{P50: never, P99: never, Max: never, Count: 4},
	})
	s.equal("accepted: two of ended orders, and one with an outcome", p.AcceptedPerS, 0.3)
}

func TestAnOrderIsLeftOpenOnlyIfItsClientWouldHaveSeenItEnd(t *testing.T) {
	s := newScript(t)
	beforeTheGap := s.rest(1000)
	s.Add(&record.Gap{At: at(2000), Account: maker, From: 1400, To: 1900})
	afterIt := s.rest(3000)
	s.refusedCancel(11_000, beforeTheGap, refusal.UnknownOutcome)
	s.refusedCancel(11_001, afterIt, refusal.UnknownOutcome)

	useful := s.phases()[0].UsefulCancels
	s.equal("refused, left open and unwatched", []int{useful.Refused, useful.LeftOpen, useful.Unwatched}, []int{2, 1, 1})
}

func TestAStaleFillIsExcusedOnlyIfNoSoundValidatorHadTheCancel(t *testing.T) {
	s := newScript(t)
	early, lost, resent := s.rest(1000), s.rest(1001), s.rest(1002)
	s.validator = 3 // which crashes at 15 s
	s.refusedCancel(12_000, early, refusal.Overloaded)
	s.cancel(14_000, lost)
	s.cancel(14_500, resent)
	s.receive(15_100, 0)
	s.validator = 0
	for i, order := range []block.Party{early, lost, resent, s.rest(16_000)} {
		s.fill(19_000+i, order, s.cross(18_000+i))
	}

	p := s.phases()[0]
	s.equal("stale and excused", []int{p.StaleFills, p.ExcusedStaleFills}, []int{2, 1})
	s.equal("stale_fill_share", p.StaleFillShare, 2.0/3)
}

func TestAPauseExcusesOnlyWhileTheOthersTrade(t *testing.T) {
	const file = `
network.validators = 4
accounts.count = 2
phase = [{duration_s = 100}]
fault = [
  {kind = "pause", at_s = 10, duration_s = 10, of_f = [0, 1]},
  {kind = "pause", at_s = 30, duration_s = 10, of_n = [0, 0.5]},
  {kind = "partition", at_s = 50, duration_s = 10, of_n = [0.25, 1]},
  {kind = "gossip_cut", at_s = 70, duration_s = 10, of_f = [0, 1]},
]`
	w, err := workload.Parse([]byte(file), workload.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	faults := newFaultSchedule(w, []int{0, 1, 2, 3})
	for _, c := range []struct {
		validator unit.Validator
		second    time.Duration
		want      bool
	}{
		{0, 5, false}, {0, 9, true}, {0, 15, true}, {1, 15, false}, {0, 20, false},
		{0, 29, false}, {0, 35, false}, {0, 55, true}, {1, 55, false}, {0, 75, false},
	} {
		when := c.second * time.Second
		if got := faults.excuses(c.validator, when, when); got != c.want {
			t.Errorf("validator %d at %v: excused is %v", c.validator, when, got)
		}
	}
}

func TestCancelOnlyBlocksAreCountedAndTimed(t *testing.T) {
	s := newScript(t)
	for i, ms := range []int{9000, 19_000, 19_500, 21_000, 22_000} {
		header := &block.Header{CancelOnly: i == 1 || i == 2}
		s.Add(&record.Commit{At: at(ms), Height: unit.Height(i + 1), Header: header})
	}
	phases := s.phases()
	s.equal("the first phase", phases[0].CancelOnly, CancelOnly{Blocks: 2, Seconds: 1})
	s.equal("the second", phases[1].CancelOnly, CancelOnly{Seconds: 1})
}

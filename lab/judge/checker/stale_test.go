package checker

import (
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// staleStory has a quote that rests in block 1, and is taken in block 7. No block reads its cancel, which is
// signed just after block 2. With halts, blocks 3 and 4 are empty, and 5 is cancel-only.
func staleStory(t *testing.T, halts bool) *story {
	s := blankStory(t, func(g *genesis.Genesis) {
		g.Rules.HaltGap = 2 * interval
		g.Accounts = []genesis.Account{
			{Address: testkit.Address("ben"), Collateral: 100_000 * unit.USD},
			{Address: testkit.Address("cy"), Collateral: 100_000 * unit.USD},
		}
	})
	s.place("ben", "quote", envelope.Order{Side: unit.Sell, Size: 10, Price: 100_100})
	s.commit(100_000)
	s.commit(100_000)
	s.send("ben", "cancel", envelope.Action{Kind: envelope.Cancel, Target: s.ids["quote"]})
	s.read = len(s.sent)
	if halts {
		s.blocks = append(s.blocks, nil, nil)
	}
	for len(s.blocks) < 6 {
		s.commit(100_000)
	}
	s.place("cy", "taker", envelope.Order{Side: unit.Buy, Size: 10, Price: 100_100, TimeInForce: envelope.IOC})
	s.commit(100_000)
	return s
}

// answerCancel has a validator answer the cancel of a staleStory.
func (r *telling) answerCancel(validator unit.Validator, at unit.Time, code refusal.Code) {
	item := record.Receipt{Request: r.sentAs("cancel").Request, Refusal: code}
	r.log = append(r.log, &record.Receipts{At: at, Validator: validator, Items: []record.Receipt{item}})
}

func TestAFillIsStaleIfAnHonestNodeHadReceivedItsCancel(t *testing.T) {
	t.Parallel()
	const second = unit.Second
	const passedOver, inHalt = "before the taker", "in a halt"
	// These happen at so many seconds. Block h is cut at 5h, so a halt lasts from 10 to 25, and the taker is signed at 30.
	type event func(*telling)
	answered := func(validator unit.Validator, at unit.Time, code refusal.Code) event {
		return func(r *telling) { r.answerCancel(validator, r.time(0)+at, code) }
	}
	received := answered(1, 20*second, refusal.None)
	struck := func(kind workload.FaultKind, from, to unit.Time, validators ...int) event {
		return func(r *telling) {
			f := record.Fault{Kind: kind, Validators: validators, Began: r.time(0) + from, Ended: r.time(0) + to}
			r.network.Faults = append(r.network.Faults, f)
		}
	}
	twoDown := struck(workload.Crash, 10*second, 24*second, 2, 3)
	allKilled := struck(workload.Crash, 10*second, 11*second, 0, 1, 2, 3)
	flooded := func(r *telling) {
		flood := &record.Sent{Bogus: true, At: r.time(4), Validator: 1, Actions: slices.Repeat(r.sentAs("cancel").Actions, 100)}
		r.log = append(r.log, slices.Repeat([]record.Entry{flood}, 500)...)
	}
	for name, c := range map[string]struct {
		halts  bool
		events []event
		want   string // in the evidence, if there should be any
	}{
		"passed over":                    {false, []event{received}, passedOver},
		"passed over with f down":        {false, []event{received, struck(workload.Crash, 0, 40*second, 3)}, passedOver},
		"passed over by a liar":          {false, []event{received, struck(workload.Lie, 0, 40*second, 3)}, passedOver},
		"1.1 s ahead of the taker":       {false, []event{answered(1, 28900*unit.Millisecond, refusal.None)}, passedOver},
		"0.9 s ahead of the taker":       {false, []event{answered(1, 29100*unit.Millisecond, refusal.None)}, ""},
		"never answered":                 {false, nil, ""},
		"refused":                        {false, []event{answered(1, 20*second, refusal.CatchingUp)}, ""},
		"received by a liar":             {false, []event{received, struck(workload.Lie, 0, second, 1)}, ""},
		"and by an honest validator too": {false, []event{received, struck(workload.Lie, 0, second, 1), answered(2, 21*second, refusal.None)}, passedOver},
		"its validator crashes":          {false, []event{received, struck(workload.Crash, 21*second, 22*second, 1)}, passedOver},
		"its validator is cut off":       {false, []event{received, struck(workload.Partition, 19*second, 40*second, 0, 2, 3)}, passedOver},
		"over f lag":                     {false, []event{received, struck(workload.GossipDelay, 0, 40*second, 2, 3)}, passedOver},
		"two lose their disks":           {false, []event{received, struck(workload.Wipe, 21*second, 22*second, 1, 2)}, ""},
		"one lies, one loses its disk":   {false, []event{received, struck(workload.Lie, 0, second, 3), struck(workload.Wipe, 21*second, 22*second, 1)}, ""},
		"its lane is over its quota":     {false, []event{received, flooded}, passedOver},
		"its lane has no room":           {false, []event{answered(1, 20*second, refusal.PlacementsShed)}, passedOver},

		"received in a halt":                {true, []event{received, twoDown}, inHalt},
		"received without its placements":   {true, []event{answered(1, 20*second, refusal.PlacementsShed), twoDown}, inHalt},
		"received after a kill of all":      {true, []event{received, allKilled}, inHalt},
		"received before a kill of all":     {true, []event{answered(1, 10*second+10, refusal.None), allKilled}, inHalt},
		"its validator stays away":          {true, []event{received, twoDown, struck(workload.Crash, 21*second, 40*second, 1)}, passedOver},
		"its validator loses its disk":      {true, []event{received, twoDown, struck(workload.Wipe, 21*second, 22*second, 1)}, passedOver},
		"never answered in a halt":          {true, []event{twoDown}, ""},
		"received after the halt":           {true, []event{answered(1, 26*second, refusal.None), twoDown}, passedOver},
		"its validator crashes in the halt": {true, []event{received, twoDown, struck(workload.Crash, 21*second, 22*second, 1)}, inHalt},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := staleStory(t, c.halts).tell()
			for _, happen := range c.events {
				happen(r)
			}
			v := must(r.judge())
			if v.Findings[NoStaleFill].Checked != 1 {
				t.Fatalf("the story is not as meant:\n%v", v)
			}
			got := strings.Join(v.Findings[NoStaleFill].Evidence, "\n")
			if !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("want %q, got\n%v", c.want, v)
			}
			if isExcused := slices.Contains(v.Excuses[:StaleBeyondF+1], 1); isExcused != (c.want == "") {
				t.Errorf("the fill must be either blamed or excused:\n%v", v)
			}
		})
	}
}

// receiveEarlyCancel has validator 1 receive a cancel of a1 in the usual story, 5 s before c1 comes to take it.
func receiveEarlyCancel(r *telling) {
	cancel := *r.sentAs("cancel a1")
	cancel.Request = uint64(len(r.sent))
	cancel.Nonce = unit.ID(r.time(1) + unit.Millisecond)
	receipts := &record.Receipts{At: r.time(1) + 2*unit.Millisecond, Validator: 1, Items: []record.Receipt{{Request: cancel.Request}}}
	r.log = slices.Insert[[]record.Entry, record.Entry](r.log, 1, &cancel, receipts)
}

package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const timelineZero = 1000 * unit.Second

// faultOfOne strikes validator 0 from one second of a timeline to another.
func faultOfOne(kind workload.FaultKind, from, to float64) record.Fault {
	at := func(second float64) unit.Time { return timelineZero + unit.Time(second*float64(unit.Second)) }
	return record.Fault{Kind: kind, Validators: []int{0}, Began: at(from), Ended: at(to)}
}

// judgeTimeline checks the progress of four validators. Each character is one second,
// at whose end comes a block that gives a client a fill (o), an ordinary one that does not (n or q), a cancel-only one (c),
// or none (-). A crossing order is sent in every second but a quiet one (q).
func judgeTimeline(seconds string, faults ...record.Fault) *Verdict {
	file := fmt.Appendf(nil, "scale = 0.002\nphase = [{ duration_s = %d }]", len(seconds))
	run := &record.Run{Genesis: testkit.Genesis(validators, 1), Workload: must(workload.Parse(file, workload.Overrides{}))}
	run.Genesis.Rules.HaltGap = 5 * unit.Second
	run.Zero = timelineZero
	c := &checker{Run: run, Verdict: new(Verdict), network: &record.Network{Faults: faults}, liar: make([]bool, validators)}
	c.chain = newChain(run, c.liar, c.Verdict)
	r := &replay{checker: c}
	for i, kind := range seconds {
		if kind != 'q' {
			c.trades.noteSent(&record.Sent{At: timelineZero + unit.Time(i)*unit.Second, Crossing: []byte{0}})
		}
		if kind == '-' {
			continue
		}
		c.chain.height++
		header := &block.Header{Height: c.chain.height, Time: timelineZero + unit.Time(i+1)*unit.Second, CancelOnly: kind == 'c'}
		c.chain.blocks[header.Height] = []*committed{{height: header.Height, header: header, seen: header.Time}}
		r.checkCancelOnly(header)
		if kind == 'o' {
			c.trades.noteDelivery(&record.Delivery{At: header.Time, Height: header.Height, Fills: []record.HeldFill{{Fill: block.Fill{Kind: block.Trade}}}})
		}
	}
	c.checkProgress()
	return c.Verdict
}

type timelineCase struct {
	seconds string
	faults  []record.Fault
	kept    bool
}

func judgeTimelines(t *testing.T, p Promise, cases map[string]timelineCase) {
	t.Helper()
	for name, c := range cases {
		found := judgeTimeline(c.seconds, c.faults...).Findings[p]
		if kept := found.Violations == 0; kept != c.kept {
			t.Errorf("%s: that %v is kept is %v, with the evidence %q", name, p, kept, found.Evidence)
		}
	}
}

func TestTradingTakesBlocksInWhichAnOrderCanFill(t *testing.T) {
	repeat := strings.Repeat
	twoDown := faultOfOne(workload.Crash, 1, 60)
	twoDown.Validators = []int{0, 1}
	judgeTimelines(t, Trading, map[string]timelineCase{
		"a halt and a spell of 15 s together":        {"o------" + repeat("c", 8) + "o", nil, true},
		"a halt, and the longest spell after it":     {"o------" + repeat("c", 20) + "o", nil, false},
		"a spell after too many were down":           {"o" + repeat("-", 60) + repeat("c", 20) + "o", []record.Fault{twoDown}, true},
		"every cut follows a halt":                   {"o" + repeat("------c", 20), nil, false},
		"cuts come 14 s apart":                       {"o" + repeat(repeat("-", 13)+"c", 5), nil, false},
		"ordinary blocks between halts fill nothing": {"o" + repeat("------cn", 5), nil, false},
		"slow blocks stretch a spell":                {"o" + repeat("---c", 12) + "o", nil, false},
	})
}

func TestTradingTakesFillsThatClientsReallyGet(t *testing.T) {
	repeat := strings.Repeat
	downAndLagging := []record.Fault{faultOfOne(workload.Crash, 1, 60), faultOfOne(workload.GossipDelay, 1, 60)}
	downAndLagging[1].Validators = []int{1}
	downAndTwo := func(kind workload.FaultKind) []record.Fault {
		two := faultOfOne(kind, 1, 60)
		two.Validators = []int{1, 2}
		return []record.Fault{downAndLagging[0], two}
	}
	twoDown := faultOfOne(workload.Crash, 1, 5)
	twoDown.Validators = []int{0, 1}
	judgeTimelines(t, Trading, map[string]timelineCase{
		"15 s without a fill":                 {"o" + repeat("n", 14) + "o", nil, true},
		"16 s without a fill":                 {"o" + repeat("n", 15) + "o", nil, false},
		"the same with one down and one late": {"o" + repeat("n", 15) + "o", downAndLagging, false},
		"with one down and two late":          {"o" + repeat("n", 15) + "o", downAndTwo(workload.GossipDelay), false},
		"with one down and two unserved":      {"o" + repeat("n", 15) + "o", downAndTwo(workload.GossipCut), false},
		"no fill to the end":                  {"o" + repeat("n", 16), nil, false},
		"nobody sends a crossing order":       {"o" + repeat("q", 40) + "no", nil, true},
		"25 s after too many were down":       {"o----" + repeat("n", 24) + "o", []record.Fault{twoDown}, true},
		"35 s after too many were down":       {"o----" + repeat("n", 34) + "o", []record.Fault{twoDown}, false},
	})
}

func TestTheUsualPaceMustReturnAndLast(t *testing.T) {
	repeat := strings.Repeat
	before := repeat("o", 10)
	lie := []record.Fault{faultOfOne(workload.Lie, 10, 20)}
	lieAndLag := append(lie, faultOfOne(workload.GossipDelay, 15, 20.01))
	crash := []record.Fault{faultOfOne(workload.Crash, 10, 20)}
	judgeTimelines(t, Recovers, map[string]timelineCase{
		"the usual pace after a lie":          {repeat("o", 40), lie, true},
		"cancel-only blocks after a lie":      {repeat("o", 28) + repeat("c", 12), lie, false},
		"a lag ends a moment after the lie":   {before + repeat("---o", 8), lieAndLag, false},
		"slow for a minute after a crash":     {before + repeat("---o", 17) + repeat("o", 60), crash, true},
		"slow for good after a crash":         {before + repeat("---o", 30), crash, false},
		"a collapse 80 s after a crash ended": {repeat("o", 100) + repeat("---o", 8), crash, false},
	})
}

func TestALastingLossOfAThirdOfThePaceIsCaught(t *testing.T) {
	seconds := strings.Repeat("o", 10) + strings.Repeat("oo-", 60)
	judgeTimelines(t, Recovers, map[string]timelineCase{
		"two thirds of the pace": {seconds, []record.Fault{faultOfOne(workload.Crash, 10, 20)}, false},
		"a machine that is busy for 40 s": {
			seconds[:100] + strings.Repeat("o", 10) + seconds[110:150] + strings.Repeat("o", 40),
			[]record.Fault{faultOfOne(workload.Crash, 10, 20)}, true,
		},
	})
}

// P47 promises the usual pace 10 s after a lie.
func TestTwoThirdsOfThePaceSoonAfterALieIsCaught(t *testing.T) {
	seconds := strings.Repeat("o", 10) + strings.Repeat("oo-", 10)
	judgeTimelines(t, Recovers, map[string]timelineCase{
		"two thirds of the pace": {seconds, []record.Fault{faultOfOne(workload.Lie, 10, 20)}, false},
	})
}

// A stall that lasts just as long as a tolerable fault would have lasted for ever if the fault had.
func TestAStallForTheWholeOfAShortFaultIsCaught(t *testing.T) {
	seconds := strings.Repeat("o", 10) + strings.Repeat("-", 13) + strings.Repeat("o", 10)
	judgeTimelines(t, Trading, map[string]timelineCase{
		"one is cut off for 13 s":     {seconds, []record.Fault{faultOfOne(workload.Partition, 10, 23)}, false},
		"a stall that ends by itself": {seconds, []record.Fault{faultOfOne(workload.Partition, 10, 30)}, true},
	})
}

func TestNoGapBetweenBlocksIsOverTenSeconds(t *testing.T) {
	gap := func(seconds int) string { return strings.Repeat("o", 20) + strings.Repeat("-", seconds-1) + "ooo" }
	oneDown := faultOfOne(workload.Crash, 1, 60)
	twoDown := faultOfOne(workload.Crash, 20, 21)
	twoDown.Validators = []int{0, 1}
	judgeTimelines(t, Live, map[string]timelineCase{
		"10 s":                      {gap(10), []record.Fault{oneDown}, true},
		"11 s":                      {gap(11), []record.Fault{oneDown}, false},
		"16 s, as too many restart": {gap(16), []record.Fault{twoDown}, true},
		"17 s, as too many restart": {gap(17), []record.Fault{twoDown}, false},
	})
}

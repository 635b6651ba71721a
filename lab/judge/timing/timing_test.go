package timing

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Any two validators are 50 ms apart.
const twelveApart = `
network = {validators = 12, regions = ["here"], rtt_ms = [[100]]}
accounts.count = 24
book.resting_orders = 200
phase = [{duration_s = 10}]
`

const (
	zero = 1000 * unit.Second
	// The clock of this validator is so far ahead, and its disk takes so much longer to store a block.
	skewed, skew     = 1, 30
	slowDisk, slowBy = 11, 200
	proposer, origin = 0, skewed
)

// writeRun leaves the record of one order, which is sent at 900 ms. Its block is cut at 1,100, after a cut and a round that failed.
func writeRun(t *testing.T) string {
	dir := t.TempDir()
	w, err := workload.Parse([]byte(twelveApart), workload.Overrides{})
	require.NoError(t, err)
	g, err := network.Genesis(w, time.Now())
	require.NoError(t, err)
	log, err := record.Create(dir, w, g)
	require.NoError(t, err)
	require.NoError(t, log.SetZero(zero))
	require.NoError(t, log.Close())
	require.NoError(t, os.Mkdir(filepath.Join(dir, record.LogsDir), 0o755))

	clocks := record.Clocks{Readings: [][]record.ClockReading{nil, {{Ahead: skew * unit.Millisecond}}}, HostOf: make([]int, 12)}
	clocks.HostOf[skewed] = 1
	require.NoError(t, record.WriteNetwork(dir, &record.Network{Clocks: clocks}, nil))
	for v := range 12 {
		require.NoError(t, record.AppendTrace(dir, v, eventsOf(v)))
	}
	const ms = time.Millisecond
	require.NoError(t, record.WriteCrossings(dir, []record.Crossing{
		{Account: 1, AccountKey: 5, ID: 77, Scheduled: 900 * ms, Sent: 901 * ms, Held: 1400 * ms, Height: 2, ToldBy: origin},
		{Account: 2, AccountKey: 6, ID: 77, Scheduled: 900 * ms, Sent: 901 * ms, Held: 1400 * ms, Height: 2, ToldBy: origin},
	}))
	return dir
}

func eventsOf(v int) (events []record.Event) {
	clock := func(v int, ms unit.Time) unit.Time {
		if v == skewed {
			ms += skew
		}
		return zero + ms*unit.Millisecond
	}
	add := func(name string, ms unit.Time, of uint64, key int64) {
		events = append(events, record.Event{Name: name, At: clock(v, ms), Of: of, Key: key, CPU: 2 * (ms * unit.Millisecond).Duration()})
	}
	const lostCut, cut, round = 500, 1100, 1
	add("asked", 550, 2, lostCut)
	add("prevoted", 600, 2, 0)
	switch v {
	case origin:
		add("admitted", 955, 77, 5)
		add("sealed", 975, 77, 5)
	case proposer:
		add("verified", 1040, origin, int64(clock(origin, 975)))
		add("cut", 1100, 2, cut)
		add("matched", 1130, 2, cut)
		add("proposed", 1140, 2, cut)
	}
	for name, ms := range map[string]unit.Time{"asked": 1150, "ready": 1150, "read": 1155, "computed": 1175, "matched": 1180, "received": 1195, "checked": 1196} {
		add(name, ms, 2, cut)
	}
	for name, ms := range map[string]unit.Time{"arrived": 1192, "prevoted": 1200, "polka": 1257, "precommitted": 1260, "decided": 1312} {
		add(name, ms, 2, round)
	}
	if v == slowDisk {
		add("committed", 1320+slowBy, 2, cut)
	} else {
		add("committed", 1320, 2, cut)
	}
	return events
}

func TestTheTablesGiveBackAKnownRun(t *testing.T) {
	dir := writeRun(t)
	text, err := Write(dir)
	require.NoError(t, err)
	for _, want := range []string{
		"1 filled and were traced, and 1 were not",
		"| it is admitted | 54 | 50 |", "| it is sealed | 20 | 0.0 |", "| the proposer has verified it | 65 | 50 |",
		"| the cut of its block | 60 | 76 |", "| the proposer has matched it | 30 |", "| it is proposed | 10 |",
		"| a quorum has prevoted | 60 | 50 |", "| a quorum has precommitted | 60 | 50 |", "has a quorum's | 52 | 50 |",
		"| that has stored the block | 8.0 |", "| the client holds the fill | 80 | 50 |", "| **All** |  | 500 | 376 |",
		"| Has committed | 12 | 220 | 220 | 220 | 420 | 220 | 151 |",
		"| sending: prevotes | 50 | 23% | 2.0 |", "| computing: prevotes, and their queues | 7.0 |",
		"| 11 | here | 100% | 200 | its disk (100%) | on disk: the block (100%) |",
	} {
		require.Contains(t, text, want)
	}
	saved, err := os.ReadFile(filepath.Join(dir, File))
	require.NoError(t, err)
	require.Equal(t, text, string(saved))
}

// Bug 4300. Three liars trace their prevotes at once, and one of the nine that are honest prevotes 100 ms later.
func TestVotesThatLiarsWithholdAreNotBlamedOnAQueue(t *testing.T) {
	const ms = time.Millisecond
	lie := `fault = [{kind = "lie", at_s = 0, duration_s = 5, of_f = [0.0, 1.0], behaviours = ["vote_none"]}]`
	w, err := workload.Parse([]byte(twelveApart+lie), workload.Overrides{})
	require.NoError(t, err)
	r := &run{Workload: w, network: &record.Network{FaultOrder: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}}}
	b := &block{cut: time.Second, passed: map[string][]time.Duration{"prevoted": slices.Repeat([]time.Duration{1200 * ms}, 12)}}
	b.passed["prevoted"][11] = 1300 * ms
	for polka, want := range map[time.Duration]time.Duration{1253 * ms: 1250 * ms, 1353 * ms: 1350 * ms} {
		arrived, _ := r.quorumHeard(b, 5, "prevoted", polka)
		require.Equal(t, want, arrived)
	}
	b.cut = 6 * time.Second
	arrived, _ := r.quorumHeard(b, 5, "prevoted", 1353*ms)
	require.Equal(t, 1250*ms, arrived, "after the lies")
}

func TestADamagedTraceIsNamed(t *testing.T) {
	dir := writeRun(t)
	require.NoError(t, os.Truncate(record.TracePath(dir, 3), 20))
	_, err := Write(dir)
	require.ErrorContains(t, err, "validator-003.trace is damaged")
}

func TestAStepThatWasLeftOutOrOvertakenTakesNoTime(t *testing.T) {
	require.Equal(t, []time.Duration{1, 1, 4, 4, 6}, inOrder([]time.Duration{1, never, 9, 4, 6}))
}

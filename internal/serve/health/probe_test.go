package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAValidatorIsStuckOnlyIfTheChainGoesOnWithoutIt(t *testing.T) {
	for name, c := range map[string]struct {
		after   func(probes unit.Height) Ledger
		isStuck bool
	}{
		"it keeps up":             {func(n unit.Height) Ledger { return Ledger{Height: 20 * n, Proven: 20*n + 1} }, false},
		"the chain has halted":    {func(unit.Height) Ledger { return Ledger{Height: 9, Proven: 9} }, false},
		"nobody has later blocks": {func(n unit.Height) Ledger { return Ledger{Height: 9, Proven: min(n, 1) * 9000} }, false},
		"it catches up slowly":    {func(n unit.Height) Ledger { return Ledger{Height: n, Proven: 100 * n} }, false},
		"it fetches a ledger":     {func(n unit.Height) Ledger { return Ledger{Proven: 100 * n, Fetched: Progress{uint32(n), 99}} }, false},
		"it has retired":          {func(n unit.Height) Ledger { return Ledger{Height: 9, Proven: 100 * n, Retired: true} }, false},
		"it applies nothing":      {func(n unit.Height) Ledger { return Ledger{Height: 9, Proven: 20 * n} }, true},
	} {
		r := Report{Started: true}
		probe := Probe(func() Report { return r })
		var isStuck bool
		for n := range unit.Height(10) {
			r.Ledger = c.after(n)
			_, isStuck = probe()
			require.True(t, c.isStuck || !isStuck, name)
		}
		require.Equal(t, c.isStuck, isStuck, name)
		r.Ledger.Height++
		_, isStuck = probe()
		require.False(t, isStuck, "once it moves")
	}
}

// Bug 3949.
func TestABookIsStuckOnlyIfItStandsStillBesideCurrentOnes(t *testing.T) {
	for name, c := range map[string]struct {
		book        func(minutes unit.Height) Book
		othersPower int64
		isStuck     bool
	}{
		"it stands still":       {func(unit.Height) Book { return Book{Held: true, Height: 9} }, 3, true},
		"so do the others":      {func(unit.Height) Book { return Book{Held: true, Height: 9} }, 2, false},
		"it replays slowly":     {func(n unit.Height) Book { return Book{Held: true, Height: n} }, 3, false},
		"it fetches a snapshot": {func(n unit.Height) Book { return Book{Held: true, Fetched: Progress{uint32(n), 99}} }, 3, false},
		"it has none":           {func(unit.Height) Book { return Book{} }, 3, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := Report{Started: true, Network: Network{QuorumPower: 3, OthersPower: c.othersPower}}
			probe := Probe(func() Report { return r })
			var isStuck bool
			for n := range unit.Height(10) {
				r.Ledger, r.Book = Ledger{Height: 240 * n, Proven: 240 * n}, c.book(n)
				_, isStuck = probe()
				time.Sleep(time.Minute)
			}
			require.Equal(t, c.isStuck, isStuck, name)
		})
	}
}

func TestAnObserverThatHasReachedNobodyDoesNotCallItsPastWhole(t *testing.T) {
	r := Report{Started: true, Observer: &Observer{Upstreams: []Upstream{{Address: "a", Trouble: "refused"}}}}
	require.Contains(t, r.String(), "Whole past: no")
	r.Ledger.Current = true
	require.Contains(t, r.String(), "Whole past: yes")
}

func TestTheMetricsPassPrometheussLint(t *testing.T) {
	for _, observer := range []*Observer{nil, {}} {
		r := Report{
			Started: true, Observer: observer, Work: new(Work), Storage: Storage{DaysLeft: 1}, Machine: Machine{CertificateExpires: time.Now()},
			Prices: &feed.Summary{Sources: make([]feed.SourceSummary, 1), Markets: make([]feed.MarketSummary, 1)},
			Venue:  Venue{OpenInterest: make([]OpenInterest, 1)},
		}
		problems, err := testutil.CollectAndLint(collector(func() Report { return r }))
		require.NoError(t, err)
		require.Empty(t, problems)
	}
}

package feed

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestASummaryNamesEachSourceOnceAndSaysWhyItFails(t *testing.T) {
	now := time.Now()
	sum := judge([]Heard{
		{Name: "a.example", quotes: map[string]quote{"BTC": {bid: 5, ask: 5, at: now}}},
		{Name: "a.example", quotes: map[string]quote{"BTC": {bid: 5, ask: 5, at: now.Add(-time.Hour)}}},
		{Name: "okx", Failure: errors.New("it answered 451 \x1b[2J")},
	}, Trusting(""), testGenesis, now).Summary()
	require.Equal(t, []SourceSummary{{"a.example", 1, ""}, {"a.example#1", 0, "none of its quotes counts"}, {"okx", 0, `it answered 451 \x1b[2J`}}, sum.Sources)
	require.Equal(t, []string{"ETH"}, sum.Unpriced())
}

func TestAValidatorIsNeededForTheMarketsThatOnlyAQuorumReports(t *testing.T) {
	const now = 100 * unit.Second
	terms := &genesis.Genesis{
		Rules: genesis.DefaultRules(), Validators: genesis.Validators{{Power: 1}, {Power: 1}, {Power: 1}, {Power: 1}},
		Markets: []genesis.Market{{Name: "ALL"}, {Name: "THREE"}, {Name: "OTHERS"}, {Name: "STALE"}, {Name: "SETTLED", Settlement: 1}, {Name: "NEW"}},
	}
	reports := []*block.Report{
		{Time: now, Prices: []unit.Ticks{1, 1, 0, 1, 1}},
		{Time: now, Prices: []unit.Ticks{1, 1, 1, 1, 1}},
		{Time: now, Prices: []unit.Ticks{1, 1, 1, 0, 1}},
		{Time: now, Prices: []unit.Ticks{1, 0, 1, 0, 0}},
	}
	others := func(v int) bool { return v != 0 }
	require.Equal(t, []string{"THREE"}, StaleWithout(terms, reports, now, others))
	require.Equal(t, []string{"ALL", "THREE", "OTHERS"}, StaleWithout(terms, reports, now, func(v int) bool { return v > 1 }), "one has just stopped")
	reports[3].Time = now - terms.Rules.ReportLife - 1
	require.Equal(t, []string{"ALL", "THREE"}, StaleWithout(terms, reports, now, others))
}

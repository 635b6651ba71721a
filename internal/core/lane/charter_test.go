package lane_test

import (
	"reflect"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// underCharter is the first batch of a lane, as a peer judges it.
func underCharter(t *testing.T, g *genesis.Genesis, origin int, n charter.Number, a envelope.Action) lane.Checked {
	contents := &lane.Contents{Charter: n, Envelopes: []*envelope.Envelope{testkit.Sign(testkit.ValidatorKey(origin), 1, a)}}
	contents.Report = new(testkit.Report(origin, 1, []unit.Ticks{1}))
	sealed := lane.Seal(g.ChainID, testkit.ValidatorKey(origin), lane.Header{Origin: unit.Validator(origin), Number: 1}, contents)
	b, err := lane.Parse(sealed.Raw)
	if err != nil || b.Charter() != n {
		t.Fatalf("a batch of charter %d does not parse as one: %v", n, err)
	}
	checked := lane.Checked{Batch: b}
	lane.Verify(g, nil, []*lane.Checked{&checked})
	return checked
}

func TestABatchIsJudgedByItsCharter(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	short := testkit.Decree(g)
	short.Signatures = short.Signatures[1:]
	for name, c := range map[string]struct {
		charter charter.Number
		action  envelope.Action
		want    lane.Verdict
	}{
		"a cancel under the genesis": {0, envelope.Action{Kind: envelope.CancelAll}, lane.Sound},
		"a decree under the genesis": {0, testkit.Enact(testkit.Decree(g)), lane.Void},
		"a decree":                   {1, testkit.Enact(testkit.Decree(g)), lane.Sound},
		"a decree with no quorum":    {1, testkit.Enact(short), lane.Void},
	} {
		if got := underCharter(t, g, 0, c.charter, c.action).Verdict; got != c.want {
			t.Errorf("%s gets the verdict %d, not %d", name, got, c.want)
		}
	}
}

func TestABatchIsVoidBeforeItsCharterBegins(t *testing.T) {
	g := testkit.Genesis(4, 1)
	merge := func(void ...int) lane.Span {
		var batches []lane.Checked
		for origin, n := range []charter.Number{0, 1, 1<<32 - 1, 0} {
			batches = append(batches, underCharter(t, g, origin, n, envelope.Action{Kind: envelope.CancelAll}))
		}
		for _, origin := range void {
			batches[origin].Verdict = lane.Void
		}
		return lane.Merge(batches, 4)
	}
	shown := func(s lane.Span) []any { return []any{s.Reports, s.Envelopes, s.Origins, s.Work, s.Sound} }
	whole := merge()
	for n, want := range map[charter.Number]lane.Span{0: merge(1, 2), 1: merge(2), 1<<32 - 1: merge()} {
		if got := whole.Under(n); !reflect.DeepEqual(shown(got), shown(want)) {
			t.Errorf("under charter %d the lanes read are %v, not %v", n, got.Origins, want.Origins)
		}
	}
}

func TestAWriterThatIsBehindItsGateSealsADecreeSoundly(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(359, 1)) // whose quorum is the most signatures that a decree holds
	w := lane.NewWriter(g, 0, testkit.ValidatorKey(0), unit.Second)
	w.Add(testkit.Sign(testkit.Key("ana"), 1, testkit.Enact(testkit.Decree(g))))
	b, err := lane.Parse(w.Seal(unit.Second).Raw)
	if err != nil {
		t.Fatal(err)
	}
	checked := &lane.Checked{Batch: b}
	if lane.Verify(g, nil, []*lane.Checked{checked}); checked.Verdict != lane.Sound || len(checked.Contents.Envelopes) != 1 {
		t.Errorf("the verdict is %d", checked.Verdict)
	}
}

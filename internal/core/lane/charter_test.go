package lane_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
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
	lane.Verify(charter.Founding(g), nil, []*lane.Checked{&checked})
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
	for n, want := range map[charter.Number]lane.Span{0: merge(1, 2), 1: merge(2)} {
		if got, _ := whole.Under(charter.Founding(g), n); !reflect.DeepEqual(shown(got), shown(want)) {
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
	if lane.Verify(charter.Founding(g), nil, []*lane.Checked{checked}); checked.Verdict != lane.Sound || len(checked.Contents.Envelopes) != 1 {
		t.Errorf("the verdict is %d", checked.Verdict)
	}
}

// changed has a charter 2 that lists a market and replaces the custodians, and envelopes whose verdicts depend on that.
func changed(t *testing.T) (charters charter.History, inNewMarket, oldDeposit, newDeposit *envelope.Envelope) {
	charters = charter.Founding(testkit.WithOperators(testkit.Genesis(4, 1)))
	charters = charters.Enact(testkit.Amend(charters, charter.Amendment{Listings: testkit.Listing("NEW"), Custodians: testkit.NewCustodians()}), 1, &charters.Newest().Rules)
	wallet := testkit.Wallet("ana")
	m := &eip712.Message{Type: eip712.Cancel, Domain: "b", Nonce: uint64(testkit.Start.UnixMilli()), Items: []eip712.Item{{Asset: 1}}}
	inNewMarket, err := envelope.Wrap(charters.Newest(), m, wallet.Sign(m.Digest()), wallet.Address(), wallet.Address())
	if err != nil {
		t.Fatal(err)
	}
	ana := testkit.Key("ana")
	return charters, inNewMarket, testkit.Sign(ana, 1, testkit.Deposit(1, wallet.Address(), 1)), testkit.Sign(ana, 2, testkit.NewDeposit(1, wallet.Address(), 1))
}

func TestABlockReadsTheSameWhetherOrNotANodeKnewTheCharterOfABatch(t *testing.T) {
	charters, inNewMarket, oldDeposit, newDeposit := changed(t)
	for name, c := range map[string]struct {
		named, inForce charter.Number
		envelope       *envelope.Envelope
		isRead         bool
	}{
		"a request in the new market":      {2, 2, inNewMarket, true},
		"the same under the old charter":   {1, 2, inNewMarket, false},
		"the same before the charter":      {2, 1, inNewMarket, false},
		"the new custodians' deposit":      {2, 2, newDeposit, true},
		"the retired custodians' deposit":  {2, 2, oldDeposit, false},
		"theirs under their own charter":   {1, 2, oldDeposit, true},
		"a charter that has not been made": {3, 2, newDeposit, false},
	} {
		contents := &lane.Contents{Charter: c.named, Envelopes: []*envelope.Envelope{c.envelope}}
		b := lane.Seal(testkit.ChainID, testkit.ValidatorKey(0), lane.Header{Number: 1}, contents)
		for _, known := range []charter.History{charters, charters[:2]} {
			checked := lane.Checked{Batch: b}
			lane.Verify(known, nil, []*lane.Checked{&checked})
			span, _ := lane.Merge([]lane.Checked{checked}, 4).Under(charters, c.inForce)
			if isRead := len(span.Envelopes) == 1; isRead != c.isRead || span.Sound[0] != c.isRead {
				t.Errorf("%s: a node that knew %d charters reads %d envelopes", name, len(known), len(span.Envelopes))
			}
		}
	}
}

func TestAWriterSealsNothingThatItsCharterMakesVoid(t *testing.T) {
	charters, inNewMarket, oldDeposit, newDeposit := changed(t)
	for n, want := range map[charter.Number][]*envelope.Envelope{1: {oldDeposit}, 2: {inNewMarket, newDeposit}} {
		w := lane.NewWriter(charters.Terms(0), 0, testkit.ValidatorKey(0), unit.Second)
		for _, e := range []*envelope.Envelope{inNewMarket, oldDeposit, newDeposit} {
			w.Add(e)
		}
		w.Follow(charters, n)
		own := w.Seal(unit.Second)
		peers := lane.Checked{Batch: own.Batch}
		if lane.Verify(charters, nil, []*lane.Checked{&peers}); peers.Verdict != lane.Sound || !slices.Equal(own.Contents.Envelopes, want) {
			t.Errorf("under charter %d it seals %d envelopes, with the verdict %d", n, len(own.Contents.Envelopes), peers.Verdict)
		}
	}
}

func TestAnActionOfProtocol2IsSoundOnlyUnderIt(t *testing.T) {
	shrink := testkit.Sign(testkit.Key("ana"), 2, envelope.Action{Kind: envelope.Shrink, Target: 1, Order: envelope.Order{Size: 1}})
	requireSoundOnlyUnderProtocol2(t, testkit.Genesis(4, 1), shrink)
}

func TestARequestInASlotIsSoundOnlyUnderProtocol2(t *testing.T) {
	g := testkit.Genesis(4, 1)
	nonce, order := unit.ID(unit.TimeOf(testkit.Start)), testkit.Place(envelope.Order{Price: 1, Size: 1})
	requireSoundOnlyUnderProtocol2(t, g, testkit.Request(g, testkit.Wallet("bot"), testkit.Wallet("ana").Address(), nonce, nil, order))
}

func requireSoundOnlyUnderProtocol2(t *testing.T, g *genesis.Genesis, marked *envelope.Envelope) {
	t.Helper()
	unmarked := *marked
	unmarked.NeedsProtocol2 = false // so that the Writer stays at the genesis's charter, as a liar's could
	for e, want := range map[*envelope.Envelope]lane.Verdict{marked: lane.Sound, &unmarked: lane.Void} {
		w := lane.NewWriter(g, 0, testkit.ValidatorKey(0), unit.Second)
		w.Add(e)
		b, err := lane.Parse(w.Seal(unit.Second).Raw)
		if err != nil {
			t.Fatal(err)
		}
		checked := &lane.Checked{Batch: b}
		if lane.Verify(charter.Founding(g), nil, []*lane.Checked{checked}); checked.Verdict != want {
			t.Errorf("under charter %d the verdict is %d, and not %d", b.Charter(), checked.Verdict, want)
		}
	}
}

func TestASaltedPaymentIsSoundAndIsSealedOnlyUnderProtocol3(t *testing.T) {
	for protocol, want := range map[genesis.Protocol]lane.Verdict{genesis.Protocol2: lane.Void, genesis.Protocol3: lane.Sound, genesis.Newest: lane.Sound} {
		g, ana := testkit.Genesis(4, 1), testkit.Wallet("ana")
		g.Upgrade.Founding = protocol
		m := &eip712.Message{
			Type: eip712.Withdraw, Domain: genesis.OwnDomain(g.ChainID) + "#0123456789abcdef",
			Nonce: uint64(testkit.Start.UnixMilli()), Destination: "bank", Amount: "50",
		}
		payment, err := envelope.Wrap(g, m, ana.Sign(m.Digest()), ana.Address(), ana.Address())
		if err != nil {
			t.Fatal(err)
		}
		contents := &lane.Contents{Charter: charter.OfUpgrade, Envelopes: []*envelope.Envelope{payment}}
		forced := lane.Checked{Batch: lane.Seal(g.ChainID, testkit.ValidatorKey(0), lane.Header{Number: 1}, contents)}
		w := lane.NewWriter(g, 0, testkit.ValidatorKey(0), unit.Second)
		w.Add(payment)
		honest := lane.Checked{Batch: w.Seal(unit.Second).Batch}
		lane.Verify(charter.Founding(g), nil, []*lane.Checked{&forced, &honest})
		if forced.Verdict != want || honest.Verdict != lane.Sound {
			t.Fatalf("under protocol %d the payment's batch has the verdict %d, and a Writer's %d", protocol, forced.Verdict, honest.Verdict)
		}
		if isSealed := len(honest.Contents.Envelopes) == 1; isSealed != (want == lane.Sound) {
			t.Errorf("under protocol %d the payment is sealed: %v", protocol, isSealed)
		}
	}
}

func TestADepositThatNamesAnEpochIsSoundAndIsSealedOnlyUnderProtocol5(t *testing.T) {
	for protocol, want := range map[genesis.Protocol]lane.Verdict{genesis.Protocol4: lane.Void, genesis.Protocol5: lane.Sound} {
		g := testkit.Genesis(4, 1)
		g.Upgrade.Founding = protocol
		deposit := testkit.Sign(testkit.Key("courier"), 1, testkit.DepositIn(7, 1, testkit.Address("ana"), 10*unit.USD))
		contents := &lane.Contents{Charter: charter.OfUpgrade, Envelopes: []*envelope.Envelope{deposit}}
		forced := lane.Checked{Batch: lane.Seal(g.ChainID, testkit.ValidatorKey(0), lane.Header{Number: 1}, contents)}
		w := lane.NewWriter(g, 0, testkit.ValidatorKey(0), unit.Second)
		w.Follow(charter.Founding(g), charter.OfUpgrade)
		w.Add(deposit)
		honest := lane.Checked{Batch: w.Seal(unit.Second).Batch}
		lane.Verify(charter.Founding(g), nil, []*lane.Checked{&forced, &honest})
		if forced.Verdict != want || honest.Verdict != lane.Sound {
			t.Fatalf("under protocol %d the deposit's batch has the verdict %d, and a Writer's %d", protocol, forced.Verdict, honest.Verdict)
		}
		if isSealed := len(honest.Contents.Envelopes) == 1; isSealed != (want == lane.Sound) {
			t.Errorf("under protocol %d the deposit is sealed: %v", protocol, isSealed)
		}
	}
}

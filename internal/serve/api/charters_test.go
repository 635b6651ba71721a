package api

import (
	"errors"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestChartersAreProvedByTheNewestBlockWithAHeader(t *testing.T) {
	v := start(t, nil)
	v.Commit()
	empty := v.Apply(nil)
	outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
	defer outsider.Close()

	charters, asOf, err := outsider.Charters(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the height of the proof", asOf.Height, empty-1)
	equal(t, "the protocol", charters.ProtocolAt(empty), 3)
	proof := call(t, v.client().GetCharters, &pb.GetChartersRequest{}).Proof
	for i := range proof {
		if _, err := asOf.Charters(flip(proof, i)); !errors.Is(err, client.ErrBadProof) {
			t.Fatalf("a proof with byte %d changed: %v", i, err)
		}
	}
}

func TestAClientsTermsHaveOverriddenMarginsOnlyIfTheyBegan(t *testing.T) {
	const day = 24 * 3600 * unit.Second
	for decreedAfter, want := range map[unit.Time]unit.Decimal{0: 25_000, 3 * day: 40_000} {
		v := startWithOperators(t)
		present := v.Genesis.Markets[0].Margins()
		rise := present
		rise.From, rise.MaintenanceMargin = unit.TimeOf(time.Now())+2*day, 40_000
		v.Enact(charter.Amendment{Margins: charter.MarginChanges{charter.ChangeMargins("M0", rise)}})
		v.Pass(decreedAfter)
		state, _ := v.Ledger()
		decree := testkit.Amend(state.Charters(), charter.Amendment{Margins: charter.MarginChanges{charter.ChangeMargins("M0", present)}})
		sent := testkit.Sign(testkit.Key("clerk"), unit.ID(unit.TimeOf(time.Now())+decreedAfter), testkit.Enact(decree))
		equal(t, "whether the decree commits", v.Commit(sent).Body.Decree != nil, true)
		v.Pass(3 * day)
		v.Commit()

		outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
		defer outsider.Close()
		equal(t, "the client's margin", must(outsider.Terms(t.Context())).Markets[0].MaintenanceMargin, want)
		equal(t, "the node's", call(t, v.client().GetMarkets, &pb.GetMarketsRequest{}).Markets[0].MaintenanceMargin, want.String())
	}
}

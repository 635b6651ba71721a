package booksync

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestWhenAValidatorDespairsOfABook(t *testing.T) {
	const never = time.Duration(-1)
	for name, test := range map[string]struct {
		with, without int
		after         time.Duration
	}{
		"a quorum has none":                   {19, 41, noBooksWait},
		"f are down, and f have a book":       {19, 22, fewBooksWait},
		"f are down, and one has a book":      {1, 40, fewBooksWait},
		"f+1 claim a book, and give none":     {20, 40, unprovenWait},
		"only liars need be without a book":   {41, 19, never},
		"too few are in touch for any action": {0, 40, never},
	} {
		s := surveyOf(group{test.with, holding()}, group{test.without, transfer.Offer{}})
		var d despair
		began := time.Now()
		for waited := time.Duration(0); waited < time.Hour; waited += time.Second {
			want := test.after != never && waited >= test.after
			if got := d.enough(s, began.Add(waited)); got != want {
				t.Fatalf("%s: after %v it consents: %v", name, waited, got)
			}
		}
	}
}

func TestAMomentWithFewBooksIsNoGroundForAReset(t *testing.T) {
	enough, few := surveyOf(group{20, holding()}, group{22, transfer.Offer{}}), surveyOf(group{19, holding()}, group{22, transfer.Offer{}})
	var d despair
	began := time.Now()
	for waited := time.Duration(0); waited < unprovenWait; waited += time.Second {
		s := few
		if waited%fewBooksWait == 0 {
			s = enough
		}
		if d.enough(s, began.Add(waited)) {
			t.Fatalf("it consents after %v", waited)
		}
	}
}

// Two of four ask for a book, and can use none from before height 100. A liar signs one of the holder's checkpoints.
// The holder gives no copy for as long as it has signatures to pass on, so they must be of use.
func TestAHolderIsNotSatisfiedWithSignaturesThatTheAskersCannotUse(t *testing.T) {
	const liar, self, adoptsFrom = 2, 3, 100
	for signedHeight, isOfUse := range map[unit.Height]bool{adoptsFrom - 4: false, adoptsFrom: true} {
		g, quiet := signingGenesis(4, 1), slog.New(slog.DiscardHandler)
		cfg := Config{
			Node: peering.Node{Genesis: g, Self: self, Key: testkit.ValidatorKey(self), Control: silence{}, Head: watch.New(voter.Head{}), Dir: t.TempDir(), Replica: replica.New(replica.Config{Lanes: noLanes{}, Logger: quiet}, 0, ledger.New(g))},
		}
		h := &holder{seeker: newSeeker(cfg, nil), agent: newAgent(newDonor(cfg))}
		defer h.agent.Close()
		item, err := h.agent.Write(signedHeight, func(w io.Writer) error { return statesync.WriteLedger(w, ledger.New(g)) })
		if err != nil {
			t.Fatal(err)
		}
		h.agent.Restock(item)
		c := h.agent.Checkpoints()[0]
		h.agent.heard[liar] = attestations{{c, signature.Sign(testkit.ValidatorKey(liar), checkpointMessage(g.ChainID, c))}}
		stillAsking := time.Now().Add(time.Hour)
		h.agent.ration.Ask(0, transfer.Want{From: adoptsFrom}, 0, stillAsking)
		h.agent.ration.Ask(1, transfer.Want{From: adoptsFrom}, 0, stillAsking)

		if got := h.hasProvenCheckpoint(); got != isOfUse {
			t.Errorf("with signatures for height %d, the holder is satisfied: %v", signedHeight, got)
		}
	}
}

// silence is a mesh that carries nothing.
type silence struct{ mesh.Network }

func (silence) Broadcast(mesh.Kind, []byte) {}

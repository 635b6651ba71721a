package booksync

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestASignedCheckpointIsAlsoFetchedFromItsHonestSigner(t *testing.T) {
	const liar, holder = 2, 3
	g := signingGenesis(4, 1)
	c := transfer.Checkpoint{Height: 8, Chunks: block.List{Count: 1}}
	usual := transfer.Survey{Validators: g.Validators, Offers: map[unit.Validator]*transfer.Offer{0: {}, holder: {HasBook: true, Checkpoints: []transfer.Checkpoint{c}}}}
	for name, test := range map[string]struct {
		message []byte
		signers []int
		donors  []unit.Validator
	}{
		"signed by f+1":       {checkpointMessage(g.ChainID, c), []int{liar, holder}, []unit.Validator{liar, holder}},
		"signed by f":         {checkpointMessage(g.ChainID, c), []int{liar}, nil},
		"signed as an anchor": {anchorMessage(g.ChainID, c), []int{liar, holder}, nil},
	} {
		passedOn := certified{Checkpoint: c}
		for _, v := range test.signers {
			signed := signature.Sign(testkit.ValidatorKey(v), test.message)
			passedOn.Signers = append(passedOn.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: signed})
		}
		offers := newLoneOffers(Config{Node: peering.Node{Genesis: g}})
		offers.onCertified(liar, wire.AppendList(nil, []certified{passedOn}))
		if _, donors := offers.newest(usual, func(unit.Height) bool { return true }); !slices.Equal(donors, test.donors) {
			t.Errorf("%s: the donors are %v, want %v", name, donors, test.donors)
		}
	}
}

// The checkpoint's honest signer no longer offers it, and may even have discarded it.
func TestLiarsCannotKeepASeekerBusyWithOldSignatures(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const liar, holder = 2, 3
		g := signingGenesis(4, 1)
		c := certified{Checkpoint: transfer.Checkpoint{Height: 8, Chunks: block.List{Count: 1}}}
		for _, v := range []int{liar, holder} {
			signed := signature.Sign(testkit.ValidatorKey(v), checkpointMessage(g.ChainID, c.Checkpoint))
			c.Signers = append(c.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: signed})
		}
		offers := newLoneOffers(Config{Node: peering.Node{Genesis: g}})
		donorsOfOfferBy := func(v int) []unit.Validator {
			offers.onCertified(v, wire.AppendList(nil, []certified{c}))
			_, donors := offers.newest(transfer.Survey{Validators: g.Validators}, func(unit.Height) bool { return true })
			return donors
		}
		if donors := donorsOfOfferBy(liar); !slices.Contains(donors, holder) {
			t.Errorf("the donors are %v, without the honest signer", donors)
		}
		offers.failed()

		time.Sleep(usualWait + abstainAfter + stalledFor + vouchWait)
		if donorsOfOfferBy(liar) != nil || !offers.hasPutOff() {
			t.Error("the liar is tried again before a holder has had time to begin a copy")
		}
		if donorsOfOfferBy(holder) == nil {
			t.Error("a peer whose offers have never failed is ignored")
		}
		time.Sleep(loneRest)
		if donorsOfOfferBy(liar) == nil || offers.hasPutOff() {
			t.Error("one failure is held against a peer for ever")
		}
	})
}

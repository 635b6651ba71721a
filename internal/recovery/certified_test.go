package recovery

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestASignedCheckpointIsAlsoFetchedFromItsHonestSigner(t *testing.T) {
	const liar, holder = 2, 3
	g := testkit.Genesis(4, 1)
	c := checkpoint{8, block.List{Count: 1}}
	usual := survey{g.Validators, map[unit.Validator]*offer{0: {}, holder: {true, []checkpoint{c}}}}
	for name, test := range map[string]struct {
		message []byte
		signers []int
		donors  []unit.Validator
	}{
		"signed by f+1":       {c.signed(g.ChainID), []int{liar, holder}, []unit.Validator{liar, holder}},
		"signed by f":         {c.signed(g.ChainID), []int{liar}, nil},
		"signed as an anchor": {c.signedAsAnchor(g.ChainID), []int{liar, holder}, nil},
	} {
		passedOn := certified{checkpoint: c}
		for _, v := range test.signers {
			signed := signature.Sign(testkit.ValidatorKey(v), test.message)
			passedOn.Signers = append(passedOn.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: signed})
		}
		offers := newCertifiedOffers(g)
		offers.onCertified(liar, wire.AppendList(nil, []certified{passedOn}))
		if _, donors := offers.newest(usual, func(unit.Height) bool { return true }); !slices.Equal(donors, test.donors) {
			t.Errorf("%s: the donors are %v, want %v", name, donors, test.donors)
		}
	}
}

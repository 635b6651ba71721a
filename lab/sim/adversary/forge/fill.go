package forge

import (
	"reflect"
	"slices"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fullList is how long Fill makes a list whose bound it does not know.
const fullList = 256

// Fill makes the message about as large or as costly as one of its kind may be, out of valid pieces.
func (d *Draft) Fill() {
	defer ignorePanic()
	switch m := d.value.(type) {
	case *batch:
		d.fillBatch(m)
	case *proposedBlock:
		d.fillEvidence(&m.Block)
	case *cmtcons.BlockPart:
		m.Part.Bytes = slices.Concat(m.Part.Bytes, make([]byte, types.BlockPartSizeBytes))[:types.BlockPartSizeBytes]
	default:
		fillLists(reflect.ValueOf(d.value).Elem())
	}
}

// fillBatch adds copies of one full envelope, which a liar signs as a trader, for as long as they fit.
func (d *Draft) fillBatch(b *batch) {
	if d.filler == nil {
		cancels := make([]envelope.Action, envelope.MaxActions)
		for i := range cancels {
			cancels[i] = envelope.Action{Kind: envelope.Cancel, Target: unit.ID(i + 1)}
		}
		trader := d.genesis.Validators[d.sender].Key.Address()
		e, err := envelope.Sign(d.genesis.ChainID, d.keys[d.sender], trader, unit.ID(b.Header.Stamp), cancels...)
		if err != nil {
			return
		}
		d.filler = e.Raw
	}
	for {
		fuller := *b
		fuller.Actions += envelope.MaxActions
		fuller.Envelopes = append(fuller.Envelopes, carried{Raw: slices.Clone(d.filler)})
		if _, err := lane.Parse(fuller.Append(nil)); err != nil {
			return
		}
		*b = fuller
	}
}

// fillEvidence adds true evidence of the liars' own double votes.
func (d *Draft) fillEvidence(b *cmtproto.Block) {
	for range dice.OneOf(1, 1, len(d.keys), 128) {
		voter := d.anyLiar()
		var votes [2]*types.Vote
		for i := range votes {
			at := &cmtproto.Proposal{Height: max(b.Header.Height-1, 1), BlockID: b.Header.LastBlockId}
			at.BlockID.Hash = randomBytes(len(unit.Hash{}))
			votes[i], _ = types.VoteFromProto(d.newVote(at, cmtproto.PrevoteType, voter))
		}
		evidence, err := types.NewDuplicateVoteEvidence(votes[0], votes[1], b.Header.Time, d.set)
		if err != nil {
			return
		}
		encoded, _ := types.EvidenceToProto(evidence) // fails only for an unknown type
		b.Evidence.Evidence = append(b.Evidence.Evidence, *encoded)
	}
}

func fillLists(v reflect.Value) {
	for i := range v.NumField() {
		list := v.Field(i)
		if list.Kind() != reflect.Slice || list.Len() == 0 {
			continue
		}
		for j := 0; list.Len() < fullList; j++ {
			list.Set(reflect.Append(list, list.Index(j)))
		}
	}
}

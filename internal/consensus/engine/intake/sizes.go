package intake

import (
	"fmt"

	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

const (
	// MaxEvidenceBytes is the room in a block for proofs of double voting.
	MaxEvidenceBytes = 64 << 10
	// MaxTxs is the most transactions in a block.
	MaxTxs = 16 << 10
)

// checkSizes bounds the memory that decoding a block's shell can take. Without it, two
// bytes could stand for an empty signature that takes a hundred.
func (r Rules) checkSizes(shell []byte) error {
	seats := r.Validators.Size() + r.RetiredSeats
	room := map[protowire.Number]int64{
		comet.HeaderField:     types.MaxHeaderBytes + int64(handover.LinksBytes+rota.MaxBytes(seats)+timeline.MaxBytes), // The app's hash carries those.
		comet.EvidenceField:   MaxEvidenceBytes,
		comet.LastCommitField: types.MaxCommitBytes(seats),
	}
	return eachField(shell, func(field protowire.Number, value []byte) error {
		if len(value) == 0 {
			return nil // It decodes to nothing, and must not grow the map.
		}
		room[field] -= int64(len(value))
		if room[field] < 0 {
			return fmt.Errorf("field %d of the block is unknown or too large", field)
		}
		return nil
	})
}

// CheckCommitSize bounds the memory that decoding a protobuf tendermint.types.Commit can take, to about a megabyte.
func CheckCommitSize(encoded []byte) error {
	const otherFields = 3 // the height, the round and the block's ID
	fields := 0
	return eachField(encoded, func(protowire.Number, []byte) error {
		fields++
		if fields > types.MaxVotesCount+otherFields {
			return fmt.Errorf("the commit has over %d signatures", types.MaxVotesCount)
		}
		return nil
	})
}

// eachField visits a protobuf message's fields, without decoding them. A field
// that has no length, such as a number, is visited with a nil value.
func eachField(message []byte, visit func(field protowire.Number, value []byte) error) error {
	for len(message) > 0 {
		field, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return fmt.Errorf("decoding a field: %w", protowire.ParseError(size))
		}
		var value []byte
		if kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			value, _ = protowire.ConsumeBytes(message[tagSize:])
		}
		if err := visit(field, value); err != nil {
			return err
		}
		message = message[size:]
	}
	return nil
}

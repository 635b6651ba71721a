// Package handover proves who validates each height, from the genesis alone.
//
// Every header names the validators of the next block by their hash. So the last header that one set of validators
// signs, with the keys behind that hash, passes the chain on to the next set. That pair is a Handover, and a History
// is all of them, checked. Nodes and clients judge a commit by the Set that the History gives for its height.
// Once too many of that Set have retired, a commit is not enough, and a Lineage must tie the block to a later one.
//
// A header covers only consensus keys and powers. Seats' numbers, names and other keys are in the charters.
package handover

import (
	"errors"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Handover is one set of validators' word on who follows it. Nothing in it is true until a History has added it.
type Handover struct {
	// SignedHeader is CometBFT's, in protobuf, of the last block of the set that leaves.
	SignedHeader []byte   `json:"signed_header"`
	Next         []Member `json:"next"`
}

// A Member is a validator, as far as a header proves it.
type Member struct {
	Key   unit.Key `json:"key"`
	Power int64    `json:"power"`
}

// Sitting lists those of the seats that have not been retired.
func Sitting(seats genesis.Validators) (members []Member) {
	for _, v := range seats {
		if v.Power > 0 {
			members = append(members, Member{v.Key, v.Power})
		}
	}
	return members
}

// Append encodes h.
func (h *Handover) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendBytes(b, h.SignedHeader), h.Next)
}

// Read decodes h.
func (h *Handover) Read(r *wire.Reader) {
	h.SignedHeader = r.Bytes(maxSignedHeaderBytes(genesis.MaxValidators))
	h.Next = wire.List[Member](r, genesis.MaxValidators)
}

// Append encodes m.
func (m *Member) Append(b []byte) []byte { return wire.AppendInt(append(b, m.Key[:]...), m.Power) }

// Read decodes m.
func (m *Member) Read(r *wire.Reader) {
	r.Fill(m.Key[:])
	m.Power = wire.Int[int64](r)
}

// Proto is h as the API gives it.
func (h *Handover) Proto() *halyardv1.Handover {
	message := &halyardv1.Handover{SignedHeader: h.SignedHeader}
	for _, m := range h.Next {
		message.Next = append(message.Next, &halyardv1.Member{Key: m.Key[:], Power: m.Power})
	}
	return message
}

// FromProto undoes Proto.
func FromProto(message *halyardv1.Handover) (Handover, error) {
	h := Handover{SignedHeader: message.GetSignedHeader()}
	for _, m := range message.GetNext() {
		if len(m.GetKey()) != len(unit.Key{}) {
			return Handover{}, errors.New("a handover has a key that is not 32 bytes long")
		}
		h.Next = append(h.Next, Member{unit.Key(m.Key), m.Power})
	}
	return h, nil
}

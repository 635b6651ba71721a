package envelope

import (
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Decode reads an envelope, which keeps raw. Its errors are refusals.
func Decode(raw []byte) (*Envelope, error) { return new(Decoder).Decode(raw) }

// A Decoder reads envelopes that will all be dropped together. They share their
// memory, which spares the garbage collector three objects for each.
type Decoder struct {
	reader    wire.Reader
	envelopes []Envelope
	actions   []Action
	nodes     []unit.Hash
}

// NewDecoder has room for about so many envelopes, of which so many are requests, with so much
// Weight in all. More cost only what Decode would.
func NewDecoder(envelopes, requests, weight int) *Decoder {
	// A request keeps its own actions and has no tree, so only the others' share of the actions needs room.
	native := envelopes - requests
	actions := max(weight-requests*RequestWeight, 0) * native / max(envelopes, 1)
	return &Decoder{
		envelopes: make([]Envelope, envelopes),
		actions:   make([]Action, actions),
		nodes:     make([]unit.Hash, max(2*actions-native/2, 0)),
	}
}

// IsRequest reports whether an encoded envelope says that it holds a Request.
func IsRequest(raw []byte) bool { return len(raw) > 0 && raw[0] == eip712Request }

// take returns n elements of room, or new ones if it has too few.
func take[T any](room *[]T, n int) []T {
	if len(*room) < n {
		return make([]T, n)
	}
	taken := (*room)[:n:n]
	*room = (*room)[n:]
	return taken
}

// Decode is the function of that name.
func (d *Decoder) Decode(raw []byte) (*Envelope, error) {
	if len(raw) > MaxBytes {
		return nil, refusal.Errorf(refusal.TooLarge, "envelope of %d bytes; send at most %d", len(raw), MaxBytes)
	}
	e, r := &take(&d.envelopes, 1)[0], &d.reader
	e.Raw, *r = raw, *wire.NewReader(raw)
	if e.Seal.read(r); e.Request != nil {
		e.Actions = e.Request.actions
		e.NeedsProtocol2 = e.Request.Slot != NoSlot || e.IsSalted()
	} else {
		d.readActions(e, r)
	}
	if err := r.Close(); err != nil {
		return nil, refusal.Errorf(refusal.Malformed, "envelope is %v", err)
	}
	e.Fingerprint = unit.FingerprintOf(raw)
	return e, nil
}

func (d *Decoder) readActions(e *Envelope, r *wire.Reader) {
	count := min(int(e.Count), len(r.Rest()))
	if count < int(e.Count) {
		r.Fail("cut short")
	}
	e.Actions = take(&d.actions, count)
	var ladder ladderReader
	e.Tree = merkle.BuildIn(take(&d.nodes, merkle.Size(count)), count, func(i int) unit.Hash {
		if i < ladder.end {
			return ladder.readLevel(r, e.Actions, i)
		}
		before := r.Rest()
		e.Actions[i].Read(r)
		e.NeedsProtocol2 = e.NeedsProtocol2 || e.Actions[i].Kind.needsProtocol2()
		if e.Actions[i].Kind == Decree && count > 1 {
			r.Fail("a decree must be alone in its envelope")
		}
		leaf := merkle.Leaf(before[:len(before)-len(r.Rest())])
		if e.NeedsProtocol2 {
			ladder.follow(r, e.Actions, i)
		}
		return leaf
	})
	if err := checkBrackets(e.Actions); err != nil {
		r.Fail("%v", err)
	}
	if e.NeedsProtocol2 {
		if err := checkOptions(e.Actions); err != nil {
			r.Fail("%v", err)
		}
	}
}

package lane

// An origin sends each batch with a signature.Hint for each ed25519 envelope. It works them out once, and spares all
// its peers a third of their checking. They are no part of the batch: nothing signs, hashes, keeps or trusts them.

import (
	"bytes"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// HintBytes is what each envelope adds to a batch's message.
	HintBytes = len(signature.Hint{})

	// A batch begins with its origin. A message with hints begins with this instead, and then has the hints and the batch.
	hintsMark uint64 = genesis.MaxValidators
)

// HintsOf gives those of a batch's envelopes, or nil if it has none to give.
func HintsOf(envelopes []*envelope.Envelope) []signature.Hint {
	signatures := make([]signature.Signature, 0, len(envelopes))
	for _, e := range envelopes {
		if e.Request == nil {
			signatures = append(signatures, e.Signature)
		}
	}
	return signature.Hints(signatures)
}

// WithHints is the message that carries b and its hints. Releases before protocol 4 cannot read one that has any.
func (b *Batch) WithHints(hints []signature.Hint) []byte {
	if len(hints) == 0 {
		return b.Raw
	}
	const openingBytes = 8
	msg := make([]byte, 0, openingBytes+len(hints)*HintBytes+len(b.Raw))
	msg = wire.AppendUint(wire.AppendUint(msg, hintsMark), uint64(len(hints)*HintBytes))
	for i := range hints {
		msg = append(msg, hints[i][:]...)
	}
	return append(msg, b.Raw...)
}

// Parse is Receive without the hints.
func Parse(msg []byte) (*Batch, error) {
	c, err := Receive(msg)
	return c.Batch, err
}

// Receive reads the header of the batch in a message, and hashes the batch. It may keep msg.
// Nothing in it is to be believed until Verify has passed it.
func Receive(msg []byte) (c Checked, err error) {
	r := wire.NewReader(msg)
	if wire.Uint[uint64](r) != hintsMark {
		c.Batch, err = parse(msg)
		return c, err
	}
	c.hints = r.Bytes(int(MaxBatchWork) * HintBytes)
	if len(r.Rest()) > int(MaxBatchWork+1)*BytesPerWork {
		r.Fail("batch is too large")
	}
	if err := r.Err(); err != nil {
		return Checked{}, err
	}
	// The batch is kept for long, and must not hold on to the hints' memory.
	if c.Batch, err = parse(bytes.Clone(r.Rest())); err != nil {
		return Checked{}, err
	}
	if len(c.hints) > c.actions*HintBytes {
		r.Fail("more hints than actions")
		return Checked{}, r.Err()
	}
	return c, nil
}

// nextHint removes the first of c's hints, or gives nil if none is left.
func (c *Checked) nextHint() (hint *signature.Hint) {
	if len(c.hints) >= HintBytes {
		hint, c.hints = (*signature.Hint)(c.hints), c.hints[HintBytes:]
	}
	return hint
}

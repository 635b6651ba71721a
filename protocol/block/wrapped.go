package block

// Released clients decode a whole body to prove the orders behind a fill, and would refuse a kind of action that they do
// not know. So an action of protocol 4 lies in the body inside one that they do know, and that no block could hold:
// a deposit of the number 0, from the zero key. Its Amount is the length of the excerpt, whose bytes fill the signatures of its attestations.

import (
	"bytes"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const partBytes = len(signature.Signature{})

// Attestations is how much of MaxAttestations an account action takes.
func Attestations(x *envelope.Excerpt) int {
	if x.Action.Kind.NeedsProtocol4() {
		return (len(x.Append(nil)) + partBytes - 1) / partBytes
	}
	return len(x.Action.Account.Attestations)
}

func appendActions(b []byte, actions []envelope.Excerpt) []byte {
	b = wire.AppendUint(b, uint64(len(actions)))
	for i := range actions {
		if x := &actions[i]; x.Action.Kind.NeedsProtocol4() {
			b = wrap(x).Append(b)
		} else {
			b = x.Append(b)
		}
	}
	return b
}

func wrap(x *envelope.Excerpt) *envelope.Excerpt {
	encoded := x.Append(nil)
	deposit := &envelope.AccountAction{Amount: unit.Micros(len(encoded))}
	for part := range slices.Chunk(encoded, partBytes) {
		var a envelope.Attestation
		copy(a.Signature[:], part)
		deposit.Attestations = append(deposit.Attestations, a)
	}
	return &envelope.Excerpt{Seal: envelope.Seal{Count: 1}, Action: envelope.Action{Kind: envelope.Deposit, Account: deposit}}
}

func readActions(r *wire.Reader) []envelope.Excerpt {
	actions := wire.List[envelope.Excerpt](r, MaxActions)
	for i := 0; i < len(actions) && r.Err() == nil; i++ {
		switch x := &actions[i]; {
		case x.Action.Kind.NeedsProtocol4():
			r.Fail("action %d is not wrapped", i)
		case x.Action.Kind == envelope.Deposit && x.Action.Account.Number == 0 && x.Key == unit.Key{}:
			if !unwrap(x) {
				r.Fail("action %d is wrongly wrapped", i)
			}
		}
	}
	return actions
}

// unwrap replaces x with what it holds, and reports whether it was just what wrap makes of that.
func unwrap(x *envelope.Excerpt) bool {
	var encoded []byte
	for _, a := range x.Action.Account.Attestations {
		encoded = append(encoded, a.Signature[:]...)
	}
	var inner envelope.Excerpt
	r := wire.NewReader(encoded)
	if inner.Read(r); r.Err() != nil || !inner.Action.Kind.NeedsProtocol4() || !bytes.Equal(wrap(&inner).Append(nil), x.Append(nil)) {
		return false
	}
	*x = inner
	return true
}

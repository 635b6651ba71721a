package ledger

import (
	"bytes"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Protocol is that of a Draft's block, or of the last block that changed a State. It decides both the rules
// of that block and the layout of the state's records.
func (h *head) Protocol() genesis.Protocol { return h.protocol }

// ProtocolAt is the protocol of the block at a height. It may be later than Protocol for the next block,
// and also for past ones, because empty blocks leave the state as it is.
func (h *head) ProtocolAt(height unit.Height) genesis.Protocol { return h.charters.ProtocolAt(height) }

// protocolTag and a number begin the head's record, except in protocol 1, where the genesis's hash comes first.
const protocolTag = "halyard/protocol"

func appendProtocol(b []byte, p genesis.Protocol) []byte {
	if p == genesis.Protocol1 {
		return b
	}
	return wire.AppendUint(append(b, protocolTag...), p)
}

func readProtocol(r *wire.Reader) genesis.Protocol {
	if !bytes.HasPrefix(r.Rest(), []byte(protocolTag)) {
		return genesis.Protocol1
	}
	r.Fill(make([]byte, len(protocolTag)))
	p := wire.Uint[genesis.Protocol](r)
	if p < genesis.Protocol2 {
		r.Fail("protocol %d has no tag", p)
	}
	return p
}

// checkProtocol refuses the head's record of a protocol that this binary lacks, whose layout it cannot know.
// The head comes first in the order of keys, so such a ledger is never taken for a malformed one.
func checkProtocol(headRecord []byte) error {
	if p := readProtocol(wire.NewReader(headRecord)); p > genesis.Newest {
		return &genesis.MissingProtocolError{Protocol: p}
	}
	return nil
}

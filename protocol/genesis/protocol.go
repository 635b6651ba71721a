package genesis

import (
	"cmp"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Protocol is one edition of the rules on which validators must agree. Any change to a root, a header,
// a batch's verdict or the order of proposers is a new one. A block is executed by the protocol of its height.
//
// A rule that differs between protocols compares the block's with the first that has the new behaviour:
//
//	if draft.Protocol() < genesis.Protocol2 {
type Protocol uint32

// The protocols that this binary can execute.
const (
	Protocol1 Protocol = 1 // kept only to replay and read the blocks that the first release made
	Protocol2 Protocol = 2
	Protocol3 Protocol = 3 // corrects rules of protocol 2, and encodes all that clients read as that does
	Protocol4 Protocol = 4 // adds floors, timelines and vaults. The clients of protocol 3 read its blocks
	Protocol5 Protocol = 5 // corrects rules of protocol 4. The clients of protocol 4 read its blocks
)

// Upgrade says where protocol 1 ends, and what follows it. It is kept beside the genesis, whose file and hash never change.
// The zero value is a network that has had the newest protocol from its first block.
type Upgrade struct {
	// Height is the first that is not of protocol 1.
	Height unit.Height
	// Founding is the first protocol of a network that never had protocol 1. Zero stands for Newest.
	Founding Protocol
	// Operators has, for each of the genesis's validators, the offline key with which its operator signs decrees.
	// A seat whose key is zero or missing cannot sign one.
	Operators []unit.Key
	// WithdrawalFee is that with which a network of protocol 4 or later is founded. A charter of its own sets it.
	WithdrawalFee unit.Micros
}

// Protocol is the one that begins at u's height. Only a decree begins a later one.
func (u *Upgrade) Protocol() Protocol {
	if u.Height > 1 {
		return Protocol2
	}
	return cmp.Or(u.Founding, Newest)
}

// IsProtocol1 reports whether the block at a height is from before the upgrade. Code that has a ledger
// asks that instead, since only the ledger knows where later protocols begin.
func (g *Genesis) IsProtocol1(height unit.Height) bool { return max(height, 1) < g.Upgrade.Height }

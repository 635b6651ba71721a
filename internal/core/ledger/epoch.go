package ledger

// The ledger forgets a credit that a rollback gives up, and cannot tell whether the reason for it still stands.
// So custodians may attest a deposit for one epoch only: see genesis.EpochGap.

import (
	"cmp"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// noteEpoch is for the block that follows one of that time.
func (d *Draft) noteEpoch(since unit.Time) {
	if d.protocol >= genesis.Protocol5 && (d.epoch == 0 || d.time-since > genesis.EpochGap) {
		d.epoch = d.time
	}
}

// isOfOtherEpoch reports whether a deposit names an epoch that is not the ledger's.
func (h *head) isOfOtherEpoch(deposit *envelope.AccountAction) bool {
	epoch := deposit.Epoch()
	return epoch != 0 && epoch != h.epoch
}

// ProveEpoch ties the epoch to the proof of the charters. It returns nil before protocol 5.
func (s *State) ProveEpoch() *block.EpochProof {
	if s = cmp.Or(s.viewOf, s); s.protocol < genesis.Protocol5 {
		return nil
	}
	return &block.EpochProof{Epoch: s.epoch, Rest: s.hashTables(s.tableRoots())}
}

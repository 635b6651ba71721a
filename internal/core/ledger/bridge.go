package ledger

// This file has what the ledger keeps for the custodians, from protocol 5.
//
// The ledger forgets a credit that a rollback gives up, and cannot tell whether the reason for it still stands.
// So custodians may attest a deposit for one epoch only: see genesis.EpochGap.
//
// A deposit that goes to the refund account is owed to its payer for as long as it takes, and blocks and history
// may be pruned. So the ledger lists those deposits for good.

import (
	"cmp"
	"iter"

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

// noteRefund is for a deposit that has been credited.
func (d *Draft) noteRefund(deposit *envelope.AccountAction) {
	if d.protocol >= genesis.Protocol5 && deposit.Address == block.RefundAccount {
		refund := block.Refund{Number: deposit.Number, Amount: deposit.Amount}
		d.registry.Set(refundSection.key(numberKey(d.refunds.Count)), refund.Append(nil))
		d.refunds = d.refunds.With(refund)
	}
}

// Refunds yields them in the order of their credits, but for so many of the first.
func (s *State) Refunds(skip uint64) iter.Seq[block.Refund] {
	return func(yield func(block.Refund) bool) {
		for _, e := range refundSection.entries(&s.registry, nil, numberKey(skip)) {
			if !yield(*decodeEntry[block.Refund](e)) {
				return
			}
		}
	}
}

// ProveToBridge ties the epoch and the refunds to the proof of the charters. It returns nil before protocol 5.
func (s *State) ProveToBridge() *block.BridgeProof {
	if s = cmp.Or(s.viewOf, s); s.protocol < genesis.Protocol5 {
		return nil
	}
	return s.bridgeProofWith(s.tableRoots())
}

func (h *head) bridgeProofWith(roots [][32]byte) *block.BridgeProof {
	return &block.BridgeProof{Epoch: h.epoch, Refunds: h.refunds, Rest: h.hashTables(roots)}
}

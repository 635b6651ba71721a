package ledger

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file says what may go on while a settlement takes more than one block.
//
// A complete plan depends only on the indexes and on its parties: the accounts that it has yet to close or to haircut.
// So the indexes stand, the parties wait, and everybody else trades. No winner can pass on a gain that it is to give back.

// WithSettlementShare is s with another bound on a block's share of a settlement, for it and the states that follow it.
// The share is a rule, so this is only for tests, which can then reach it with few accounts.
func (s *State) WithSettlementShare(fills int) *State {
	changed := *s
	changed.testedShare = fills
	return &changed
}

// settlementShare is how many of a plan's fills the block may make.
func (d *Draft) settlementShare() int {
	switch {
	case d.testedShare > 0:
		return d.testedShare
	case d.protocol < genesis.Protocol2:
		return block.MaxMatches
	case d.protocol < genesis.Protocol4:
		return block.MaxMatches / 2
	}
	return block.MaxBankruptcyFills
}

// settling reports whether the block is one of several that a settlement takes. Meanwhile prices stand still, and no
// payment is made, so that the invariant holds. That includes the last such block, whose prices are by then out of date.
func (d *Draft) settling() bool { return d.unsettled || d.parent.unsettled }

// settlementStopsTrading is true while the plan is being made, since it then depends on every account.
func (d *Draft) settlementStopsTrading() bool {
	return d.planningBlocks > 0 || d.settling() && d.protocol < genesis.Protocol2
}

func movesMoney(kind envelope.Kind) bool {
	switch kind {
	case envelope.Deposit, envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount, envelope.MoveMargin,
		envelope.OpenVault, envelope.VaultDeposit, envelope.VaultWithdraw, envelope.VaultDistribute, envelope.ClaimRewards:
		return true
	}
	return false
}

// AwaitsHandover reports whether an account is party to a planned fill that a later block will make. It may not trade until then.
func (d *Draft) AwaitsHandover(account unit.Address) bool {
	if d.lastPlaces == nil {
		return false
	}
	place, isParty := d.lastPlaces[account]
	return isParty && place >= d.nextPlace
}

// noteParties must follow the block's handovers. It goes through the plan only once for each settlement, or after a load.
func (d *Draft) noteParties() {
	if !d.unsettled {
		d.lastPlaces = nil
		return
	}
	for key := range d.waiting.Range(nil) {
		d.nextPlace = binary.BigEndian.Uint64(key)
		break
	}
	if d.lastPlaces != nil {
		return
	}
	d.lastPlaces = make(map[unit.Address]uint64, d.waiting.Len()/2)
	for key, h := range d.waiting.Range(nil) {
		place := binary.BigEndian.Uint64(key)
		d.lastPlaces[h.taker], d.lastPlaces[h.maker] = place, place
	}
}

// markDrifted makes stale each market whose standing index the reports no longer bear out.
// Whoever knew of a move beyond the maintenance margin could otherwise open a sure winner against a sure bankrupt.
func (d *Draft) markDrifted() {
	for i, reported := range d.reportedPrices() {
		if m := &d.markets[i]; !m.spec.IsSettled() {
			drift := max(min(reported, m.maxPrice)-m.index, m.index-reported)
			m.stale = m.stale || reported == 0 || drift > m.shareOfIndex(m.spec.MaintenanceMargin)
			m.notePeaks(d.time) // A stop that is armed meanwhile may fire at that index.
		}
	}
	d.noteStaleness()
}

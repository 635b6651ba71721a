package bridge

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

// watchSigners finds out whether a decree has changed the custodians and no order the signers, or the other way round.
// A program knows only its own keys for a pair, so it compares the lengths of the two lists and its own place in each.
// It also exports the fee of the same charter.
func (p *program) watchSigners(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	charters, asOf, err := p.ledger.Charters(ctx)
	if err != nil {
		return err
	}
	terms := charters.TermsAt(asOf.Height + 1)
	p.metrics.withdrawalFee.WithLabelValues().Set(dollars(terms.WithdrawalFee))
	custodians := terms.Custodians.Keys
	onLedger, inContract := slices.Index(custodians, keyfile.KeyOf(p.Key)), s.committee.Seat(contract.Signer.HotKey, p.HotKey.Address())
	p.metrics.outOfStep.Set(oneIf(len(custodians) != len(s.committee.Signers) || onLedger != inContract))
	return nil
}

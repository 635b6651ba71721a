package ledger

// Account actions are taken one at a time, and a custodian's signature takes as long as a hundred trades when it is checked alone.
// In a crash hundreds of deposits come in each block. So their signatures are checked beforehand, in batches and side by side.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// attestedDeposits are those that have been found Attested under some terms.
type attestedDeposits struct {
	terms    *genesis.Genesis
	deposits map[*envelope.AccountAction]bool
}

// depositsPerBatch is about where a batch stops getting cheaper for each.
const depositsPerBatch = 64

// ExpectDeposits checks now the signatures of deposits that Act is about to be given, and which must not change meanwhile.
// It takes only as many as a block could credit, and changes nothing but speed. Call it after Open.
func (d *Draft) ExpectDeposits(deposits []*envelope.AccountAction) {
	var wanted []*envelope.AccountAction
	numbers, signatures := map[uint64]bool{}, 0
	for _, a := range deposits {
		if len(wanted) < block.MaxActions && signatures+len(a.Attestations) <= block.MaxAttestations && !numbers[a.Number] && d.Creditable(a) {
			wanted, numbers[a.Number], signatures = append(wanted, a), true, signatures+len(a.Attestations)
		}
	}
	batches := slices.Collect(slices.Chunk(wanted, depositsPerBatch))
	areGood := make([]bool, len(batches))
	scanCrew.Each(len(batches), func(i int) {
		var batch signature.Batch
		areWellFormed := true
		for _, a := range batches[i] {
			areWellFormed = a.EnlistAttestations(&batch, d.genesis) && areWellFormed
		}
		areSigned, _ := batch.Verify()
		areGood[i] = areWellFormed && areSigned
	})
	d.attested = attestedDeposits{d.genesis, make(map[*envelope.AccountAction]bool, len(wanted))}
	for i, a := range wanted {
		d.attested.deposits[a] = areGood[i/depositsPerBatch]
	}
}

// isAttested is AccountAction.Attested under the block's terms.
func (d *Draft) isAttested(a *envelope.AccountAction) bool {
	return d.attested.terms == d.genesis && d.attested.deposits[a] || a.Attested(d.genesis)
}

// depositsIn lists those among a body's actions.
func depositsIn(actions []envelope.Excerpt) (deposits []*envelope.AccountAction) {
	for i := range actions {
		if a := &actions[i].Action; a.Kind == envelope.Deposit && a.Account != nil {
			deposits = append(deposits, a.Account)
		}
	}
	return deposits
}

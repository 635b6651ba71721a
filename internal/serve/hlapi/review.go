package hlapi

// A request is admitted by a ledger that may be a few seconds old. This file sees to it that none is refused by one.

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A signerLookup is what a ledger said of one possible signer of a request.
type signerLookup struct {
	signer, account unit.Address
	known           bool
}

func lookUpSigner(state *ledger.State, signer unit.Address) signerLookup {
	account, known := state.AccountOf(signer)
	return signerLookup{signer, account, known}
}

// signerLookups let a newer ledger be asked the same, without the cost of recovering the signers again.
type signerLookups []signerLookup

// recording returns the ledger's AccountOf, which also notes each answer.
func (all *signerLookups) recording(state *ledger.State) func(unit.Address) (unit.Address, bool) {
	return func(signer unit.Address) (unit.Address, bool) {
		found := lookUpSigner(state, signer)
		*all = append(*all, found)
		return found.account, found.known
	}
}

func (all signerLookups) differIn(state *ledger.State) bool {
	return slices.ContainsFunc(all, func(old signerLookup) bool { return lookUpSigner(state, old.signer) != old })
}

// review confirms the node's height before it gives a refusal that a later block could undo, or could show to be
// that of a repeat. It returns any other verdict at once.
// A request with noRoom is answered by a socket's reader, which must not wait.
func (s *Server) review(ctx context.Context, verdict error, signers signerLookups, noRoom error) error {
	if !gate.IsProvisional(verdict) && !canMeetARepeat(refusal.CodeOf(verdict)) {
		return verdict
	}
	if noRoom != nil {
		return noRoom
	}
	if _, err := s.Port.ConfirmBook(ctx); err != nil {
		return gate.ErrCatchingUp
	}
	if state, _ := s.Node.Ledger(); signers.differIn(state) {
		return gate.ErrWasBehind
	}
	return s.Port.Review(verdict)
}

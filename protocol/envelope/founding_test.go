package envelope_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnAttestationDoesNotOutliveItsNetwork(t *testing.T) {
	first, second := testkit.Genesis(4, 1), testkit.Genesis(4, 1)
	first.Custodians.Founding, second.Custodians.Founding = "first", "second"
	deposit := envelope.AccountAction{Number: 1, Address: testkit.Address("ana"), Amount: 100 * unit.USD}
	for i := range first.Custodians.Threshold {
		message := envelope.DepositMessage(first.AttestedChain(), deposit.Number, deposit.Address, deposit.Amount)
		signed := signature.Sign(testkit.CustodianKey(i), message)
		deposit.Attestations = append(deposit.Attestations, envelope.Attestation{Custodian: uint8(i), Signature: signed})
	}
	if !deposit.Attested(first) {
		t.Error("the attestations are not good on their own network")
	}
	if deposit.Attested(second) {
		t.Error("they are good on a network that was founded again with the same id and custodians")
	}
}

package ledger_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Without this bound, the deposits of many custodians could make a block too large to propose.
func TestABlockHoldsOnlySoManyAttestations(t *testing.T) {
	g := testkit.Genesis(4, 1)
	var keys []ed25519.PrivateKey
	g.Custodians.Keys = nil
	for i := range genesis.MaxCustodians {
		keys = append(keys, testkit.CustodianKey(i))
		g.Custodians.Keys = append(g.Custodians.Keys, signature.KeyOf(keys[i]))
	}
	c, to := newChain(t, g), testkit.Address("ana")
	deposit := func(number uint64) refusal.Code {
		a := envelope.AccountAction{Number: number, Address: to, Amount: 10 * unit.USD}
		message := envelope.DepositMessage(g.AttestedChain(), number, to, a.Amount)
		for i, key := range keys {
			a.Attestations = append(a.Attestations, envelope.Attestation{Custodian: uint8(i), Signature: signature.Sign(key, message)})
		}
		return c.do(to, envelope.Deposit, a)
	}
	const fit = block.MaxAttestations / genesis.MaxCustodians
	c.open(unit.Second, nil)
	for number := range uint64(fit) {
		if code := deposit(number + 1); code != refusal.None {
			t.Fatalf("deposit %d: %v", number+1, code)
		}
	}
	if code := deposit(fit + 1); code != refusal.BlockFull {
		t.Errorf("one more deposit: %v", code)
	}
}

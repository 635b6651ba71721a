package hlapi

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/payees"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
)

func TestTheTableOfPayees(t *testing.T) {
	var domain string
	v := newChain(t, func(g *genesis.Genesis) {
		g.EIP712, domain = genesis.OwnDomains(g.ChainID), genesis.OwnDomain(g.ChainID)
	}).serve()
	for _, row := range payees.Table(t) {
		for kind, isGood := range map[eip712.Type]bool{eip712.USDSend: row.IsPayee, eip712.Withdraw: row.IsDestination} {
			payment := &eip712.Message{Type: kind, Domain: domain, ChainID: 1, Nonce: uint64(v.nonce.Add(1)), Destination: row.Text, Amount: "20"}
			if answer := v.trade(signed{json: hyperliquid.SignMessage(ana, payment).JSON()}); (answer.at("status") == "ok") != isGood {
				t.Errorf("%s to %q, %s, is answered %s", kind, row.Text, row.Why, answer.at("response"))
			}
		}
	}
}

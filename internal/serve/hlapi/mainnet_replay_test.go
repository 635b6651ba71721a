package hlapi

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A network that takes Hyperliquid's clients need not take the signatures that move real money there. While it does, those
// clients sign for Mainnet here, and what anyone signed on Hyperliquid in the last half minute is good here too.
func TestAPaymentSignedForHyperliquidsMainnetIsNotMadeHere(t *testing.T) {
	for name, domains := range map[string]func(string) genesis.Domains{
		"control: the default of halyard genesis": genesis.OwnDomains, "a devnet, or --stock-domains": genesis.StockDomains,
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t, func(g *genesis.Genesis) { g.EIP712 = domains(g.ChainID) }).serve()
			const arbitrum = 42161
			payment := &eip712.Message{
				Type: eip712.USDSend, Domain: "Mainnet", ChainID: arbitrum, Nonce: uint64(v.nonce.Add(1)),
				Destination: ben.Address().String(), Amount: "5000",
			}
			if answer := v.trade(signed{json: hyperliquid.SignMessage(ana, payment).JSON()}); answer.at("status") == "ok" {
				t.Errorf("the payment was made, and its payee has %s", v.about(ben, "clearinghouseState").at("marginSummary.accountValue"))
			}
		})
	}
}

func TestWhoeverSignsForMainnetIsToldWhatToChange(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		v := newChain(t, func(g *genesis.Genesis) {
			if accepted {
				g.EIP712 = genesis.MainnetDomains(g.ChainID)
			}
		}).serve()
		order := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), buy(1, 990)))
		order.Domain = "a"
		payment := &eip712.Message{
			Type: eip712.USDSend, Domain: "Mainnet", ChainID: 1, Nonce: uint64(v.nonce.Add(1)), Destination: ben.Address().String(), Amount: "50",
		}
		for _, m := range []*eip712.Message{order, payment} {
			answer := v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
			isDone, isTold := answer.at("status") == "ok", strings.Contains(answer.at("response"), "sandboxMode")
			if isDone != accepted || isTold == accepted {
				t.Errorf("mainnet is accepted: %v, and %s is answered %s", accepted, m.Type, answer.text)
			}
		}
	}
}

package hlapi

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
)

func TestASignatureForHyperliquidsTestnetMovesNoRealMoney(t *testing.T) {
	stock := func(chainID string) func(*genesis.Genesis) {
		return func(g *genesis.Genesis) { g.ChainID, g.EIP712 = chainID, genesis.StockDomains(chainID) }
	}
	for name, c := range map[string]struct {
		found  func(*genesis.Genesis)
		chain  string
		counts bool
	}{
		"founded with --stock-domains":       {stock("main"), "Testnet", false},
		"the same, signed for its own chain": {stock("main"), "Halyard:main", true},
		"a devnet":                           {stock("devnet-1"), "Testnet", true},
		"a genesis with no other chain":      {func(g *genesis.Genesis) { g.EIP712.Chains = []string{"Testnet"} }, "Testnet", true},
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t, c.found).serve()
			sign := func(m eip712.Message) *hyperliquid.Request {
				m.Domain, m.ChainID, m.Nonce = c.chain, 1, uint64(v.nonce.Add(1))
				return hyperliquid.SignMessage(ana, &m)
			}
			for _, m := range []eip712.Message{
				{Type: eip712.Withdraw, Destination: ben.Address().String(), Amount: "50"},
				{Type: eip712.USDSend, Destination: ben.Address().String(), Amount: "50"},
				{Type: eip712.ApproveAgent, Address: nobody.Address(), Name: "bot"},
			} {
				if answer := v.trade(signed{json: sign(m).JSON()}); (answer.at("status") == "ok") != c.counts {
					t.Errorf("%s is answered %s", m.Type, answer.text)
				} else if !c.counts {
					answer.has("status", "err").says("response", "Halyard:main")
				}
				r := sign(m)
				pastTheGate := must(envelope.Wrap(v.Genesis, &r.Message, r.Signature, ana.Address(), ana.Address()))
				if done := len(v.Commit(pastTheGate).Body.Actions) > 0; done != c.counts {
					t.Errorf("%s that a liar has carried is done: %v", m.Type, done)
				}
			}
		})
	}
}

func TestASignatureForTheTestnetStillRemovesAWallet(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: nobody.Address(), Name: "bot"}})
	v.about(ana, "extraAgents").has("#", 1)
	removal := &eip712.Message{Type: eip712.ApproveAgent, Name: "bot", Domain: "Testnet", ChainID: 1, Nonce: uint64(v.nonce.Add(1))}
	v.trade(signed{json: hyperliquid.SignMessage(ana, removal).JSON()}).has("status", "ok")
	v.about(ana, "extraAgents").has("#", 0)
}

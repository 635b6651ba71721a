package main

import (
	"fmt"
	"log"
	"strings"

	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
)

// leaveVault opens a vault with a position, so that each request has to wait for its price. It returns the vault's address.
func (n *network) leaveVault() string {
	n.trade("vault open fund 1000 --lock 0s --key una")
	var listed struct{ Vaults []struct{ Address string } }
	check(answers.Call(n.validators[0].api, "ListVaults", "{}", &listed))
	vault := listed.Vaults[0].Address
	n.trade("vault deposit " + vault + " 400 --key sam")
	n.trade("order sell 1 SOL --price 150 --key tom")
	n.trade("order buy 1 SOL --price 150 --key una --account " + vault)
	return vault
}

// leaveRequests has one trader enter the vault and one leave it. Both requests must still wait when a protocol begins.
func (n *network) leaveRequests(vault string, begins uint64) {
	n.trade("vault deposit " + vault + " 500 --key tom")
	n.trade("vault withdraw " + vault + " 100 --key sam")
	if height := n.validators[0].status().Height; height >= begins {
		log.Panicf("the vault's requests came at block %d, after the protocol had begun", height)
	}
}

// checkRequestsWereServed requires that each was served once, from a height on.
func (n *network) checkRequestsWereServed(from uint64) {
	for trader, kind := range map[string]string{"tom": "vault_shares_issued", "sam": "vault_withdraw"} {
		await(trader+"'s request of the vault", func() error {
			var page struct {
				Transfers []struct {
					Kind   string
					Height uint64 `json:",string"`
				}
			}
			check(answers.Call(n.validators[0].api, "ListTransfers", fmt.Sprintf(`{"account":%q}`, n.address(trader)), &page))
			served := 0
			for _, t := range page.Transfers {
				if strings.HasPrefix(t.Kind, kind) && t.Height >= from {
					served++
				}
			}
			if served != 1 {
				return fmt.Errorf("the transfers are %+v", page.Transfers)
			}
			return nil
		})
	}
}

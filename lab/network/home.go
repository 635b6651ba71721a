package network

import (
	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/internal/feed"
	"github.com/halyard-exchange/halyard/lab/keyring"
)

// writeHome gives a validator an operator's default settings, but for where things are.
func (n *Network) writeHome(v *validator) error {
	own, c := n.wiring.listen[v.index], config.Default()
	c.Listen = config.Listen{
		API: own[apiPort].String(), Admin: own[adminPort].String(),
		Consensus: own[consensusPort].String(), Control: own[controlPort].String(), Orders: own[ordersPort].String(),
	}
	for to := range n.validators {
		c.Peers = append(c.Peers, config.Peer{
			Consensus: n.wiring.peer(v.index, to, consensusPort),
			Control:   n.wiring.peer(v.index, to, controlPort),
			Orders:    n.wiring.peer(v.index, to, ordersPort),
		})
	}
	c.Prices.Sources = []feed.Source{{Preset: "halyard", URL: n.index.url}}
	c.KeepOutcomes.Duration += n.Workload.Duration() // Collect reads them all
	return config.Write(v.home.Dir, c, n.Genesis, keyring.Validator(n.Workload.Seed, v.index))
}

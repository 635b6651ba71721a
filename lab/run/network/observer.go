package network

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// nameOf is the name of a node's home folder and log. An observer keeps its number, which follows the validators'.
func (n *Network) nameOf(node int) string {
	if n.Workload.Network.IsObserver(node) {
		return numbered(observerPrefix, node)
	}
	return validatorName(node)
}

// observerConfig is an observer's default settings, but for where things are, and that others may follow it.
func (n *Network) observerConfig(observer int) config.Config {
	var upstreams, heirs []string
	for seat, v := range n.seats {
		if node := n.Workload.NodeOf(seat); slices.Contains(n.Workload.Network.Upstreams(observer), node) && seat != node {
			heirs = append(heirs, v.Node().String()+"@"+n.wiring.upstream(observer, node, followPort+ofHeir))
		}
	}
	for _, v := range n.Workload.Network.Upstreams(observer) {
		upstreams = append(upstreams, n.Genesis.Validators[v].Node().String()+"@"+n.wiring.upstream(observer, v, followPort))
	}
	c, own := config.DefaultObserver(append(upstreams, heirs...)), n.wiring.listen[observer]
	c.Listen = config.Listen{API: own[apiPort].String(), Admin: own[adminPort].String(), Follow: own[followPort].String()}
	c.Follow.Strangers = 8 // for the crowd of lab/tree
	return c
}

// admitObservers opens a validator's follow port to the observers that are given it.
func (n *Network) admitObservers(c *config.Config, v *validator) {
	w := n.Workload
	for observer := w.Network.Validators; observer < w.Network.Nodes(); observer++ {
		if slices.Contains(w.Network.Upstreams(observer), v.index) {
			c.Listen.Follow = n.wiring.own(v.index, v.port(followPort)).String()
			c.Follow.Admit = append(c.Follow.Admit, signature.KeyOf(keyring.Observer(w.Seed, observer)))
		}
	}
}

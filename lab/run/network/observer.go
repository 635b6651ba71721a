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
	var upstreams []string
	for _, v := range n.Workload.Network.Upstreams(observer) {
		upstreams = append(upstreams, n.Genesis.Validators[v].Node().String()+"@"+n.wiring.upstream(observer, v))
	}
	c, own := config.DefaultObserver(upstreams), n.wiring.listen[observer]
	c.Listen = config.Listen{API: own[apiPort].String(), Admin: own[adminPort].String(), Follow: own[followPort].String()}
	c.Follow.Strangers = 8 // for the crowd of lab/tree
	return c
}

// admitObservers opens a validator's follow port to the observers that are given it.
func (n *Network) admitObservers(c *config.Config, validator int) {
	w := n.Workload
	for observer := w.Network.Validators; observer < w.Network.Nodes(); observer++ {
		if slices.Contains(w.Network.Upstreams(observer), validator) {
			c.Listen.Follow = n.wiring.listen[validator][followPort].String()
			c.Follow.Admit = append(c.Follow.Admit, signature.KeyOf(keyring.Observer(w.Seed, observer)))
		}
	}
}

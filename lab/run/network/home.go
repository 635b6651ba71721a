package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/lab/run/liar"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// Founding is the upgrade file of a network whose keys are those of package keyring.
func Founding(seed int64, g *genesis.Genesis) *upgrade.File {
	var founders []upgrade.Seat
	for i := range g.Validators {
		operator := signature.KeyOf(keyring.Operator(seed, i))
		founders = append(founders, upgrade.Founder(g.ChainID, keyring.Validator(seed, i), operator))
	}
	return upgrade.Founding(g.ChainID, founders)
}

func (n *Network) writeHomes() error {
	founding := Founding(n.Workload.Seed, n.Genesis)
	return n.each(func(v *validator) error { return n.writeHome(v, founding) })
}

func (n *Network) writeHome(v *validator, founding *upgrade.File) error {
	c, err := n.configOf(v)
	if err != nil {
		return err
	}
	if c.IsObserver() {
		return config.WriteObserver(v.home.Dir, c, n.Genesis, founding, keyring.Observer(n.Workload.Seed, v.index))
	}
	if err := config.Write(v.home.Dir, c, n.Genesis, founding, keyring.Validator(n.Workload.Seed, v.seat)); err != nil {
		return err
	}
	if err := errors.Join(liar.Foretell(v.home.Dir, n.seats), makeSecondMark(c.SecondMark, v)); err != nil {
		return err
	}
	if v.heir != nil {
		return n.writeHome(v.heir, founding)
	}
	if n.Part != nil && slices.Contains(n.Part.Outside, workload.PowerLoss) {
		syscall.Sync() // an operator's files have long been on disk when the power fails
	}
	return nil
}

// reviveHome readies a home whose machine has lost power. The index has a new port.
func (n *Network) reviveHome(v *validator) error {
	c, err := n.configOf(v)
	if err != nil {
		return err
	}
	return errors.Join(config.WriteConfig(v.home.Dir, c), v.forgetMemoryMarks())
}

// configOf is an operator's default settings, but for where things are and for n.Settings.
func (n *Network) configOf(v *validator) (c config.Config, err error) {
	if n.Workload.Network.IsObserver(v.index) {
		c = n.observerConfig(v.index)
	} else {
		c = n.validatorConfig(v)
		c.SecondMark, err = n.secondMarkOf(v)
	}
	c.KeepOutcomes.Duration += n.Workload.Duration() // Collect reads them all
	err = errors.Join(err, overrule(&c, n.Settings))
	return c, err
}

func (n *Network) validatorConfig(v *validator) config.Config {
	c := config.Default()
	var own [portCount]netip.AddrPort
	for p := range portCount {
		own[p] = n.wiring.own(v.index, v.port(p))
	}
	c.Listen = config.Listen{
		API: own[apiPort].String(), Admin: own[adminPort].String(),
		Consensus: own[consensusPort].String(), Control: own[controlPort].String(), Orders: own[ordersPort].String(),
	}
	peer := func(to int, whose port) config.Peer {
		return config.Peer{
			Consensus: n.wiring.peer(v.index, to, consensusPort+whose),
			Control:   n.wiring.peer(v.index, to, controlPort+whose),
			Orders:    n.wiring.peer(v.index, to, ordersPort+whose),
		}
	}
	for to := range n.Genesis.Validators {
		c.Peers = append(c.Peers, peer(to, 0))
	}
	c.Newcomer, c.Addresses = v.isHeir(), map[string]config.Peer{}
	for i, to := range n.Workload.Replaced() {
		c.Addresses[validatorName(len(c.Peers)+i)] = peer(to, ofHeir)
	}
	c.Prices.Settings = feed.Trusting(n.index.URL)
	n.admitObservers(&c, v)
	return c
}

// SettingsForClients are the lines of config.toml that a workload's clients need. Shipped clients
// stand for traders with an address each, but thousands of them share a machine. So the limits
// of one address are multiplied by their number, as an operator would do for a large customer.
func SettingsForClients(w *workload.Workload) []string {
	if !w.Clients.Shipped {
		return nil
	}
	limits, traders := config.Default().API, w.Accounts.Count
	return []string{
		fmt.Sprintf("api.connections_per_address=%d", traders*limits.ConnectionsPerAddress),
		fmt.Sprintf("api.calls_per_address=%d", traders*limits.CallsPerAddress),
		fmt.Sprintf("api.requests_per_second=%d", traders*limits.RequestsPerSecond),
	}
}

// CheckSettings says what is wrong with a Config's Settings.
func CheckSettings(settings []string) error { return overrule(new(config.Config), settings) }

func overrule(c *config.Config, settings []string) error {
	for _, line := range settings {
		if err := config.DecodeTOML([]byte(line), c); err != nil {
			return fmt.Errorf("%s is no line of a validator's config.toml: %w", line, err)
		}
	}
	return nil
}

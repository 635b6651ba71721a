package crowd

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	collateral = 100_000 * unit.USD
	// probe is the number of the key that compat/bench/probe.js signs with.
	probe = -1
)

// Found writes a genesis that funds so many bots, and a home folder for a validator on
// each host. Validator i takes five ports from port+5i, of which the first is its API.
//
// Rules and settings are the defaults, but for two. One machine stands in for
// all the bots, so no address is limited; and the only price source is the one that
// Run serves at the address prices.
func Found(dir string, hosts []string, port, bots int, prices string) (*genesis.Genesis, error) {
	g := &genesis.Genesis{
		ChainID: config.RandomChainID("crowd"), Time: time.Now().UTC().Truncate(time.Second),
		Rules: genesis.DefaultRules(), Markets: config.DefaultMarkets(),
	}
	g.EIP712 = genesis.StockDomains(g.ChainID)
	for bot := probe; bot < bots; bot++ {
		g.Accounts = append(g.Accounts, genesis.Account{Address: Key(bot).Address(), Collateral: collateral})
	}
	configs, peers := make([]config.Config, len(hosts)), make([]config.Peer, len(hosts))
	for i, host := range hosts {
		c := config.Default()
		c.Listen, peers[i] = config.Place(host, port+config.PortsEach*i)
		c.API.Exempt = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}
		c.Peers = peers
		c.Prices.Settings = feed.Trusting("http://" + prices)
		configs[i] = c
	}
	if err := config.Found(dir, g, configs); err != nil {
		return nil, fmt.Errorf("writing %s: %w", dir, err)
	}
	return g, nil
}

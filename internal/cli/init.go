package cli

import (
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/internal/devnet"
	"github.com/halyard-exchange/halyard/internal/feed"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type initFlags struct {
	stockDomains                     bool
	dir, chainID                     string
	hosts, prices, custodians, funds []string
	port, threshold                  int
}

func initCommand() *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init --hosts HOST,HOST,...",
		Short: "Make the keys, genesis and configs of a network that you run alone",
		Long: `Make a home folder for a validator on each host, and the genesis that they share.
That puts every secret key on this machine. Independent operators use "halyard enrol".

Each validator takes five ports, from --port up: the traders' API, the admin API
(loopback only), consensus, control and orders. A host that is listed again takes
the next five. To change markets or rules, edit genesis.json and copy it into
every home folder before the first start.`,
		Example: "  halyard init --dir net --hosts a.example,b.example,c.example,d.example",
		Args:    usage.Arguments(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.OutOrStdout()) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.hosts, "hosts", nil, "the name or IP address of each validator's machine")
	flags.StringVar(&f.chainID, "chain-id", "", "the network's name, which every signature covers (default: a random one)")
	flags.IntVar(&f.port, "port", 8080, "the first port on each host")
	pricesFlag(cmd, &f.prices)
	f.defineGenesis(cmd)
	return cmd
}

func pricesFlag(cmd *cobra.Command, prices *[]string) {
	cmd.Flags().StringSliceVar(prices, "prices", []string{"binance", "kraken", "okx"}, "price sources: presets (binance, coinbase, kraken, okx), or URLs that serve {\"BTC\":\"65000.5\",...}")
}

func (f *initFlags) defineGenesis(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "halyard-net", "the folder to write")
	flags.StringSliceVar(&f.custodians, "custodians", nil, "the public keys, in hex, that vouch for deposits")
	flags.IntVar(&f.threshold, "threshold", 0, "how many custodians must vouch for a deposit (default: a majority)")
	flags.BoolVar(&f.stockDomains, "stock-domains", false, "accept unmodified Hyperliquid clients, whose signatures are then good on Hyperliquid too")
	flags.StringArrayVar(&f.funds, "fund", nil, "start an account with collateral, as `ADDRESS=USD`; may be repeated")
}

func (f *initFlags) run(out io.Writer) error {
	g, err := f.genesis()
	if err != nil {
		return err
	}
	configs, apis, err := f.configs()
	if err != nil {
		return err
	}
	if err := config.Found(f.dir, g, configs); err != nil {
		return err
	}
	directory, err := devnet.Directory{Endpoints: apis}.Write(f.dir)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Made network %s. Copy each folder, which holds a secret key, to its host:\n\n", g.ChainID)
	for i, host := range f.hosts {
		fmt.Fprintf(out, "  %s:  halyard node --home %s\n", host, config.HomeOf(f.dir, i))
	}
	fmt.Fprintf(out, "\nTraders need %s and the genesis.json beside it.\n", directory)
	f.warn(out, g)
	return nil
}

// warn says what a new genesis risks.
func (f *initFlags) warn(out io.Writer, g *genesis.Genesis) {
	if f.stockDomains {
		fmt.Fprint(out, "\n"+replayWarning)
	}
	if len(g.Accounts) == 0 && len(g.Custodians.Keys) == 0 {
		fmt.Fprintln(out, "Nobody can ever hold money on this network: it was made without --fund or --custodians.")
	}
}

func (f *initFlags) genesis() (*genesis.Genesis, error) {
	accounts, err := parseFunds(f.funds)
	if err != nil {
		return nil, err
	}
	g := &genesis.Genesis{
		ChainID:    f.chainID,
		Time:       time.Now().UTC().Truncate(time.Second),
		Rules:      genesis.DefaultRules(),
		Markets:    devnet.Markets(),
		Custodians: genesis.Custodians{Keys: make([]unit.Key, len(f.custodians)), Threshold: f.threshold},
		Accounts:   accounts,
	}
	if g.ChainID == "" {
		g.ChainID = devnet.RandomChainID("halyard")
	}
	if g.EIP712 = genesis.OwnDomains(g.ChainID); f.stockDomains {
		g.EIP712 = genesis.StockDomains(g.ChainID)
	}
	for i, text := range f.custodians {
		if err := g.Custodians.Keys[i].UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("%w: --custodians: %w", usage.Err, err)
		}
	}
	if f.threshold == 0 && len(f.custodians) > 0 {
		g.Custodians.Threshold = len(f.custodians)/2 + 1
	}
	return g, nil
}

// configs returns each validator's config and the URL of its API.
func (f *initFlags) configs() (configs []config.Config, apis []string, err error) {
	if len(f.hosts) == 0 {
		return nil, nil, fmt.Errorf("%w: --hosts must list a machine for each validator", usage.Err)
	}
	var peers []config.Peer
	listed := map[string]int{}
	for _, host := range f.hosts {
		if !validHost(host) {
			return nil, nil, fmt.Errorf("%w: --hosts: %q is not a name or an IP address (set ports with --port)", usage.Err, host)
		}
		c, peer, err := placed(host, f.port+config.PortsEach*listed[host], f.prices)
		if err != nil {
			return nil, nil, err
		}
		listed[host]++
		configs, apis, peers = append(configs, c), append(apis, c.API.PublicURL), append(peers, peer)
	}
	for i := range configs {
		configs[i].Peers = peers
	}
	return configs, apis, nil
}

func validHost(host string) bool {
	return host != "" && !strings.ContainsAny(host, ":/ ") || net.ParseIP(host) != nil
}

// placed is the config, but for its peers, of a validator whose ports begin at
// first, and how those peers reach it.
func placed(host string, first int, prices []string) (config.Config, config.Peer, error) {
	c := config.Default()
	if first < 1 || first+config.PortsEach > 1<<16 {
		return c, config.Peer{}, fmt.Errorf("%w: --port leaves no room for the validators on %s", usage.Err, host)
	}
	listen, peer := config.Place(host, first)
	c.Listen, c.API.PublicURL, c.Prices.Sources = listen, "http://"+net.JoinHostPort(host, strconv.Itoa(first)), priceSources(prices)
	return c, peer, nil
}

func priceSources(names []string) (sources []feed.Source) {
	for _, name := range names {
		if strings.Contains(name, "://") {
			sources = append(sources, feed.Source{Preset: "halyard", URL: name})
		} else {
			sources = append(sources, feed.Source{Preset: name})
		}
	}
	return sources
}

// parseFunds reads the values of --fund.
func parseFunds(funds []string) ([]genesis.Account, error) {
	accounts := make([]genesis.Account, len(funds))
	for i, fund := range funds {
		address, usd, ok := strings.Cut(fund, "=")
		if !ok {
			return nil, fmt.Errorf("%w: --fund %s must be ADDRESS=USD", usage.Err, fund)
		}
		var err error
		if accounts[i].Address, err = unit.ParseAddress(address); err == nil {
			accounts[i].Collateral, err = unit.ParseMicros(usd)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: --fund: %w", usage.Err, err)
		}
	}
	return accounts, nil
}

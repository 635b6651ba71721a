package cli

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

type initFlags struct {
	genesisFlags
	hosts  []string
	prices priceFlags
	port   int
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
	f.prices.define(cmd)
	f.define(cmd)
	return cmd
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
	directory, err := config.Directory{Endpoints: apis}.Write(f.dir)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Made network %s. Copy each folder, which holds a secret key, to its host:\n\n", g.ChainID)
	for i, host := range f.hosts {
		fmt.Fprintf(out, "  %s:  halyard node --home %s\n", host, config.HomeOf(f.dir, i))
	}
	fmt.Fprintln(out, "\nIf the folders are copies, about two thirds of the validators then need `halyard go-ahead` for block 0, as their status will say.")
	fmt.Fprintf(out, "\nTraders need %s and the genesis.json beside it.\n", directory)
	fmt.Fprintf(out, "Keep %s offline: those keys sign decrees.\n", filepath.Join(f.dir, config.OperatorKeysFolder))
	f.warn(out, g)
	return nil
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
func placed(host string, first int, prices priceFlags) (config.Config, config.Peer, error) {
	c := config.Default()
	if first < 1 || first+config.PortsEach > 1<<16 {
		return c, config.Peer{}, fmt.Errorf("%w: --port leaves no room for the validators on %s", usage.Err, host)
	}
	listen, peer := config.Place(host, first)
	c.Listen = listen
	c.API.PublicURL = "http://" + net.JoinHostPort(host, strconv.Itoa(first))
	c.Prices.Settings = prices.settings()
	return c, peer, nil
}

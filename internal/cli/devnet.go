package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/trader"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/devnet"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/web"
)

func devnetCommand() *cobra.Command {
	var o devnet.Options
	var noBots bool
	var funds []string
	cmd := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole network on this machine",
		Long: `Run validator processes on loopback, with a simulated price feed, a faucet and a few
trading bots, until Ctrl-C. A folder that holds a devnet already is resumed; remove
it to start afresh.

To try a stop or a liquidation, hold a market's index at a price: POST
{"market":"ETH","price":"3140"} to /index at the faucet's address. Leave out the
price to let it go again.`,
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cmd.Flags().Changed("validators") && o.Validators == 0 {
				return fmt.Errorf("%w: --validators must be from 1 to %d", usage.Err, devnet.MaxValidators)
			}
			if o.Funds, err = parseFunds(funds); err != nil {
				return err
			}
			if o.Binary, err = os.Executable(); err != nil {
				return err
			}
			elsewhere := o.Dir != ""
			if o.Dir, err = devnetFolder(o.Dir); err != nil {
				return err
			}
			o.Bots, o.Out = !noBots, cmd.OutOrStdout()
			o.Ready = func(g *genesis.Genesis, d config.Directory) { welcome(o.Out, o, g, d, elsewhere) }
			return devnet.Run(cmd.Context(), o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Validators, "validators", 0, fmt.Sprintf("how many, from 1 to %d (default %d, or as many as the folder holds)", devnet.MaxValidators, devnet.DefaultValidators))
	// Observers make a devnet look to its clients like a public network; there is no gain to measure. There are none
	// by default, since each is one more process with a whole book. Add some to try a client against them. See
	// journal/decisions/api/observers.md.
	flags.IntVar(&o.Observers, "observers", 0, "how many observers serve the traders, in place of the validators")
	flags.StringVar(&o.Dir, "dir", "", "the devnet's folder (default $HALYARD_HOME/devnet, or ~/.halyard/devnet)")
	flags.IntVar(&o.APIPort, "api-port", 8080, "validator i, or observer i if there are any, serves its API on this port plus i;\n"+
		"0 for any free ports, which network.json lists")
	flags.DurationVar(&o.FundingInterval, "funding-interval", 0, "how often a new devnet pays funding, from 1s to 8h (default 1h)")
	flags.Uint64Var((*uint64)(&o.DecreeNotice), "decree-notice", 0, "on a new devnet, how many `BLOCKS` after a decree its charter begins, from 16 (default: about a minute)")
	flags.Uint32Var((*uint32)(&o.Protocol), "protocol", 0, "the `NUMBER` of a new devnet's first protocol, to rehearse the decree of the next (default: the newest)")
	// The comment on mainnetReplayFlag says why this is off.
	flags.BoolVar(&o.MainnetReplay, mainnetReplayFlag, false, mainnetReplayHelp)
	// Without bots, only your own orders are in the books; there is no gain to measure. It is off so that a newcomer
	// has someone to trade with. Turn it on for tests that need exact fills. See journal/runs/reviews/new-user.md for the first
	// trade.
	flags.BoolVar(&noBots, "no-bots", false, "leave the books empty")
	// A bridge lets a wallet deposit and withdraw tokens; there is no gain to measure. It is off because it needs Node
	// and the source. Turn it on with make devnet BRIDGE=1. See journal/decisions/bridge/bridge.md.
	flags.StringVar(&o.Contracts, "bridge", "", "also run an EVM chain and a bridge, from this built contracts `FOLDER` of the source")
	flags.StringArrayVar(&funds, "fund", nil, "start an account with collateral, as `ADDRESS=USD`; may be repeated")
	return cmd
}

// devnetFolder is dir, or by default the place where trader commands look.
func devnetFolder(dir string) (string, error) {
	return filepath.Abs(cmp.Or(dir, filepath.Join(trader.Home(), "devnet")))
}

const (
	// mainnetReplayFlag lets Hyperliquid's bots trade here with nothing changed but their URL; there is no gain to
	// measure. It is off because what they sign here then moves real money on Hyperliquid, and the other way round.
	// Turn it on only for a bot that cannot sign for the testnet, with keys that never hold money there. See
	// journal/bugs/fixed/ledger/bug-76-mainnet-signatures.md.
	mainnetReplayFlag = "accept-mainnet-replay"
	mainnetReplayHelp = "accept Hyperliquid's clients even when they sign for its mainnet: anyone can then replay\n" +
		"a trader's orders and payments there, with real money, and the other way round"
)

func replayWarning(g *genesis.Genesis) string {
	if g.EIP712.AcceptsMainnet() {
		return `Hyperliquid's clients work here, but use a key that you never use on Hyperliquid. Their
signatures do not name the venue: an order, transfer or withdrawal signed for one is good on both.
`
	}
	return `Hyperliquid's clients work here once they are set to testnet. Use a key that you never use on Hyperliquid
or on another such network: their signatures do not name the venue.
`
}

func welcome(out io.Writer, o devnet.Options, g *genesis.Genesis, d config.Directory, elsewhere bool) {
	last := len(d.Endpoints) - 1
	fmt.Fprintf(out, "\nThe devnet is ready. Validators: %d. ", len(g.Validators))
	if o.Observers > 0 {
		fmt.Fprintf(out, "Observers: %d. ", o.Observers)
	}
	fmt.Fprintf(out, "Markets: %d.\n\n", len(g.Markets))
	if web.Built() {
		fmt.Fprintf(out, "  Trade   %s   (open it in a browser)\n", d.Endpoints[0])
	} else {
		fmt.Fprint(out, "  Trade   no trading screen in this binary: install Node 20.19 or later, and run make devnet\n")
	}
	fmt.Fprintf(out, "  API     %s", d.Endpoints[0])
	if last > 0 {
		fmt.Fprintf(out, " to %s", d.Endpoints[last])
	}
	fmt.Fprintf(out, "\n  Faucet  %s/fund\n  Logs    %s\n", d.Faucet, filepath.Join(o.Dir, "*", "node.log"))

	fmt.Fprint(out, "\nTry, in another terminal:\n\n")
	if elsewhere {
		fmt.Fprintf(out, "  export HALYARD_NETWORK=%q\n", o.Dir)
	}
	order := "order buy 0.01 BTC"
	if !o.Bots {
		order += " --price 64000"
	}
	for _, command := range []string{"keys new alice", "faucet 10000", "book BTC", order, fmt.Sprint("account --via ", last), "fills"} {
		fmt.Fprintf(out, "  %s %s\n", os.Args[0], command)
	}
	if o.Contracts != "" {
		wallet := filepath.Join(o.Dir, devnet.WalletKeyFile)
		fmt.Fprintf(out, "\nThe EVM chain %d is at %s, and its bridge is %v.\n", d.Bridge.ChainID, d.Bridge.Node, d.Bridge.Address)
		fmt.Fprintf(out, "Import the key in %s into a wallet: it has ether and test dollars. Or try:\n\n", wallet)
		fmt.Fprintf(out, "  %s bridge deposit 500 --wallet %s\n  %[1]s bridge withdraw 100 --wallet %[2]s\n", os.Args[0], wallet)
	}
	fmt.Fprint(out, "\n"+replayWarning(g))
	fmt.Fprintln(out, "\nCtrl-C stops it all.")
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

type enrolFlags struct {
	config.Claims
	home, host, signer string
	port               int
	operatorKey        string
	prices             priceFlags
}

func enrolCommand() *cobra.Command {
	var f enrolFlags
	cmd := &cobra.Command{
		Use: "enrol --chain-id ID --name NAME --host HOST", Aliases: []string{"enroll"},
		Short: "Make your validator's keys, and the public card that names them",
		Long: `Make a home folder with new keys, a commented config, and card.json.

The card holds no secret, but publish only its hash at first. Once every operator
has published one, send the card to whoever runs "halyard genesis", and then run
"halyard join". That way nobody chooses keys after seeing the others'.

The validator takes five ports from --port up: the traders' API, the admin API
(loopback only), consensus, control and orders.`,
		Example: "  halyard enrol --home /var/lib/halyard --chain-id halyard-1 --name ana --host ana.example",
		Args:    usage.Arguments(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.OutOrStdout()) },
	}
	flags := cmd.Flags()
	homeFlag(cmd, &f.home)
	flags.StringVar(&f.ChainID, "chain-id", "", "the network's name, as its operators have agreed")
	flags.StringVar(&f.Name, "name", "", "the validator's name")
	flags.StringVar(&f.Region, "region", "", "where it is; validators that name the same region relay batches to each other")
	flags.StringVar(&f.host, "host", "", "the name or IP address at which the others reach it")
	flags.IntVar(&f.port, "port", 8080, "the first of its ports")
	flags.StringVar(&f.API, "public-url", "", "where traders reach it (default: http://HOST:PORT)")
	flags.StringVar(&f.signer, "signer", "", "listen for a remote signer at this `ADDRESS`, tcp://HOST:PORT or unix:///PATH")
	flags.StringVar(&f.operatorKey, "operator-key", "", "the public `KEY` that halyard upgrade key printed on an offline machine (default: make one beside the home folder)")
	f.prices.define(cmd)
	return cmd
}

func (f *enrolFlags) run(out io.Writer) error {
	if f.ChainID == "" || f.Name == "" || !validHost(f.host) {
		return fmt.Errorf("%w: give --chain-id, --name, and as --host a name or an IP address", usage.Err)
	}
	c, peer, err := placed(f.host, f.port, f.prices)
	if err != nil {
		return err
	}
	if err := c.Prices.Validate(new(genesis.Genesis)); err != nil {
		return fmt.Errorf("%w: --prices: %w", usage.Err, err)
	}
	f.Peer, f.API = peer, cmp.Or(f.API, c.API.PublicURL)
	c.API.PublicURL, c.Signer.Listen = f.API, f.signer
	if err := c.Signer.Validate(); err != nil {
		return fmt.Errorf("%w: --signer: %w", usage.Err, err)
	}
	if f.operatorKey != "" {
		if f.OperatorKey, err = parseOperatorKey(new(genesis.Genesis), f.operatorKey); err != nil {
			return err
		}
	}
	card, err := config.Enrol(f.home, f.Claims, c)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Made the keys of %s for %s.\n\n  consensus key  %v\n  node key       %v\n\n", card.Name, card.ChainID, card.Key, card.NodeKey)
	cardPath := filepath.Join(f.home, config.CardFile)
	fmt.Fprintf(out, "Publish the SHA-256 hash of %s now.\n", cardPath)
	fmt.Fprintln(out, "Publish the card itself only when every operator has published a hash.")
	fmt.Fprintln(out, "Back up the .key files: they cannot be replaced.")
	if f.operatorKey == "" {
		made := filepath.Join(f.home, config.OperatorKeyFile)
		if _, err := os.Lstat(made); err != nil {
			made = config.OperatorKeyBeside(f.home)
		}
		fmt.Fprintf(out, "Move %s to an offline machine. It signs decrees, and the validator does not use it.\n", made)
	}
	return nil
}

func genesisCommand() *cobra.Command {
	var f genesisFlags
	cmd := &cobra.Command{
		Use: "genesis --chain-id ID CARD...", Short: "Assemble a network's genesis from its validators' cards",
		Long: `Check each card, and write the folder that every operator needs for "halyard join".
It needs no secret and makes none. All validators get the same power, and the order
of their turns is drawn at random, so run it only once every card is in. To change
those, or markets or rules, edit genesis.json; "halyard check --genesis" gives its new hash.
Keep powers small: over their greatest common divisor, they may add up to 50,000.`,
		Example: "  halyard genesis --chain-id halyard-1 --custodians validators cards/*.json",
		Args:    usage.Arguments(1, genesis.MaxValidators),
		RunE:    func(cmd *cobra.Command, paths []string) error { return f.assemble(cmd.OutOrStdout(), paths) },
	}
	cmd.Flags().StringVar(&f.chainID, "chain-id", "", "the network's name, as on the cards")
	f.define(cmd)
	return cmd
}

func (f *genesisFlags) assemble(out io.Writer, paths []string) (err error) {
	if f.chainID == "" {
		return fmt.Errorf("%w: give --chain-id", usage.Err)
	}
	cards := make([]config.Card, len(paths))
	for i, path := range paths {
		if cards[i], err = config.ReadCard(path); err != nil {
			return err
		}
	}
	if slices.Equal(f.custodians, []string{"validators"}) {
		f.nameCustodians(charter.AsCustodians(config.SeatsOf(cards)))
	}
	g, err := f.genesis()
	if err != nil {
		return err
	}
	if cards, err = config.Assemble(f.dir, g, cards); err != nil {
		return err
	}
	var directory config.Directory
	for _, card := range cards {
		directory.Endpoints = append(directory.Endpoints, card.API)
	}
	if _, err := directory.Write(f.dir); err != nil {
		return err
	}
	fmt.Fprintf(out, "Made %s with %d validators. Publish the folder %s, and this hash:\n\n  %v\n", g.ChainID, len(cards), f.dir, g.Hash())
	f.warn(out, g)
	return nil
}

func (f *genesisFlags) nameCustodians(c charter.Custodians) {
	f.custodians, f.threshold = nil, cmp.Or(f.threshold, c.Threshold)
	for _, key := range c.Keys {
		f.custodians = append(f.custodians, key.String())
	}
}

func joinCommand() *cobra.Command {
	var home, assembled, hash string
	var isNewcomer bool
	var observer observerFlags
	cmd := &cobra.Command{
		Use: "join --network DIR --hash HASH", Short: "Take the assembled genesis and the peers' addresses into your home folder",
		Long: `Check the folder that "halyard genesis" wrote: that the genesis has the hash that
the operators have agreed on, that each of its validators signed its card, and
that your keys are among them. Then copy in the genesis, and list the peers in
config.toml. Its other settings are kept; comments of your own are not.

With --newcomer, join a network that is running, for a decree to seat you. The folder
needs genesis.json, upgrade.json, and cards.json or what "halyard addresses" prints.
The proof of who sits is fetched from the nodes in its network.json.

With --upstream or --seed, make the home folder of an observer, which needs no enrolling.
The folder needs only genesis.json and upgrade.json. It prints the key to be admitted.`,
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if hash == "" {
				return fmt.Errorf("%w: give --hash", usage.Err)
			}
			join := config.Join
			if isNewcomer && observer.isAsked() {
				return fmt.Errorf("%w: --newcomer is for a validator, and the other flags for an observer", usage.Err)
			} else if isNewcomer {
				join = config.JoinAsNewcomer
			} else if observer.isAsked() {
				join = observer.join
			} else if err := checkStepsIn(assembled); err != nil {
				return err
			}
			h, err := join(home, assembled, hash)
			if err != nil {
				return err
			}
			describeHome(cmd.OutOrStdout(), h)
			if !isNewcomer {
				return nil
			}
			return fetchSeats(cmd, h, assembled)
		},
	}
	homeFlag(cmd, &home)
	cmd.Flags().StringVar(&assembled, "network", "halyard-net", "the folder that halyard genesis wrote")
	cmd.Flags().StringVar(&hash, "hash", "", "the genesis's hash, from the other operators")
	cmd.Flags().BoolVar(&isNewcomer, "newcomer", false, "your keys are not in the genesis: a decree will seat them")
	observer.add(cmd)
	return cmd
}

// checkStepsIn is checkSteps for an assembled folder. It leaves any other fault of that to config.Join.
func checkStepsIn(assembled string) error {
	g, err := config.ReadGenesis(filepath.Join(assembled, config.GenesisFile))
	if err != nil {
		return nil
	}
	if _, err := config.LoadUpgrade(assembled, g); err == nil && !config.IsHeldToDecrees(g) {
		return nil
	}
	return checkSteps(g)
}

func fetchSeats(cmd *cobra.Command, newcomer *config.Home, network string) error {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(cmd.Context(), patience)
	defer cancel()
	answers, err := newcomer.FetchSeats(ctx, network)
	if err == nil && answers == 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "No node in %s has said who sits. If the validators have ever changed, put a sitting one's file seats in %s, and join again.\n",
			config.DirectoryFile, network)
	}
	return err
}

package cli

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/trader"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/migrate"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxUnaskedGap is how many empty blocks a draft may put before the upgrade, unless its signer names the height too.
// Nothing trades in them, so a drafter could otherwise stop the exchange for years.
const maxUnaskedGap unit.Height = 240

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "upgrade", Short: "Take a network of the first release to this one",
		Long: `A network that the first release (db3998e8) made needs one short stop of all its nodes.
Nothing is lost by it. Later upgrades need no stop. CHANGELOG.md has the steps.

While the network still runs:
  key     each operator makes an offline key, for signing decrees
  enter   each operator names that key, and publishes the entry

When all have stopped:
  draft   one operator gathers the entries, and names the height
  sign    over two thirds sign the draft, and publish their copies

Each node then gives the signed copies to halyard migrate, and starts on this release. Only that changes a home folder.`,
		Args: cobra.ArbitraryArgs, RunE: usage.HelpOrComplain,
	}
	agree := migrateCommand()
	agree.Use, agree.Hidden = "agree --home DIR SIGNED...", true // its name until a55afadd
	cmd.AddCommand(operatorKeyCommand(), enterCommand(), draftUpgradeCommand(), signUpgradeCommand(), agree)
	return cmd
}

func operatorKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "key FILE", Short: "Make an operator key, and print its public half",
		Long:    "Run this on a machine that is kept offline, and back the file up. It never replaces a file.",
		Example: "  halyard upgrade key operator.key",
		Args:    usage.Arguments(1, 1),
	}
	write := trader.WithLock(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key := config.NewKey()
		if err := write(args[0], key); err != nil {
			return fmt.Errorf("%w: %w", usage.Err, err)
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), signature.KeyOf(key))
		return err
	}
	return cmd
}

func parseOperatorKey(g *genesis.Genesis, text string) (key unit.Key, err error) {
	if err = key.UnmarshalText([]byte(text)); err == nil {
		err = upgrade.CheckOperatorKey(g, key)
	}
	if err != nil {
		return key, fmt.Errorf("%w: --operator-key takes what halyard upgrade key printed: %w", usage.Err, err)
	}
	return key, nil
}

// seatFlags find a validator's consensus key, which may be in a remote signer's folder or in a backup.
type seatFlags struct{ home, keyFile string }

func (f *seatFlags) define(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.home, "home", ".", "the validator's folder, or that of its remote signer")
	cmd.Flags().StringVar(&f.keyFile, "consensus-key", "", "the `FILE` of the consensus key, if it is not validator.key in that folder")
}

func (f *seatFlags) load() (*config.Home, ed25519.PrivateKey, error) {
	home, err := homeToUpgrade(f.home)
	if err != nil {
		return nil, nil, err
	}
	path := cmp.Or(f.keyFile, filepath.Join(f.home, config.KeyFile))
	key, err := config.ReadKey(path)
	if err != nil {
		return nil, nil, fmt.Errorf("%w (with a remote signer, run this in its folder, or give --consensus-key)", err)
	}
	self, found := home.Genesis.Validators.Find(signature.KeyOf(key))
	if !found || home.Genesis.Validators[self].Key != signature.KeyOf(key) {
		return nil, nil, fmt.Errorf("%w: %s is not the consensus key of a validator in %s", config.ErrInvalid, path, config.GenesisFile)
	}
	return home, key, nil
}

// homeToUpgrade reads no more than validators, observers and remote signers all have.
func homeToUpgrade(dir string) (*config.Home, error) {
	g, err := config.ReadGenesis(filepath.Join(dir, config.GenesisFile))
	return &config.Home{Dir: dir, Genesis: g}, err
}

func enterCommand() *cobra.Command {
	var seat seatFlags
	var operatorKey string
	cmd := &cobra.Command{
		Use: "enter --home DIR --operator-key KEY", Short: "Print the entry that names your operator key",
		Long:    "The entry holds no secret. The validator may be running.",
		Example: "  halyard upgrade enter --home /var/lib/halyard --operator-key KEY > ana.json",
		Args:    usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, key, err := seat.load()
			if err != nil {
				return err
			}
			operator, err := parseOperatorKey(home.Genesis, operatorKey)
			if err != nil {
				return err
			}
			return printUpgrade(cmd.OutOrStdout(), upgrade.Enter(home.Genesis.ChainID, key, operator))
		},
	}
	seat.define(cmd)
	cmd.Flags().StringVar(&operatorKey, "operator-key", "", "the public `KEY` that halyard upgrade key printed")
	return cmd
}

func draftUpgradeCommand() *cobra.Command {
	var dir string
	var height uint64
	cmd := &cobra.Command{
		Use: "draft --home DIR ENTRY...", Short: "Print a draft of the upgrade, for the validators to sign",
		Long: `Run this on a stopped validator that ran until the chain halted. It needs no secret.
A seat whose entry is left out can never sign a decree.`,
		Example: "  halyard upgrade draft --home /var/lib/halyard entries/*.json > draft.json",
		Args:    usage.Arguments(1, genesis.MaxValidators),
		RunE: func(cmd *cobra.Command, paths []string) error {
			return draftUpgrade(cmd, dir, unit.Height(height), paths)
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().Uint64Var(&height, "height", 0, fmt.Sprintf("the first block under the new rules (default: %d above this validator's)", migrate.UpgradeMargin))
	return cmd
}

func draftUpgrade(cmd *cobra.Command, dir string, height unit.Height, paths []string) error {
	home, err := homeToUpgrade(dir)
	if err != nil {
		return err
	}
	if height == 0 {
		reached, err := migrate.Reached(home)
		if err != nil {
			return err
		}
		height = reached + migrate.UpgradeMargin
	}
	entries, err := readUpgrades(paths)
	if err != nil {
		return err
	}
	draft, err := upgrade.Draft(home.Genesis, height, entries)
	if err != nil {
		return err
	}
	describeDraft(cmd.ErrOrStderr(), home.Genesis, draft)
	return printUpgrade(cmd.OutOrStdout(), draft)
}

func signUpgradeCommand() *cobra.Command {
	var seat seatFlags
	var height uint64
	cmd := &cobra.Command{
		Use: "sign --home DIR DRAFT", Short: "Print a draft with your validator's signature",
		Long: `The validator must have stopped, below the draft's height. By signing you promise not to
start the first release again, unless all operators call the upgrade off.`,
		Example: "  halyard upgrade sign --home /var/lib/halyard draft.json > signed/ana.json",
		Args:    usage.Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return signUpgrade(cmd, seat, unit.Height(height), args[0])
		},
	}
	seat.define(cmd)
	cmd.Flags().Uint64Var(&height, "height", 0, "the draft's height, to sign although your validator is far below it")
	return cmd
}

func signUpgrade(cmd *cobra.Command, seat seatFlags, expected unit.Height, path string) error {
	home, key, err := seat.load()
	if err != nil {
		return err
	}
	draft, err := config.ReadUpgrade(path)
	if err != nil {
		return err
	}
	if _, err := draft.Terms(home.Genesis); err != nil {
		return fmt.Errorf("%w (in %s)", err, path)
	}
	switch reached, err := migrate.Reached(home); {
	case err != nil:
		return err
	case reached >= draft.Height:
		return fmt.Errorf("%w: this validator has reached block %d, and the draft is for %d: have it drafted again with --height %d",
			upgrade.ErrInvalid, reached, draft.Height, reached+migrate.UpgradeMargin)
	case draft.Height-reached > maxUnaskedGap && draft.Height != expected:
		return fmt.Errorf("%w: this validator has reached block %d, and nothing would trade until %d. If the others are that far ahead, add --height %[3]d",
			upgrade.ErrInvalid, reached, draft.Height)
	}
	if err := draft.Sign(home.Genesis, key); err != nil {
		return err
	}
	describeDraft(cmd.ErrOrStderr(), home.Genesis, draft)
	fmt.Fprintf(cmd.ErrOrStderr(), "Your operator key is %v.\n", draft.SeatOf(signature.KeyOf(key)).OperatorKey)
	return printUpgrade(cmd.OutOrStdout(), draft)
}

func readUpgrades(paths []string) (files []*upgrade.File, err error) {
	for _, path := range paths {
		f, err := config.ReadUpgrade(path)
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	return files, nil
}

func printUpgrade(out io.Writer, f *upgrade.File) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(f)
}

func describeUpgrade(out io.Writer, terms genesis.Upgrade) {
	fmt.Fprintf(out, "Protocol %d begins at block %d (upgrade %v).\n", terms.Protocol(), terms.Height, terms.Hash())
	if terms.WithdrawalFee != 0 {
		fmt.Fprintf(out, "A withdrawal costs %v USD, until a decree changes that.\n", terms.WithdrawalFee)
	}
}

func describeDraft(out io.Writer, g *genesis.Genesis, draft *upgrade.File) {
	terms, _ := draft.Terms(g) // Every caller has checked them.
	describeUpgrade(out, terms)
	for _, v := range g.Validators {
		if draft.SeatOf(v.Key) == nil {
			fmt.Fprintf(out, "%s has no entry, and so cannot sign decrees.\n", v.Name)
		}
	}
}

package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/mailbox"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func recoverCommand() *cobra.Command {
	var dir, root string
	var height, givenUpTo uint64
	var givesUpStore, forgets bool
	cmd := &cobra.Command{
		Use: "recover --home DIR [--height HEIGHT --root ROOT]", Aliases: []string{"go-ahead"},
		Short: "Say what a halted chain needs from this validator's operator, and give the go-ahead",
		Long: `With only --home, this says what the running validator has, what the network needs, and what a
restart would give up. It looks for later blocks in the copies in data/ and in the cold store.

With --height and --root it gives the validator a go-ahead: your word that no block after HEIGHT
was ever decided. The chain restarts once a quorum has a go-ahead or a trusted record. If there
was a later block, its confirmed fills are reverted. Follow docs/operating/runbook.md.`,
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			given := cmd.Flags().Changed
			goesAhead := cmd.CalledAs() == "go-ahead" || given("height") || given("root") || given("give-up") || givesUpStore
			if goesAhead && (!given("height") || root == "" || forgets) {
				return fmt.Errorf("%w: a go-ahead names both --height and --root, and has no --forget", usage.Err)
			}
			home, err := config.LoadEither(dir)
			if err != nil {
				return err
			}
			if home.Config.IsObserver() {
				return fmt.Errorf("%w: an observer signs nothing, and needs no go-ahead", usage.Err)
			}
			if forgets {
				return forget(cmd.OutOrStdout(), home)
			}
			if home.IsSigner {
				return fmt.Errorf("%w: this is a remote signer's folder, which takes only --forget: run the rest on its validator's", usage.Err)
			}
			validator := node.Config{Settings: home.Settings(), Dir: home.DataDir()}.Operator()
			if r, err := health.Fetch(cmd.Context(), validator.Admin); err == nil && (ownStatus{home: dir}).isOfAnotherNode(&r) {
				return fmt.Errorf("%w: another node answers at listen.admin: %s on %s", errNotReady, r.Name, r.ChainID)
			}
			if !goesAhead {
				report, found, err := validator.Survey(cmd.Context())
				if err != nil {
					return fmt.Errorf("%w: %w", errNotReady, err)
				}
				fmt.Fprint(cmd.OutOrStdout(), restart.Advise(dir, &report, found))
				if home.Config.Signer.Listen != "" && report.Ledger.SignedAt > 0 {
					fmt.Fprintln(cmd.OutOrStdout(), "\nStop its remote signer too, and run that on the signer's folder as well. Otherwise the signer hands its record back.")
				}
				return nil
			}
			err = validator.Give(cmd.Context(), restart.GoAhead{Height: unit.Height(height), Root: root, GivenUpTo: unit.Height(givenUpTo), GivesUpStore: givesUpStore})
			if errors.Is(err, mailbox.ErrNoAnswer) {
				return fmt.Errorf("%w: %w: see `halyard recover --home` and its log", client.ErrUnknownOutcome, err)
			} else if err != nil {
				return fmt.Errorf("%w: the go-ahead was not taken: %w", errNotReady, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The validator goes on from block %d, once a quorum has a go-ahead or a trusted record.\n", height)
			return nil
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().Uint64Var(&height, "height", 0, "the newest block that was ever decided, or 0 in a new network")
	cmd.Flags().StringVar(&root, "root", "", "the ledger's root after that block")
	cmd.Flags().Uint64Var(&givenUpTo, "give-up", 0, "revert the blocks up to this `HEIGHT`, which a copy in data/, the cold store or an observer holds")
	cmd.Flags().BoolVar(&givesUpStore, "give-up-store", false, "go on though the cold store cannot be read, and revert any later blocks in it")
	cmd.Flags().BoolVar(&forgets, "forget", false, "have a stopped validator or signer forget its votes for blocks that nobody has")
	return cmd
}

func forget(out io.Writer, home *config.Home) error {
	removed, err := restart.Forget(home.Record(), filepath.Join(home.DataDir(), "engine"))
	for _, path := range removed {
		fmt.Fprintln(out, "Removed", path)
	}
	if err == nil {
		fmt.Fprintln(out, "If the chain runs, start it now. Otherwise start it once every operator has done this, and give it a go-ahead.")
	}
	return err
}

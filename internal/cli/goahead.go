package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// goAheadWait is how long a running validator may take to read a go-ahead.
const goAheadWait = 10 * time.Second

func goAheadCommand() *cobra.Command {
	var dir, root string
	var height, givenUpTo uint64
	var givesUpStore bool
	cmd := &cobra.Command{
		Use: "go-ahead --home DIR --height HEIGHT --root ROOT", Short: "Tell a validator that may have forgotten what it signed how far the chain had come",
		Long: `A validator that has lost its record of signatures waits until enough peers have told it
how far the chain had come. If they are gone for good, or over a third are in the same doubt,
as after a power cut of all, this tells it instead.

You vouch that no block after HEIGHT was ever decided. If one was, the chain forks, and
confirmed fills are reverted. Follow "Giving a go-ahead" in docs/operating/halted-chain.md.
The validator must be running, and its newest block must be the one that you name.`,
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("height") || root == "" {
				return fmt.Errorf("%w: a go-ahead names both --height and --root", usage.Err)
			}
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			if home.Config.IsObserver() {
				return fmt.Errorf("%w: an observer signs nothing, and needs no go-ahead", usage.Err)
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), goAheadWait)
			defer cancel()
			err = node.GoAhead{Height: unit.Height(height), Root: root, GivenUpTo: unit.Height(givenUpTo), GivesUpStore: givesUpStore}.Give(ctx, home.DataDir())
			if errors.Is(err, node.ErrNoVerdict) {
				return fmt.Errorf("%w: %w: see `halyard status --home` and its log", client.ErrUnknownOutcome, err)
			}
			if err != nil {
				return fmt.Errorf("%w: the go-ahead was not taken: %w", errNotReady, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The validator goes on from block %d.\n", height)
			return nil
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().Uint64Var(&height, "height", 0, "the newest block that was ever decided, or 0 in a new network")
	cmd.Flags().StringVar(&root, "root", "", "the ledger's root after that block, as status --home prints it")
	cmd.Flags().Uint64Var(&givenUpTo, "give-up", 0, "revert the blocks up to this `HEIGHT`, which a copy in data/, the cold store or an observer holds")
	cmd.Flags().BoolVar(&givesUpStore, "give-up-store", false, "go on though the cold store cannot be read, and revert any later blocks in it")
	return cmd
}

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func reclaimCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "reclaim --home DIR",
		Short: "Give a node the past that only its cold store has",
		Long: "Read every file of blocks and finished orders in a node's cold store, and make a copy of the past in data/copy-*\n" +
			"that refers to them. The node, which may be running, checks and takes from it whatever it lacks.",
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			folder, newest, damaged, err := node.Reclaim(cmd.Context(), node.Config{Settings: home.Settings(), Dir: home.DataDir()})
			if err != nil {
				return err
			}
			for _, name := range damaged {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s is damaged. What could be read of it was kept, and the node will check that.\n", name)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has the store's blocks, of which the newest is %d.\n", folder, newest)
			return err
		},
	}
	homeFlag(cmd, &dir)
	return cmd
}

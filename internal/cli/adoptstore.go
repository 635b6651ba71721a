package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func adoptStoreCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "adopt-store --home DIR",
		Short: "Have a node use another cold store",
		Long: "Make whatever is at store.location the node's cold store, in place of the one that it has used. If that is a mount,\n" +
			"see that it is mounted. The node, which may be running, fetches from its peers the blocks that the new store lacks.",
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			settings := home.Settings()
			isNew, err := node.AdoptStore(cmd.Context(), node.Config{Settings: settings, Dir: home.DataDir(), Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				return err
			}
			verdict := "was this node's cold store already"
			if isNew {
				verdict = "is now this node's cold store"
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", settings.Store.Location, verdict)
			return err
		},
	}
	homeFlag(cmd, &dir)
	return cmd
}

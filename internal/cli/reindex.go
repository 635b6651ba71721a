package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func reindexCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "reindex --home DIR",
		Short: "Build a stopped validator's history anew",
		Long: "Check a stopped validator's history index, and index anew every block that its archive still holds.\n" +
			"Whatever is older, and every account's past values, are kept as they are.\n\n" +
			"Of a damaged index, all that can be read is copied, which needs room for a second. The old one is\n" +
			"kept in data/history-aside-N. A validator that finds its index damaged does the same while it runs.",
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError}))
			height, err := node.Reindex(cmd.Context(), node.Config{Genesis: home.Genesis, Settings: home.Settings(), Dir: home.DataDir(), Logger: logger})
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "The history is indexed up to height %d.\n", height)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "home", ".", "the validator's home folder")
	return cmd
}

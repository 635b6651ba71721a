package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/internal/node"
)

func reindexCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "reindex --home DIR",
		Short: "Build a stopped validator's history anew",
		Long: "Throw away a stopped validator's history index, and build it from its archive. Orders that ended longer ago\n" +
			"than keep_outcomes are not in the archive, and will be reported as missed.\n\n" +
			"A validator that finds its index missing or damaged does the same by itself, while it runs.",
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError}))
			height, err := node.Reindex(cmd.Context(), node.Config{Genesis: home.Genesis, Settings: home.Config, Dir: home.DataDir(), Logger: logger})
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "The history is indexed up to height %d.\n", height)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "home", ".", "the validator's home folder")
	return cmd
}

package cli

import (
	"context"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/collector"
	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/internal/node"
)

func nodeCommand() *cobra.Command {
	var dir string
	var tethered bool
	cmd := &cobra.Command{
		Use:   "node --home DIR",
		Short: "Run a validator",
		Long:  "Run the validator of a home folder made by `halyard init`, until SIGINT or SIGTERM.\nThe log goes to standard error.",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			if tethered {
				go func() {
					defer cancel()
					_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error also means that it is gone
				}()
			}
			go collector.Pace(ctx)
			logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: home.Config.LogLevel}))
			return node.Run(ctx, node.Config{Genesis: home.Genesis, Key: home.Key, Settings: home.Config, Dir: home.DataDir(), Version: version(), Logger: logger})
		},
	}
	cmd.Flags().StringVar(&dir, "home", ".", "the folder with config.toml, genesis.json and validator.key")
	cmd.Flags().BoolVar(&tethered, "until-stdin-closes", false, "also stop when standard input closes, so as not to outlive a parent process")
	return cmd
}

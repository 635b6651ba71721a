package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/base/collector"
	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

func nodeCommand() *cobra.Command {
	var dir, genesisFile string
	var observer observerFlags
	cmd := &cobra.Command{
		Use:   "node --home DIR",
		Short: "Run a validator or an observer",
		Long: "Run the validator of a home folder made by `halyard init` or `halyard join`, until SIGINT or SIGTERM.\nThe log goes to standard error.\n\n" +
			"With --genesis and --upstream, run an observer: a node that checks every block and serves traders, but does\n" +
			"not vote. Its home folder is made if need be. It logs its key, which its upstreams must admit.",
		Example: "  halyard node --home observer --genesis genesis.json --upstream a.example:8085",
		Args:    usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			began := time.Now()
			home, err := observer.load(dir, genesisFile)
			if err != nil {
				return err
			}
			ctx := cmd.Context()
			logger := home.Config.Logger(cmd.ErrOrStderr())
			node.TuneProcess(ctx, home, logger)
			if took := time.Since(began); took > time.Second { // Else a start that is refused says only why.
				logger.Info("read the genesis", "accounts", len(home.Genesis.Accounts), "took", took)
			}
			return runNode(ctx, home, logger, began)
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "be an observer of the network with this genesis `FILE`")
	observer.add(cmd)
	return usage.Tethered(cmd)
}

// configOf is the node that a start would run on a home. It changes nothing.
func configOf(home *config.Home, logger *slog.Logger) (node.Config, error) {
	if folder := home.Settings().SecondMark; folder != "" {
		if err := signrecord.CheckSecondDevice(folder, home.Dir); err != nil {
			return node.Config{}, fmt.Errorf("%w: second_mark: %w", config.ErrInvalid, err)
		}
	}
	return node.Config{
		Genesis: home.Genesis, Key: home.Key, ConsensusKey: home.ConsensusKey, RemoteKey: home.RemoteKey,
		Settings: home.Settings(), Dir: home.DataDir(), Record: home.Record(), Version: version(), Logger: logger, CPU: cputime.Read,
		ReloadPrices: home.ReloadPrices, ReloadFollow: home.ReloadFollow, ReloadPeers: home.Reload, DiskUsage: vfs.Default.GetDiskUsage,
		ACMEFolder: filepath.Join(home.Dir, config.ACMEFolder), Lull: collector.Lull,
	}, nil
}

func runNode(ctx context.Context, home *config.Home, logger *slog.Logger, began time.Time) error {
	cfg, err := configOf(home, logger)
	if err != nil {
		return err
	}
	slog.SetDefault(logger) // so that no library writes in another format
	defer context.AfterFunc(ctx, func() { logger.Info("stopping") })()
	cfg.Service, cfg.Began = service.Connect(ctx, logger), began
	err = node.Run(ctx, cfg)
	if missing, ok := errors.AsType[*genesis.MissingProtocolError](err); ok {
		err = missing // It does not matter which part found that out.
	}
	if err == nil {
		logger.Info("stopped")
	} else if home.Config.LogFormat == "json" {
		logger.Error("failed", "err", err) // whoever collects these would drop the plain line that follows
	}
	return err
}

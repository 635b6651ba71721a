package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/consensus/remotesigner"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func signerCommand() *cobra.Command {
	var dir, address string
	cmd := &cobra.Command{
		Use: "signer --home DIR [--validator ADDRESS]", Short: "Sign a validator's votes from another machine",
		Long: `Run a remote signer, until SIGINT or SIGTERM. Its folder holds validator.key and
genesis.json, and it keeps its last signature there. It dials the validator at that
one's signer.listen, and over TCP signs only for the node key that genesis names.`,
		Example: "  halyard signer --home /var/lib/halyard-signer --validator tcp://10.0.0.2:8085",
		Args:    usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			address, err := validatorOf(dir, address)
			if err != nil {
				return err
			}
			home, nodeKey, err := config.LoadSigner(dir)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return remotesigner.Serve(cmd.Context(), remotesigner.ServeConfig{
				Address: address, ChainID: home.Genesis.ChainID, Key: home.Key, NodeKey: nodeKey,
				Record: home.Record(), Logger: logger, Service: service.Connect(cmd.Context(), logger),
			})
		},
	}
	cmd.Flags().StringVar(&dir, "home", ".", "the folder with validator.key and genesis.json")
	cmd.Flags().StringVar(&address, "validator", "", "the validator's signer.listen: tcp://HOST:PORT or unix:///PATH (default: that of the folder's config.toml)")
	cmd.AddCommand(exportKeyCommand())
	return usage.Tethered(cmd)
}

// validatorOf is where a signer dials: the address given, or else the one with which its folder was enrolled.
func validatorOf(dir, address string) (string, error) {
	if address == "" {
		c, err := config.ReadConfig(dir)
		if errors.Is(err, fs.ErrNotExist) || err == nil && c.Signer.Listen == "" {
			return "", fmt.Errorf("%w: give --validator, or set signer.listen in %s", usage.Err, filepath.Join(dir, config.ConfigFile))
		} else if err != nil {
			return "", err
		}
		address = c.Signer.Listen
	}
	if _, _, err := remotesigner.ParseAddress(address); err != nil {
		return "", fmt.Errorf("%w: --validator: %w", usage.Err, err)
	}
	return address, nil
}

package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/migrate"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

func migrateCommand() *cobra.Command {
	var dir string
	var vouches bool
	cmd := &cobra.Command{
		Use: "migrate --home DIR [SIGNED...]", Short: "Convert what the first release has stored, for a stopped validator, observer or signer",
		Long: `Run this, as the user that the node runs as, if a node stops with not_upgraded. It can be run again after any failure.

A home folder that has no upgrade.json needs the signed copies of over two thirds of the power (see halyard upgrade --help),
or the upgrade.json of another node. The first release can no longer open it afterwards.

Without --vouch, the validator learns from its peers what it may sign, as after a reboot. Never give --vouch on a volume
that has been restored.`,
		Example: "  halyard migrate --vouch --home /var/lib/halyard signed/*.json",
		Args:    usage.Arguments(0, genesis.MaxValidators),
		RunE: func(cmd *cobra.Command, paths []string) error {
			home, err := homeToUpgrade(dir)
			if err != nil {
				return err
			}
			agreed, err := agreedUpgrade(home, paths)
			if err != nil {
				return err
			}
			if err := migrate.Home(cmd.Context(), home, agreed, cmd.ErrOrStderr()); err != nil {
				return err
			}
			if vouches {
				if err := signrecord.Vouch(home.Record()); err != nil {
					return err
				}
			}
			describeDraft(cmd.OutOrStdout(), home.Genesis, agreed)
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Start the node on this release. Add %s to your backup.\n", filepath.Join(dir, config.UpgradeFile))
			return err
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().BoolVar(&vouches, "vouch", false, "give your word that the key last signed from this very folder, under the first release")
	return cmd
}

// agreedUpgrade merges the signatures of some copies. With none, it is the home's own file.
func agreedUpgrade(home *config.Home, paths []string) (*upgrade.File, error) {
	if len(paths) == 0 {
		return config.LoadUpgrade(home.Dir, home.Genesis)
	}
	copies, err := readUpgrades(paths)
	if err != nil {
		return nil, err
	}
	for i, signed := range copies {
		if err := copies[0].Merge(home.Genesis, signed); err != nil {
			return nil, fmt.Errorf("%w (in %s)", err, paths[i])
		}
	}
	return copies[0], nil
}

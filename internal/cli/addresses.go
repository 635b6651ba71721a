package cli

import (
	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func addressesCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "addresses --home DIR", Short: "Print the peers' addresses from a config, for a newcomer",
		Long:    "Print all that a newcomer needs of config.toml. The rest may hold secrets, such as a key in a price source's URL.",
		Example: "  halyard addresses --home /var/lib/halyard > halyard-net/config.toml",
		Args:    usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := config.ReadConfig(dir)
			if err != nil {
				return err
			}
			return toml.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{"peers": c.Peers, "addresses": c.Addresses})
		},
	}
	homeFlag(cmd, &dir)
	return cmd
}

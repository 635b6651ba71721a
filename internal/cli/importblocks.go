package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func importBlocksCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "import-blocks --home DIR HEIGHT-HASH",
		Short: "Have a node take old blocks that it cannot tie to its chain",
		Long: "Vouch for a block that halyard status names as untied. The node, which may be running, then takes that block and those\n" +
			"before it from whoever has them. Do so only if you know that the network never gave that block up.",
		Args: usage.Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := node.ParseBlockName(args[0])
			if err != nil {
				return fmt.Errorf("%w: %w", usage.Err, err)
			}
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			if err := node.ImportBlock(home.DataDir(), name); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The node will take block %d and those before it at its next round of asking.\n", name.Height)
			return err
		},
	}
	homeFlag(cmd, &dir)
	return cmd
}

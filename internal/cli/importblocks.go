package cli

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/unit"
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
			height, hash, err := parseBlockName(args[0])
			if err != nil {
				return fmt.Errorf("%w: %w", usage.Err, err)
			}
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			if err := node.ImportBlock(offlineConfig(home), height, hash); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The node will take block %d and those before it at its next round of asking.\n", height)
			return err
		},
	}
	homeFlag(cmd, &dir)
	return cmd
}

func parseBlockName(text string) (unit.Height, unit.Hash, error) {
	heightText, hashText, _ := strings.Cut(text, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 63)
	hash, hashErr := hex.DecodeString(hashText)
	if heightErr != nil || hashErr != nil || height == 0 || len(hash) != len(unit.Hash{}) {
		return 0, unit.Hash{}, fmt.Errorf("%q is not a block's height, a hyphen and its hash of 64 digits, as halyard status gives them", text)
	}
	return unit.Height(height), unit.Hash(hash), nil
}

package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/consensus/remotesigner"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func exportKeyCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "export-key --home DIR FILE", Short: "Write the consensus key in CometBFT's format, for another signer to import",
		Args: usage.Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := config.ReadKey(filepath.Join(dir, config.KeyFile))
			if err != nil {
				return err
			}
			text, err := remotesigner.ExportKey(key)
			if err != nil {
				return err
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return fmt.Errorf("%w: %w", usage.Err, err)
			}
			_, err = file.Write(text)
			if err := errors.Join(err, file.Close()); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s holds the secret consensus key. Delete it once it has been imported.\n", args[0])
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "home", ".", "the folder with validator.key")
	return cmd
}

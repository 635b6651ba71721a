package main

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/lab/run/ways"
)

func waysCommand() *cobra.Command {
	var o ways.Options
	cmd := &cobra.Command{
		Use:   "ways",
		Short: "Time a fill through each client and API, on a devnet of its own",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Orders < 1 || o.Resting < 0 {
				return errors.New("--orders must be at least 1, and --resting at least 0")
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			if o.Binary, err = exec.LookPath(cmp.Or(o.Binary, filepath.Join(filepath.Dir(self), "halyard"))); err != nil {
				return err
			}
			if o.Dir, err = os.MkdirTemp("", "halyard-ways-"); err != nil {
				return err
			}
			defer os.RemoveAll(o.Dir)
			rows, err := ways.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			return ways.Print(cmd.OutOrStdout(), rows)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "halyard", "", "the validator's binary, if not the one beside this")
	flags.StringVar(&o.TypeScript, "typescript", "", "the built `script` that times that client, as make ways gives it")
	flags.IntVar(&o.Orders, "orders", 200, "how many orders to time for each account")
	flags.IntVar(&o.Resting, "resting", 5000, "how many orders a large account keeps open")
	return cmd
}

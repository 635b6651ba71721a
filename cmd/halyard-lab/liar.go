package main

import (
	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/run/liar"
)

const liarName = "liar"

// liarCommand is what a run starts, in place of `halyard node`, for a validator that will lie.
func liarCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:    liarName + " --home DIR",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			return liar.Run(cmd.Context(), home, cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVar(&dir, "home", ".", "the validator's home folder")
	return cmd
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/draw"
)

func drawCommand() *cobra.Command {
	var (
		seed       int64
		validators int
		scale      float64
	)
	cmd := &cobra.Command{
		Use:   "draw --seed N",
		Short: "Print a random workload file",
		Long: "Draw prints a workload of 90 to 120 s: calm, trouble, ten seconds to drain, and calm again.\n" +
			"The ranges that it draws from are in lab/workload/overload.md.",
		Example: "  halyard-lab draw --seed 7 --validators 4 --scale 0.025 > drawn.toml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			text := draw.Workload(seed, validators, scale)
			if _, err := workload.Parse(text, workload.Overrides{}); err != nil {
				return fmt.Errorf("bad_flag: %w", err)
			}
			_, err := cmd.OutOrStdout().Write(text)
			return err
		},
	}
	flags := cmd.Flags()
	flags.Int64Var(&seed, "seed", 0, "seed of the file's story, and of its order stream")
	flags.IntVar(&validators, "validators", 60, "number of validators")
	flags.Float64Var(&scale, "scale", 1, "factor on the accounts, rates and resting orders")
	cobra.CheckErr(cmd.MarkFlagRequired("seed"))
	return cmd
}

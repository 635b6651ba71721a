package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/run/rig"
	"github.com/halyard-exchange/halyard/lab/workload"
)

func rigCommand() *cobra.Command {
	var (
		config    rig.Config
		cores     int
		overrides = workload.Overrides{Validators: rig.Validators}
	)
	cmd := &cobra.Command{
		Use:   "rig FILE --out DIR",
		Short: "Measure what one validator among 60 costs",
		Long: "Rig starts one validator, and pushes it a workload as the lanes of 59 others. For each measured phase it prints\n" +
			"the rates, the times and the cores of each stage. It fails if a phase is not carried. See lab/rig.md.",
		Example: "  halyard-lab rig workloads/a-million.toml --cores 8 --out /tmp/rig",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if cores < 0 || overrides.Scale < 0 || config.Lead < 0 || !(config.Preload > 0) {
				return errors.New("bad_flag: --cores, --lead and --scale must not be negative, and --preload must be above 0")
			}
			if config.Workload, err = workload.Load(args[0], overrides); err != nil {
				return err
			}
			if err := rig.Check(config.Workload); err != nil {
				return err
			}
			if config.Halyard, err = validatorBinary(config.Halyard); err != nil {
				return err
			}
			if cores > 0 {
				if config.Cores, err = network.ReserveCores(1, cores); err != nil {
					return fmt.Errorf("bad_flag: --cores: %w", err)
				}
			}
			config.Out = cmd.OutOrStdout()
			return rig.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "out", "", "folder for the validator's log and profiles, and for its home while it runs")
	flags.StringVar(&config.Halyard, "halyard", "", "the validator's binary (default: halyard, beside this program)")
	flags.IntVar(&cores, "cores", 0, "confine the validator to so many cores, and the rig to the rest; needs Linux and taskset (default: both share all)")
	flags.IntVar(&config.MemoryMiB, "memory-mib", 0, "the memory that the validator is told it may use (default: the machine's)")
	flags.Float64Var(&config.Preload, "preload", 300_000, "orders a second with which the book is filled")
	flags.DurationVar(&config.Lead, "lead", 0, "sign for so long before the preload begins, to leave the cores to the validator later")
	flags.BoolVar(&config.Builders, "builders", false, "have every account pay a builder and a referrer, and every other one lead a vault")
	flags.Float64Var(&overrides.Scale, "scale", 0, "factor on the file's accounts, rates and resting orders (default: the file's)")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func stagesCommand() *cobra.Command {
	var messages, fills []float64
	cmd := &cobra.Command{
		Use:   "stages PROFILE...",
		Short: "Sort validators' CPU profiles into stages",
		Long: "Stages prints the cores that each stage of a validator's work used, with a column for each profile. Given two\n" +
			"profiles and their rates, it also prints what a message and a fill cost. See lab/rig.md.",
		Example: "  halyard-lab stages peak.pprof crash.pprof --messages 120000,120000 --fills 2400,19000",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			hasRates := len(messages)+len(fills) > 0
			if hasRates && (len(messages) != len(files) || len(fills) != len(files)) {
				return errors.New("bad_flag: --messages and --fills need a rate for each profile")
			}
			columns := make([]rig.Column, len(files))
			for i, file := range files {
				profile, err := os.ReadFile(file)
				if err != nil {
					return err
				}
				if columns[i].Cores, err = rig.Stages(profile); err != nil {
					return fmt.Errorf("%s: %w", file, err)
				}
				columns[i].Name = filepath.Base(file)
				if hasRates {
					columns[i].Messages, columns[i].Fills = messages[i], fills[i]
				}
			}
			rig.PrintStages(cmd.OutOrStdout(), columns)
			return nil
		},
	}
	cmd.Flags().Float64SliceVar(&messages, "messages", nil, "messages a second during each profile")
	cmd.Flags().Float64SliceVar(&fills, "fills", nil, "fills a second during each profile")
	return cmd
}

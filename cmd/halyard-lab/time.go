package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/lab/judge/report"
	"github.com/halyard-exchange/halyard/lab/judge/timing"
)

func timeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "time DIR",
		Short: "Print where the time went in an earlier run, and rewrite its " + timing.File,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			text, err := timing.Write(args[0])
			if err == nil {
				_, err = fmt.Fprint(cmd.OutOrStdout(), text)
			}
			return err
		},
	}
}

// writeTimes leaves the tables of where the time went in a run's folder.
func writeTimes(dir string, figures func() (*report.Report, error)) error {
	r, err := figures()
	if err == nil {
		err = r.WriteCrossings(dir)
	}
	if err == nil {
		_, err = timing.Write(dir)
	}
	return err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/lab/judge/checker"
	"github.com/halyard-exchange/halyard/lab/judge/report"
	"github.com/halyard-exchange/halyard/lab/record"
)

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Judge the record of an earlier run again, and rewrite its report.json",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return judgeRecord(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
}

func judgeRecord(ctx context.Context, dir string, out io.Writer) error {
	return judge(ctx, dir, out, func() (*report.Report, error) { return report.Build(ctx, dir) })
}

// judge checks the record in dir, and writes and prints its report, which figures
// makes. It fails unless the run finished and kept every promise.
func judge(ctx context.Context, dir string, out io.Writer, figures func() (*report.Report, error)) error {
	network, err := record.ReadNetwork(dir)
	if err != nil {
		return fmt.Errorf("%s holds no finished run: %w", dir, err)
	}
	var failure error
	if network.Failure != "" {
		failure = errors.New("the run failed: " + network.Failure)
	}
	figures = sync.OnceValues(figures)
	timed := sync.OnceValue(func() error { return writeTimes(dir, figures) })
	go timed() // beside the check
	defer timed()
	verdict, err := checker.Check(ctx, dir)
	if err != nil {
		return errors.Join(failure, fmt.Errorf("the history could not be checked: %w", err))
	}
	fmt.Fprintf(out, "\npromises:\n%v", verdict)
	if n := verdict.Violations(); n > 0 {
		failure = errors.Join(failure, fmt.Errorf("promise_broken: %d violations\n%s", n, verdict.Broken()))
	}
	failure = errors.Join(failure, verdict.Unexercised())
	r, err := figures()
	if err != nil {
		return errors.Join(failure, err)
	}
	r.Violations, r.FillsChecked = verdict.Violations(), verdict.Fills
	r.Variety = verdict.Variety()
	failure = errors.Join(failure, r.AddLies(dir, network.Faults, verdict.Findings[checker.Told].Violations))
	failure = errors.Join(failure, r.Untold())
	fmt.Fprintf(out, "\n%s\n%s\n", r.Summary(), describeRelays(network.Relays))
	return errors.Join(failure, r.Write(dir), timed())
}

func describeRelays(r record.Relays) string {
	if r.Processes == 0 {
		return "relays: none"
	}
	const precision = 100 * time.Microsecond
	return fmt.Sprintf("relays: %d writes, %d MB, %.0f core-seconds; late by at most p50 %v, p99 %v, max %v",
		r.Writes, r.Bytes/1e6, r.CPU.Seconds(),
		r.LatenessP50.Round(precision), r.LatenessP99.Round(precision), r.LatenessMax.Round(precision))
}

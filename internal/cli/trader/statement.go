package trader

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/client/statement"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// longestExport is how long a statement may take, unless the user chooses. Each page has a time limit of its own.
const longestExport = 24 * time.Hour

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "statement [ACCOUNT]", Short: "Export an account's fills, funding, fees and transfers as CSV", Args: usage.Arguments(0, 1),
		Long: "Export all that moved an account's money, oldest first, with the balance after each line.\n" +
			"If any of the history is missing, nothing is written.",
		Example: "  halyard statement --out all.csv\n  halyard statement alice/1 --from 2025-06-01 --to 2025-06-30 --out june.csv",
	}
	from := cmd.Flags().String("from", "", "the first `TIME`, such as 2025-06-01, 2025-06-01T12:00:00Z, or 2h for that long ago (default: the beginning)")
	to := cmd.Flags().String("to", "", "the last `TIME`; a date includes that whole day (default: now)")
	path := cmd.Flags().StringP("out", "o", "", "the `FILE` to write (default: standard output)")
	return define(cmd, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		account, err := s.account(optional(args, 0))
		r := statement.Request{Account: account, Progress: s.showProgress()}
		if err := cmp.Or(err, parseMoment(*from, (*int64)(&r.From)), parseLastMoment(*to, (*int64)(&r.To))); err != nil {
			return err
		}
		ctx, cancel := s.longer(ctx, longestExport)
		defer cancel()
		var summary statement.Summary
		if *path == "" {
			summary, err = statement.Write(ctx, s.client, s.out, r)
			s.out = cmd.ErrOrStderr()
		} else {
			summary, err = s.saveStatement(ctx, *path, r)
		}
		if err != nil {
			return err
		}
		return s.report(summary, "%s", describeStatement(summary))
	})
}

// parseLastMoment is parseMoment, but takes a date for the end of that day.
func parseLastMoment(text string, at *int64) error {
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return parseMoment(text, at)
	}
	*at = startOfDay(date.AddDate(0, 0, 1), time.Local).UnixMicro() - 1
	return nil
}

func (s *session) showProgress() func(int, unit.Time) {
	eachSecond := &rate.Sometimes{Interval: time.Second}
	return func(entries int, reached unit.Time) {
		eachSecond.Do(func() { fmt.Fprintf(s.cmd.ErrOrStderr(), "Read %d entries, up to %s.\n", entries, clock(reached)) })
	}
}

// saveStatement leaves any earlier file at path as it was, unless the new one is whole.
func (s *session) saveStatement(ctx context.Context, path string, r statement.Request) (statement.Summary, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return statement.Summary{}, fmt.Errorf("%w: --out %s is not a file; leave it out to write to standard output", usage.Err, path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial")
	if err != nil {
		return statement.Summary{}, fmt.Errorf("%w: --out: %w", usage.Err, err)
	}
	defer os.Remove(file.Name())
	summary, err := statement.Write(ctx, s.client, file, r)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return summary, err
	}
	return summary, os.Rename(file.Name(), path)
}

func describeStatement(s statement.Summary) string {
	t := newTable("OPENING", "TRANSFERS", "CLOSED PNL", "FUNDING", "FEES", "HAIRCUTS", "CLOSING")
	t.add(s.Opening, s.Transfers, s.ClosedPnL, s.Funding, s.Fees, s.Haircuts, s.Closing)
	check := "The opening balance is worked back from the present one."
	if s.Reconciled {
		check = "The account's whole history adds up to its present balance."
	}
	return fmt.Sprintf("%d entries, in USD\n%s\n%s", s.Entries, t.or(""), check)
}

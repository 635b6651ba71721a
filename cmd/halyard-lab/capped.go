package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli"
	"github.com/halyard-exchange/halyard/internal/testkit/cappeddisk"
)

const (
	cappedName = "capped"
	// cappedNote begins each line in which a validator's log tells of its capped disk.
	cappedNote = "capped disk:"
)

// cappedCommand is what a run with --capped-disks starts in place of `halyard`, and before the command of a liar.
//
// Every store reaches the disk through vfs.Default, so replacing that caps the whole process, and needs no privilege.
// Only CometBFT's log goes round it.
func cappedCommand() *cobra.Command {
	return &cobra.Command{
		Use:                cappedName + " node|liar --home DIR",
		Hidden:             true,
		Args:               cobra.MinimumNArgs(1),
		DisableFlagParsing: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			disk := cappeddisk.New(vfs.Default)
			vfs.Default = disk
			go tellOfWorst(disk, cmd.ErrOrStderr())
			if args[0] == liarName {
				liar := liarCommand()
				liar.SetArgs(args[1:])
				return liar.ExecuteContext(cmd.Context())
			}
			os.Exit(cli.Run(cmd.Context(), args, cmd.OutOrStdout(), cmd.ErrOrStderr()))
			return nil
		},
	}
}

// tellOfWorst writes a line whenever the disk has fared worse than before.
func tellOfWorst(disk *cappeddisk.Disk, log io.Writer) {
	var last string
	for range time.Tick(time.Second) {
		dirty, wait := disk.Worst()
		line := fmt.Sprintf("%s most_dirty_kib=%d longest_queue=%v", cappedNote, dirty>>10, wait.Round(time.Millisecond))
		if line != last {
			fmt.Fprintln(log, line)
		}
		last = line
	}
}

// Command halyard-lab plays a workload against a real network of validators, on one
// machine or many, and judges what happened. See lab/README.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	_ "github.com/halyard-exchange/halyard/internal/testkit/localmarks" // The lab's networks are thrown away.
	"github.com/halyard-exchange/halyard/lab/run/link"
)

func main() {
	// The first interrupt stops the run in good order, and a second kills the lab.
	ctx, restore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, restore)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "halyard-lab",
		Short:         "Play a workload against real validators, and check what they did",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("bad_flag: %w (see %s --help)", err, cmd.CommandPath())
	})
	root.AddCommand(runCommand(), drawCommand(), crowdCommand(), waysCommand(), joinCommand(), checkCommand(), timeCommand(), rigCommand(), stagesCommand())
	root.AddCommand(relayCommand(), liarCommand(), cappedCommand())
	return root
}

const relayName = "relay"

// relayCommand is what a run starts its relay processes with.
func relayCommand() *cobra.Command {
	return &cobra.Command{
		Use:    relayName,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return link.Serve(os.Stdin, os.Stdout) },
	}
}

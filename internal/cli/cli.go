// Package cli is the halyard command: the operator's commands, and with them
// those of package trader.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/trader"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// Main runs the command line and exits. The first interrupt ends the command's
// context, and a second kills the process.
func Main() {
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if isService(os.Args[1:]) {
		// Hooks send a service SIGHUP to have it read its files again. A node does that unasked, and none of them may stop for it.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	} else {
		stops = append(stops, syscall.SIGHUP)
	}
	ctx, restore := signal.NotifyContext(context.Background(), stops...)
	context.AfterFunc(ctx, restore)
	os.Exit(Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// isService reports whether the arguments name a command that runs until it is stopped, and that others depend on.
func isService(args []string) bool {
	cmd, _, err := rootCommand().Find(args)
	return err == nil && slices.Contains([]string{"halyard node", "halyard signer", "halyard bridge run"}, cmd.CommandPath())
}

// These exit statuses keep a script from repeating an action. Status 1 says that nothing has been done.
const (
	statusUnknown    = 3 // the action may have taken effect
	statusDoneInPart = 4 // some of the command's work was done, and the message says which
)

// statusUpgradeNeeded tells a service manager that it is no use to start this binary again.
const statusUpgradeNeeded = 5

// Run runs one command and returns its exit status.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "error:", trader.Printable(err.Error())) // It may quote a node.
		if errors.Is(err, client.ErrUnknownOutcome) {
			return statusUnknown
		}
		if errors.Is(err, trader.ErrDoneInPart) {
			return statusDoneInPart
		}
		if errors.Is(err, genesis.ErrUpgradeNeeded) || errors.Is(err, node.ErrRetired) { // No restart would help either.
			return statusUpgradeNeeded
		}
		return 1
	}
	return 0
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "halyard",
		Short:         "A perpetual-futures exchange run by its validators",
		Long:          "Halyard is a perpetual-futures exchange run by its validators.\n\nNew here? `halyard devnet` starts a network on this machine and says what to try.",
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.Args, root.RunE = cobra.ArbitraryArgs, usage.HelpOrComplain
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w: %w (see %s --help)", usage.Err, err, cmd.CommandPath())
	})
	addGroup(root, "trade", "Trading:", trader.OrderCommands()...)
	addGroup(root, "look", "Looking:", append(trader.QueryCommands(), withOwnStatus(trader.StatusCommand()))...)
	addGroup(root, "money", "Keys and money:", trader.MoneyCommands()...)
	addGroup(root, "operate", "Running validators:", append(operatorCommands(), trader.DecreeCommand())...)
	return root
}

func addGroup(root *cobra.Command, id, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: id, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = id
		root.AddCommand(cmd)
	}
}

// release is set by the linker in "make release". Other builds have the version that Go has recorded.
var release string

func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}

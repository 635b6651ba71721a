// Package usage makes every command complain alike about a wrong command line.
package usage

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// Err is wrapped by every complaint about flags or arguments.
var Err = errors.New("bad_flag")

// Arguments accepts from least to most arguments, and shows the usage otherwise.
func Arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("%w: usage: %s (see --help)", Err, cmd.UseLine())
		}
		return nil
	}
}

// Family is a command that only holds others.
func Family(use, short, long string, members ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: long, RunE: HelpOrComplain}
	cmd.AddCommand(members...)
	return cmd
}

// HelpOrComplain runs for a command that was given none of its members.
func HelpOrComplain(cmd *cobra.Command, args []string) error {
	if len(args) > 0 {
		return fmt.Errorf("%w: there is no `%s %s` (see --help)", Err, cmd.CommandPath(), args[0])
	}
	return cmd.Help()
}

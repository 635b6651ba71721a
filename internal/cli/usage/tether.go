package usage

import (
	"context"
	"io"

	"github.com/spf13/cobra"
)

// Tethered gives a service's command the flag --until-stdin-closes, which ends its context then.
//
// That leaves no process behind when its parent is killed; there is no gain to measure. It is off because a service's
// standard input is closed from the start. Turn it on when a devnet or a test starts the process. No journal entry covers it.
func Tethered(cmd *cobra.Command) *cobra.Command {
	isTethered := cmd.Flags().Bool("until-stdin-closes", false, "also stop when standard input closes, so as not to outlive a parent process")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		if cmd.SetContext(ctx); *isTethered {
			go func() {
				defer cancel()
				_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error also means that it is gone
			}()
		}
		return run(cmd, args)
	}
	return cmd
}

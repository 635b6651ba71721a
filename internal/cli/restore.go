package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// restoreFlags say how far a restore may go.
type restoreFlags struct{ keys, archive, past, check, yes bool }

func restoreCommand() *cobra.Command {
	var dir string
	var flags restoreFlags
	cmd := &cobra.Command{
		Use: "restore --home DIR FILE", Short: "Verify a backup, say what will survive, and restore it",
		Long: `Unpack a backup beside the node's data and verify it, with no peer's help. Say which blocks and resting orders
will survive, and ask before replacing anything. What the disk had is kept in data/earlier-*.
The node must be stopped, except for --check and --past.

With --check it also reads every old block, writes nothing in the home, and exits with 1 if it finds damage.
It needs room in TMPDIR or /var/tmp for the book, and for all of a backup that is compressed or piped.

FILE may also be a plain tar of data/, a copy of that folder, or - for standard input.
No record of signatures is ever restored.`,
		Args: usage.Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !flags.check && !flags.past {
				if err := datadir.Folder((&config.Home{Dir: dir}).DataDir()).CheckStopped(); errors.Is(err, datadir.ErrRunning) {
					return fmt.Errorf("%w: stop it first, or only verify the backup with --check", datadir.ErrRunning)
				} else if err != nil {
					return err
				}
			}
			if flags.keys {
				return restoreKeys(cmd, dir, args[0], flags)
			}
			return restoreData(cmd, dir, args[0], flags)
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().BoolVar(&flags.keys, "keys", false, "restore a backup of keys and config")
	cmd.Flags().BoolVar(&flags.archive, "archive", false, "keep this node's own stores, and take the backup's ledger and blocks into them")
	cmd.Flags().BoolVar(&flags.past, "past", false, "take only the old blocks that this node lacks; it may be running")
	cmd.Flags().BoolVar(&flags.check, "check", false, "only verify the backup and say what would survive")
	cmd.Flags().BoolVar(&flags.yes, "yes", false, "do not ask")
	cmd.MarkFlagsMutuallyExclusive("keys", "archive", "past")
	cmd.MarkFlagsMutuallyExclusive("check", "yes")
	return cmd
}

// confirm returns nil if the operator wants the restore.
func (f restoreFlags) confirm(cmd *cobra.Command) error {
	if f.yes {
		return cmd.Context().Err()
	}
	fmt.Fprint(cmd.OutOrStdout(), "Restore it? [y/N] ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // No answer is a no.
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-cmd.Context().Done():
	case word := <-answer:
		if word == "y" || word == "yes" {
			return nil
		}
	}
	fmt.Fprintln(cmd.OutOrStdout())
	return errors.New("nothing was restored: answer y, or add --yes")
}

func restoreKeys(cmd *cobra.Command, dir, source string, flags restoreFlags) (err error) {
	in, out := os.Stdin, cmd.OutOrStdout()
	if source != "-" {
		if in, err = os.Open(source); err != nil {
			return err
		}
		defer in.Close()
	}
	r, err := config.PrepareKeysRestore(dir, in)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	fmt.Fprintf(out, "It has the keys and config of node %v, of %s.\n", signature.KeyOf(r.Home.Key), r.Home.Genesis.ChainID)
	if len(r.LeftOut) > 0 {
		fmt.Fprintf(out, "It also has %s, which is not restored: an operator's key stays off the node, and out of its backups.\n", strings.Join(r.LeftOut, ", "))
	}
	if !r.Home.IsSigner && !r.Home.Config.IsObserver() {
		fmt.Fprintln(out, "The validator will have no record of signatures, and will ask its peers what it may sign. Its old machine must be off.")
	}
	if flags.check {
		return nil
	}
	if err := flags.confirm(cmd); err != nil {
		return err
	}
	if err := r.Install(); err != nil {
		return err
	}
	fmt.Fprintln(out, "Restored.")
	return nil
}

func restoreData(cmd *cobra.Command, dir, source string, flags restoreFlags) error {
	home, err := config.Load(dir)
	if err != nil {
		return err
	}
	scope := node.Whole
	if flags.archive {
		scope = node.OnlyLedger
	} else if flags.past {
		scope = node.OnlyPast
	}
	out := cmd.OutOrStdout()
	if flags.check {
		plan, err := node.CheckRestore(cmd.Context(), offlineConfig(home), source, scope)
		if err != nil {
			return err
		}
		describeRestore(out, &plan, home.Config.IsObserver())
		return asDamagedBackup(plan.Damage())
	}
	r, err := node.PrepareRestore(cmd.Context(), offlineConfig(home), source, scope)
	if err != nil {
		return err
	}
	defer r.Close()
	describeRestore(out, &r.Plan, home.Config.IsObserver())
	if err := flags.confirm(cmd); err != nil {
		return err
	}
	kept, err := r.Install()
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "Restored.")
	if len(kept) > 0 {
		fmt.Fprintf(out, "The node takes what it lacks from %s. Keep that until halyard status says \"Whole past: yes\", and warns of nothing missing.\n", strings.Join(kept, " and "))
	}
	return nil
}

func describeRestore(out io.Writer, r *node.Plan, isObserver bool) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(out, "%-16s%s\n", label+":", strings.ReplaceAll(fmt.Sprintf(format, args...), "\n", "; "))
	}
	if m := r.Manifest; m != nil {
		line("Backup", "of node %s, taken at %s. All %d files are as its manifest says", m.NodeKey, m.Taken.Format(time.RFC3339), len(m.Files))
	} else {
		line("Backup", "a plain copy, with no manifest")
	}
	isWhole := r.Scope == node.Whole
	if r.PastFault != nil {
		line("Old blocks", "DAMAGED: %v", r.PastFault)
	} else if r.IsPastRead && r.LedgerFault == nil {
		line("Old blocks", "each was read, and is as its header says")
	} else if !r.NeedsUpgrade {
		line("Old blocks", "are checked as the node reads them, and beforehand only by --check")
	}
	if r.Scope == node.OnlyPast {
		line("Blocks", "the node will check and take those that it lacks")
		return
	}
	if r.NeedsUpgrade {
		line("Blocks", "of the first release, and not checked. Run halyard migrate before the node starts")
		return
	}
	newest := r.Height
	if !isWhole {
		newest = r.LedgerHeight
	}
	line("Blocks", "up to %d survive, with their fills. The validators' signatures prove that block", newest)
	if r.BlocksFrom > 1 {
		line("Older blocks", "SOME OR ALL BELOW %d ARE MISSING, since its node had pruned them or not yet fetched them. Keep earlier backups", r.BlocksFrom)
	}
	if last := r.Timelines.Last(); r.Timelines.Count > 0 {
		line("Restarts", "%d so far. The last was at %s, and kept the blocks up to %d", r.Timelines.Count, last.Began.Clock().UTC().Format(time.RFC3339), last.Kept)
	}
	if warning := restart.WarnOfSilentRestart(r.Protocol); warning != "" {
		line("Protocol", "%s", warning)
	}
	if r.IsGivenUp {
		line("Later blocks", "THIS BACKUP'S NEWEST BLOCKS WERE GIVEN UP. This disk has a later timeline, up to block %d", r.Own.Height)
	} else if r.IsOwnGivenUp {
		line("Given up", "this disk's newest blocks, up to %d, by a restart that the backup shows. They are set aside", r.Own.Height)
	} else if r.Relation == timeline.Forked {
		line("Later blocks", "THIS DISK HAS ANOTHER CHAIN, up to block %d, which is set aside. One of the two was given up", r.Own.Height)
	} else if r.Own.Height > newest && !isWhole && !r.SetsBlocksAside {
		line("Later blocks", "this node keeps its own, up to %d", r.Own.Height)
	} else if r.Own.Height > newest {
		line("Later blocks", "this disk has them up to %d. They stay in the folder that is set aside, and the node fetches them again if its peers have them", r.Own.Height)
	}
	if r.LedgerFault != nil {
		line("Ledger", "NOT proved: %v", r.LedgerFault)
	}
	if isWhole && r.EngineFault != nil {
		line("Engine", "DAMAGED or torn: %v", r.EngineFault)
	}
	switch {
	case r.BookFault != nil:
		line("Resting orders", "MAY BE LOST, unless another validator has a book: %v", r.BookFault)
	case r.TakesBook && r.SnapshotFault != nil:
		line("Resting orders", "all %d survive here, but NOT for its peers: %v. If none has a book, restore this with --archive on every validator", r.RestingOrders, r.SnapshotFault)
	case r.TakesBook:
		line("Resting orders", "all %d survive", r.RestingOrders)
	default:
		line("Resting orders", "this node keeps its own book")
	}
	switch {
	case !isWhole:
		line("History", "this node keeps its own")
	case r.HistoryFault != nil:
		line("History", "DAMAGED, and is built again from the blocks that the node has: %v", r.HistoryFault)
	case r.HasHistory:
		line("History", "survives")
	default:
		line("History", "will be built again from the blocks")
	}
	if r.Manifest != nil && r.Manifest.ColdStore != "" {
		line("Cold store", "old blocks are in the store %s, which store.location must name", r.Manifest.ColdStore)
	}
	if !isObserver && (!isWhole || r.EngineFault != nil) && r.LedgerFault == nil {
		line("Others", "this validator cannot hand on these blocks. If no peer has them, restore this with --archive on every validator that is behind")
	}
}

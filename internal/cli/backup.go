package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

func backupCommand() *cobra.Command {
	var dir string
	var keys, withoutBook bool
	cmd := &cobra.Command{
		Use: "backup --home DIR FILE", Short: "Back up a node's data, or with --keys its keys and config",
		Long: `Write a consistent backup of a validator's or an observer's data: its blocks, ledger, resting orders and
history. The node may be running. The backup is a tar file with no secret in it. FILE must be new, and
appears only once it is whole and verified. If FILE is -, it goes to standard output.

With --keys it has the node's secret keys and its config instead. It never has an operator's key, or the
record of signatures.`,
		Args: usage.Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			home, err := config.LoadEither(dir)
			if err != nil {
				return err
			}
			var done string
			write := func(w io.Writer) (err error) {
				if keys {
					done, err = backUpKeys(home, w)
				} else {
					done, err = backUpData(cmd, home, withoutBook, w)
				}
				return err
			}
			if args[0] == "-" {
				err = write(cmd.OutOrStdout())
			} else {
				err = writeNewFile(args[0], write)
			}
			if err == nil {
				fmt.Fprintln(cmd.ErrOrStderr(), done)
			}
			return err
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().BoolVar(&keys, "keys", false, "back up the secret keys and the config, and not the data")
	cmd.Flags().BoolVar(&withoutBook, "without-book", false, "go without the resting orders, as a running node that has no book must")
	cmd.MarkFlagsMutuallyExclusive("keys", "without-book")
	return cmd
}

// writeNewFile follows a link, and takes the place of nothing but an empty file. A node that has lost its disk still
// gives backups, so the last one may be the only copy of what it had.
func writeNewFile(path string, write func(io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	switch info, err := os.Lstat(path); {
	case err != nil:
	case !info.Mode().IsRegular():
		return fmt.Errorf("%w: %s is no file; name one, or - for standard output", usage.Err, path)
	case info.Size() > 0:
		return fmt.Errorf("%w: %s exists, and a backup replaces nothing; name a new file, as with the date", usage.Err, path)
	}
	return durable.Replace(path, 0o600, write)
}

func backUpKeys(home *config.Home, w io.Writer) (done string, err error) {
	m, leftOut, err := home.BackUpKeys(w, version())
	if err != nil {
		return "", err
	}
	var names []string
	for _, f := range m.Files {
		names = append(names, f.Name)
	}
	done = fmt.Sprintf("Backed up %s. Keep the backup secret.", strings.Join(names, ", "))
	if len(leftOut) > 0 {
		done += fmt.Sprintf("\nLeft out: %s.", strings.Join(leftOut, ", "))
	}
	return done, nil
}

func backUpData(cmd *cobra.Command, home *config.Home, withoutBook bool, w io.Writer) (done string, err error) {
	m, err := node.Backup(cmd.Context(), offlineConfig(home), withoutBook, w)
	if err != nil {
		return "", err
	}
	done = fmt.Sprintf("Backed up and verified %d files, %.1f MiB", len(m.Files), float64(m.Bytes())/(1<<20))
	if head, isKnown := m.Heads[manifest.Archive]; isKnown {
		done += fmt.Sprintf(", with %s.", describeBlocks(head))
	} else {
		done += ", of a node that is stopped."
	}
	if m.ColdStore != "" {
		done += " It only refers to the old blocks that are in the cold store."
	}
	return done, nil
}

func describeBlocks(archive manifest.Head) string {
	if archive.From > 1 {
		return fmt.Sprintf("the ledger of block %d, but NOT ALL THE BLOCKS below %d", archive.Height, archive.From)
	}
	return fmt.Sprint("every block up to ", archive.Height)
}

func offlineConfig(home *config.Home) node.Config {
	return node.Config{
		Genesis: home.Genesis, Key: home.Key, Settings: home.Settings(), Dir: home.DataDir(), Version: version(), Logger: slog.New(slog.DiscardHandler),
	}
}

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
	r, err := node.PrepareRestore(cmd.Context(), offlineConfig(home), source, scope)
	if err != nil {
		return err
	}
	defer r.Close()
	out := cmd.OutOrStdout()
	describeRestore(out, r, home.Config.IsObserver())
	if flags.check {
		return nil
	}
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

func describeRestore(out io.Writer, r *node.Restore, isObserver bool) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(out, "%-16s%s\n", label+":", strings.ReplaceAll(fmt.Sprintf(format, args...), "\n", "; "))
	}
	if m := r.Manifest; m != nil {
		line("Backup", "of node %s, taken at %s. All %d files are as its manifest says", m.NodeKey, m.Taken.Format(time.RFC3339), len(m.Files))
	} else {
		line("Backup", "a plain copy, with no manifest. Damage to old blocks shows only when they are read")
	}
	isWhole := r.Scope == node.Whole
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
	if r.IsGivenUp {
		line("Later blocks", "THIS BACKUP'S NEWEST BLOCKS WERE GIVEN UP. This disk has a later timeline, up to block %d", r.OwnHeight)
	} else if r.IsOwnGivenUp {
		line("Given up", "this disk's newest blocks, up to %d, by a restart that the backup shows. They are set aside", r.OwnHeight)
	} else if r.OwnHeight > newest && !isWhole && !isObserver {
		line("Later blocks", "this node keeps its own, up to %d", r.OwnHeight)
	} else if r.OwnHeight > newest {
		line("Later blocks", "this disk has them up to %d. They stay in the folder that is set aside, and the node fetches them again if its peers have them", r.OwnHeight)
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
	case r.TakesBook:
		line("Resting orders", "all %d survive", r.RestingOrders)
	default:
		line("Resting orders", "this node keeps its own book")
	}
	switch {
	case !isWhole:
		line("History", "this node keeps its own")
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

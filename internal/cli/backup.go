package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

func backupCommand() *cobra.Command {
	var dir string
	var keys, withoutBook bool
	cmd := &cobra.Command{
		Use: "backup --home DIR FILE", Short: "Back up a node's data, or with --keys its keys and config",
		Long: `Write a consistent backup of a validator's or an observer's data: its blocks, ledger, resting orders and
history. The node may be running. The backup is a tar file with no secret in it. FILE must be new, and
appears only once it is whole. If FILE is -, it goes to standard output.

The backup is then checked as by "halyard restore --check". If that finds damage, FILE stays, and the
exit status is 1. The check needs room in TMPDIR or /var/tmp for the book, and with - for the whole backup.

With --keys it has the node's secret keys and its config instead. It never has an operator's key, or the
record of signatures.`,
		Args: usage.Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			home, err := config.LoadEither(dir)
			if err != nil {
				return err
			}
			var done string
			var damage error // It does not keep the file from appearing, since a damaged backup may be the best there is.
			write := func(w io.Writer) (err error) {
				if keys {
					done, err = backUpKeys(home, w)
					return err
				}
				taken, err := node.Backup(cmd.Context(), offlineConfig(home), withoutBook, w)
				if err == nil {
					done, damage = describeBackup(taken, withoutBook), taken.Damage()
				}
				return err
			}
			if args[0] == "-" {
				err = write(struct{ io.Writer }{cmd.OutOrStdout()}) // It cannot be read back, even if it is a file.
			} else {
				err = writeNewFile(args[0], write)
			}
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.ErrOrStderr(), done)
			return asDamagedBackup(damage)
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

// describeBackup calls a backup verified only if all that was asked for restores.
func describeBackup(t *node.Taken, withoutBook bool) string {
	m, lacksBook := t.Manifest, t.BookFault != nil && !withoutBook
	done := "Backed up"
	if t.Unchecked == nil && t.Damage() == nil && !lacksBook {
		done += " and verified"
	}
	done += fmt.Sprintf(" %d files, %.1f MiB", len(m.Files), float64(m.Bytes())/(1<<20))
	if head, isKnown := m.Heads[manifest.Archive]; isKnown && t.Damage() == nil {
		done += ", with " + describeBlocks(head)
	}
	done += "."
	if m.ColdStore != "" {
		done += " It only refers to the old blocks that are in the cold store."
	}
	if t.Unchecked != nil {
		done += fmt.Sprintf("\nIt is NOT KNOWN to restore: %v.", t.Unchecked)
	} else if lacksBook {
		done += fmt.Sprintf("\nIts resting orders MAY BE LOST: %v.", t.BookFault)
	}
	return done
}

func asDamagedBackup(damage error) error {
	if damage == nil {
		return nil
	}
	return fmt.Errorf("%w: it is DAMAGED, and does not restore whole. Keep earlier backups, and take one from another node: %w", backup.ErrBad, damage)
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

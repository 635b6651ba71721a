package node

// This file takes a backup of a node's data.
//
// A running node opens its own files in an order that leaves them fit to start from, and sends them through its admin
// port. A stopped node's files are read as they lie.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/mailbox"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	backupPath = "/backup"
	// dataMember is the folder of a backup that has the node's data.
	dataMember = "data"
	// bookPatience is how long a backup waits for the book to follow its newest block.
	bookPatience = time.Minute
)

// A Taken is a backup that has been written, and whose files are as its manifest says.
type Taken struct {
	Outlook
	// Unchecked says why no restore of it could be tried. The Outlook then has only the manifest.
	Unchecked error
}

// Backup writes a backup of a node's data to w, whether or not the node is running, and checks it as CheckRestore does.
// That takes far less room if w can be read back, as an io.ReaderAt.
// Unless withoutBook is set, a running node gives only a backup from which every resting order can be restored.
func Backup(ctx context.Context, cfg Config, withoutBook bool, w io.Writer) (*Taken, error) {
	data := cfg.data()
	isBlank := archive.HasNoBlock(data.Path(archiveDir)) && (data.Place(engineDir).IsEmpty() || storage.HasNoBlock(data.Path(engineDir)))
	if data.Place(archiveDir).IsEmpty() || isBlank {
		return nil, fmt.Errorf("%s has no blocks to back up", data)
	}
	if err := data.Check(cfg.label()); err != nil && !errors.Is(err, manifest.ErrNotMigrated) {
		return nil, err
	}
	if !data.IsSettled() {
		return nil, errors.New("a restore is unfinished: start the node once, which finishes it")
	}
	var source io.ReadCloser
	unlock, err := data.Lock()
	if errors.Is(err, datadir.ErrRunning) {
		source, err = cfg.askForBackup(ctx, withoutBook)
	} else if err == nil {
		defer unlock()
		source, err = asBackup(data, cfg.manifestOfStopped())
	}
	if err != nil {
		return nil, err
	}
	defer source.Close()
	defer context.AfterFunc(ctx, func() { source.Close() })()
	whole, _ := w.(io.ReaderAt)
	t, err := tryBackup(ctx, io.TeeReader(source, w), whole, "")
	if err != nil {
		return nil, err
	}
	defer t.close()
	if t.manifest == nil {
		return nil, fmt.Errorf("%w: it has no manifest", backup.ErrBad)
	}
	taken := &Taken{Unchecked: t.Unlaid}
	if t.Unlaid == nil {
		taken.Outlook, err = cfg.inspect(ctx, t.unpacked, Whole, true)
	}
	if taken.Manifest = t.manifest; taken.NeedsUpgrade {
		taken.Unchecked = errors.New("it is of the first release")
	}
	return taken, err
}

// manifestOfStopped names the newest block in the archive of a node that is not running, if that can be read.
func (c *Config) manifestOfStopped() *manifest.Manifest {
	m := c.newManifest()
	stored, err := archive.OpenCopy(c.data().Path(archiveDir), nil)
	if err != nil {
		return m
	}
	defer stored.Close()
	if head := c.headOf(stored, stored.Height()); head.Hash != "" {
		head.From, _ = stored.WholeFrom(false) // The check of the backup reports any damage.
		m.Heads[archiveDir] = head
	}
	return m
}

// headOf has no hash if the archive lacks that block.
func (c *Config) headOf(a *archive.Archive, height unit.Height) manifest.Head {
	head := manifest.Head{Height: height}
	if record, err := a.Block(height); err == nil {
		if header, err := handover.ParseHeader(c.Genesis.ChainID, record.Commit); err == nil {
			head.Hash, head.Timeline = hex.EncodeToString(header.Hash()), timeline.Of(&header).Newest()
		}
	}
	return head
}

// asBackup reads a data folder that no node has open.
func asBackup(d datadir.Folder, m *manifest.Manifest) (io.ReadCloser, error) {
	files := backup.NewSet()
	if err := files.AddFolder(dataMember, string(d), isLeftOut); err != nil {
		files.Close()
		return nil, err
	}
	r, w := io.Pipe()
	go func() {
		defer files.Close()
		w.CloseWithError(files.Write(w, m))
	}()
	return r, nil
}

// isLeftOut reports whether a backup goes without the file or folder of that name. It has no record of signatures, and
// nothing that has been set aside, is unfinished or is the operator's.
// Nor has it a lock, which a process loses by closing any copy of it.
func isLeftOut(name string) bool {
	base := path.Base(name)
	if path.Dir(name) == dataMember && !slices.Contains(datadir.Stores, base) {
		return !datadir.IsOwnFile(base)
	}
	isNoData := base == "LOCK" || base == "lost+found" || base == room.ReserveFile || strings.HasPrefix(base, mailbox.Prefix)
	return isNoData || isRecord(base) || strings.HasPrefix(base, durable.AsidePrefix) || strings.Contains(base, durable.DraftMark)
}

// isRecord reports whether a file is a record of signatures, or goes with one.
func isRecord(base string) bool { return strings.HasPrefix(base, signrecord.FileName) }

func (c *Config) newManifest() *manifest.Manifest {
	m := &manifest.Manifest{Label: c.label(), Release: c.Version, Taken: time.Now().UTC().Truncate(time.Second), Heads: map[string]manifest.Head{}}
	if own, err := c.data().Manifest(); err == nil { // The backup fails if it cannot read that file.
		m.ColdStore = own.ColdStore
	}
	return m
}

// backupToken shows that a caller can read the node's key. The admin port may be open to a monitoring network.
func (c *Config) backupToken() string {
	mac := hmac.New(sha256.New, c.Key.Seed())
	mac.Write([]byte("halyard/backup"))
	return "Bearer " + hex.EncodeToString(mac.Sum(nil))
}

func (c *Config) askForBackup(ctx context.Context, withoutBook bool) (io.ReadCloser, error) {
	url := fmt.Sprintf("http://%s%s?without-book=%t", c.Settings.Listen.Admin, backupPath, withoutBook)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", c.backupToken())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("the node has its data open, but does not answer at listen.admin: %w", err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, errors.New("the running node is of a release that gives no backups: upgrade it, or stop it for this one")
	}
	why, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10)) // Any part of it will do.
	return nil, fmt.Errorf("the node gives no backup: %s", strings.TrimSpace(string(why)))
}

func (n *node) serveBackup(w http.ResponseWriter, r *http.Request, running *served) {
	if !hmac.Equal([]byte(r.Header.Get("Authorization")), []byte(n.backupToken())) {
		http.Error(w, "only halyard backup, run on this node's own home, may ask for one", http.StatusForbidden)
		return
	}
	if !n.isBackingUp.CompareAndSwap(false, true) {
		http.Error(w, "another is being taken", http.StatusConflict)
		return
	}
	defer n.isBackingUp.Store(false)
	call := http.NewResponseController(w)
	_ = errors.Join(call.SetReadDeadline(time.Time{}), call.SetWriteDeadline(time.Time{})) // A deadline that stays can only fail it.
	files, m := backup.NewSet(), n.newManifest()
	defer files.Close()
	if err := n.gatherBackup(r.Context(), running, files, m, r.FormValue("without-book") == "true"); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if err := files.Write(w, m); err != nil { // The caller finds no manifest.
		n.Logger.Warn("a backup was not finished", "err", err)
		return
	}
	n.Logger.Info("gave a backup", "height", m.Heads[archiveDir].Height, "bytes", m.Bytes())
}

// gatherBackup opens the stores' files, each store before those that it depends on: the book's checkpoint and the
// history, the ledger, the blocks, and last the batches from that checkpoint to the newest of those blocks.
func (n *node) gatherBackup(ctx context.Context, running *served, files *backup.Set, m *manifest.Manifest, withoutBook bool) error {
	data := n.data()
	member := func(file string) string {
		within, _ := filepath.Rel(n.Dir, file) // Every store's path begins with Dir.
		return path.Join(dataMember, within)
	}
	allBut := func(folders ...string) func(string) bool {
		return func(name string) bool {
			return isLeftOut(name) || slices.Contains(folders, strings.TrimPrefix(name, dataMember+"/"))
		}
	}
	keep := func(dir, checkpoint string) error {
		return files.AddFolder(member(dir), checkpoint, func(string) bool { return false })
	}
	// A volume may be deleted just after a database's checkpoint, or begun just before it. So the rest are opened twice.
	addTheRest := func() error {
		return files.AddFolder(dataMember, n.Dir, allBut(bookDir, engineDir, historyDir, archiveDir+"/ledger", archiveDir+"/outcomes"))
	}

	if n.voter.Head.Load().Height == 0 {
		return errors.New("it has no blocks to back up")
	}
	defer n.saved.Cuts.Freeze()()
	label := n.saved.Label()
	if !withoutBook {
		if label == nil || !n.replica.Position.Load().HasBook {
			return errors.New("it has no book just now, so no resting order would survive: try again, or add --without-book")
		}
		m.Heads[bookDir] = manifest.Head{Height: label.Height, Ledger: label.Ledger.String()}
		if err := files.AddMoment(member(data.Path(bookDir)), data.Path(bookDir), allBut(path.Join(bookDir, savedbook.CutsName))); err != nil {
			return err
		}
	}
	if err := errors.Join(addTheRest(), n.history.Checkpoint(keep)); err != nil {
		return err
	}
	head := n.voter.Head.Load()
	if err := errors.Join(n.saver.SaveThrough(n.archive.Height()), n.saver.SaveThrough(head.Height)); err != nil {
		return err
	}
	// Old blocks are fetched and pruned meanwhile. The checkpoint has those that were there both before and after it.
	fromBefore, beforeErr := n.archive.WholeFrom(false)
	if err := errors.Join(beforeErr, n.archive.Checkpoint(keep), addTheRest()); err != nil {
		return err
	}
	fromAfter, err := n.archive.WholeFrom(false)
	if err != nil {
		return err
	}
	reached := n.headOf(n.archive, head.Height)
	reached.Ledger = head.State.Root().String()
	whole := reached
	whole.From = max(fromBefore, fromAfter)
	m.Heads[archiveDir] = whole
	newest := n.archive.Height()
	if running.consensus != nil {
		atMost, err := running.consensus.Checkpoint(keep)
		if err != nil {
			return err
		}
		label := data.Path(engineDir, datadir.LabelFile) // By this another validator sees that the stores came together.
		if err := files.Add(member(label), label); err != nil {
			return err
		}
		newest, m.Heads[engineDir] = max(newest, unit.Height(atMost)), reached
	}
	if withoutBook {
		return nil
	}
	if err := n.awaitBatches(ctx, label, newest); err != nil {
		return fmt.Errorf("its book has not followed block %d, so no resting order would survive (%w): try again, or add --without-book", newest, err)
	}
	return n.saved.Cuts.Lend(func(file string, length int64) error { return files.AddStart(member(file), file, length) })
}

// awaitBatches returns once the cut log has the batches that lead from a checkpoint to a height.
func (n *node) awaitBatches(ctx context.Context, from *savedbook.Label, to unit.Height) error {
	ctx, cancel := context.WithTimeout(ctx, bookPatience)
	defer cancel()
	if _, err := n.replica.Position.Await(ctx, func(p replica.Position) bool { return p.HasBook && p.Height >= to }); err != nil {
		return err
	}
	head, err := n.voter.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= to })
	if err != nil {
		return err
	}
	if err := n.saver.SaveThrough(head.Height); err != nil {
		return err
	}
	steps, _, err := n.archive.StepsBetween(from.Height, from.Ledger, unit.Hash{}) // Later ones may have been saved by now.
	if err != nil {
		return err
	}
	if len(steps) == 0 && head.State.Root() != from.Ledger {
		return errors.New("the book was reset meanwhile")
	}
	last := from.Cut
	for _, s := range slices.DeleteFunc(steps, func(s archive.Step) bool { return s.Header.Height > to }) {
		// An observer's newest cut may still be on its way to the disk. A book that was fetched has skipped some for good.
		for readsAny(last, s.Cut) && !n.saved.Cuts.Has(s.Header.Height, s.Cut) {
			if err := watch.Sleep(ctx, 10*time.Millisecond); err != nil {
				return err
			}
		}
		last = s.Cut
	}
	return nil
}

// readsAny reports whether there is a batch between two cuts.
func readsAny(from, to block.Cut) bool {
	_, err := lane.Link(from, to, nil)
	return err != nil
}

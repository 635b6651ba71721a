package node

// This file finds out, with no peer's help, what a node could start from in an unpacked backup.

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An Outlook says what survives in a backup. A fault says why that part does not.
type Outlook struct {
	Manifest *manifest.Manifest // nil for a plain copy
	// NeedsUpgrade says that it is of the first release. Nothing else has then been checked.
	NeedsUpgrade bool

	// Height is the newest block that a commit proves.
	Height       unit.Height
	LedgerHeight unit.Height
	Protocol     genesis.Protocol // of the block after that ledger
	LedgerFault  error
	EngineFault  error // nil too if it has no engine
	// BlocksFrom is the height from which its archive has every block, or 0 if that is not known.
	BlocksFrom unit.Height
	// Timelines are the restarts that the backup's chain has had. After one, the higher block need not be the later.
	Timelines timeline.List

	// RestingOrders are those after the newest block that the restore takes. The saved book is whole, and so are the batches that lead from it to that block.
	RestingOrders uint64
	BookFault     error
	// SnapshotFault says why a node that has restored it could not give the book to its peers.
	SnapshotFault error

	HasHistory bool
	// IsPastRead says that every old block and all of the history were read, but for what is in a cold store.
	IsPastRead              bool
	PastFault, HistoryFault error
}

// Damage is nil unless some of the backup's bytes are wrong or missing. A copy may lack a book without that.
func (o *Outlook) Damage() error {
	return errors.Join(o.LedgerFault, o.EngineFault, o.PastFault, o.HistoryFault, o.SnapshotFault)
}

// unpacked is a backup that lies in a folder, and is read through a disk.
type unpacked struct {
	folder   datadir.Folder
	disk     vfs.FS
	manifest *manifest.Manifest // nil for a plain tar
}

// An inspection reads one unpacked backup.
type inspection struct {
	Outlook
	unpacked
	cfg     *Config
	commits *engine.Commits
	// goesOnFrom is the newest block that the restored node will have.
	goesOnFrom unit.Height

	archive *archive.Archive // nil unless its ledger is whole
	ledger  *ledger.State    // of that archive
	blocks  *storage.Copy    // nil unless its newest block is proved
}

// inspect fails if the backup is of no use, or is not what its manifest says.
func (c *Config) inspect(ctx context.Context, brought unpacked, scope Scope, readsPast bool) (Outlook, error) {
	folder := brought.folder
	i := &inspection{Outlook: Outlook{HasHistory: folder.Has(historyDir)}, unpacked: brought, cfg: c}
	if m := brought.manifest; m != nil && m.Genesis != "" { // Otherwise it was made up for a folder.
		i.Manifest = m
	}
	if folder.Place(archiveDir).IsEmpty() && folder.Place(engineDir).IsEmpty() {
		return Outlook{}, fmt.Errorf("%w: it has no data/archive or data/engine (a backup of keys takes --keys)", backup.ErrBad)
	}
	if err := folder.Check(c.label()); errors.Is(err, manifest.ErrNotMigrated) {
		return Outlook{NeedsUpgrade: true}, nil
	} else if err != nil {
		return Outlook{}, err
	}
	seats, err := seating.Open(folder.Path(archiveDir, seatsFile), c.Genesis, c.Logger)
	if err != nil {
		return Outlook{}, err
	}
	i.commits = engine.CommitsUnder(seats.Charters)
	defer i.close()
	if i.LedgerFault = i.checkLedger(); errors.Is(i.LedgerFault, archive.ErrOtherGenesis) {
		return Outlook{}, i.LedgerFault
	}
	if folder.Has(engineDir) {
		i.EngineFault = i.checkEngine()
	}
	if i.Height == 0 {
		return Outlook{}, fmt.Errorf("%w: it has no block that this network's validators have signed: %w", backup.ErrBad, errors.Join(i.LedgerFault, i.EngineFault))
	}
	if err := archive.CheckOpens(i.disk, folder.Path(archiveDir)); err != nil && i.LedgerFault == nil {
		i.PastFault = fmt.Errorf("a start would set its archive aside, so restore it only with --archive: %w", err)
	}
	if i.goesOnFrom = i.Height; scope == OnlyLedger {
		i.goesOnFrom = i.LedgerHeight
	}
	i.checkBooks()
	if readsPast {
		i.readPast(ctx)
	}
	return i.Outlook, cmp.Or(ctx.Err(), i.checkManifest())
}

// readPast reads all that a start does not.
func (i *inspection) readPast(ctx context.Context) {
	i.IsPastRead = true
	if i.archive != nil {
		i.PastFault = cmp.Or(i.PastFault, i.archive.Verify(ctx, i.disk, i.folder.Path(archiveDir), i.cfg.Genesis.ChainID))
	}
	if i.blocks != nil && i.EngineFault == nil {
		i.EngineFault = kv.Verify(i.disk, i.folder.Path(engineDir, storage.DatabaseDir), func(_, _ []byte) error { return ctx.Err() })
	}
	if i.HasHistory = !i.folder.Place(historyDir).IsEmpty(); i.HasHistory {
		i.HistoryFault = history.VerifyCopy(ctx, i.disk, i.folder.Path(historyDir))
	}
}

func (i *inspection) close() {
	if i.archive != nil {
		_ = i.archive.Close() // Nothing was written to either.
	}
	if i.blocks != nil {
		_ = i.blocks.Close()
	}
}

func (i *inspection) checkLedger() error {
	stored, err := archive.OpenCopyOn(i.disk, i.folder.Path(archiveDir), nil)
	if err != nil {
		return err
	}
	state, err := stored.ReadLedger(i.cfg.Genesis)
	if err != nil {
		return errors.Join(err, stored.Close())
	}
	i.archive, i.ledger, i.LedgerHeight = stored, state, stored.Height()
	i.Protocol = state.ProtocolAt(i.LedgerHeight + 1)
	if _, err = proveLedger(i.commits, stored, state.Root()); err == nil {
		i.Height, i.Timelines = i.LedgerHeight, stored.Timelines(i.cfg.Genesis.ChainID)
		i.BlocksFrom, _ = stored.WholeFrom(false) // It only serves a warning.
	}
	return err
}

func (i *inspection) checkEngine() error {
	blocks, err := storage.OpenCopyOn(i.disk, i.folder.Path(engineDir))
	if err != nil {
		return err
	}
	commit, err := blocks.NewestCommit()
	if err == nil {
		_, _, err = i.commits.Verify(commit)
	}
	if err != nil {
		return errors.Join(err, blocks.Close())
	}
	oldest, newest := blocks.Heights()
	i.blocks, i.Height = blocks, max(i.Height, unit.Height(newest))
	if unit.Height(newest) < i.LedgerHeight || unit.Height(oldest) > i.LedgerHeight+1 {
		return fmt.Errorf("it has blocks %d to %d, and the ledger is of block %d", oldest, newest, i.LedgerHeight)
	}
	return cmp.Or(kv.Verify(i.disk, i.folder.Path(engineDir, storage.DatabaseDir), nil), blocks.Agree(uint64(i.LedgerHeight)))
}

// checkManifest requires each store to reach as far as the node said.
func (i *inspection) checkManifest() error {
	if i.Manifest == nil {
		return nil
	}
	for store, reached := range map[string]unit.Height{archiveDir: i.LedgerHeight, engineDir: i.Height} {
		if want := i.Manifest.Heads[store].Height; reached < want {
			return fmt.Errorf("%w: its %s reaches block %d, and its manifest says %d: %w", backup.ErrBad, store, reached, want, errors.Join(i.LedgerFault, i.EngineFault))
		}
	}
	named := i.Manifest.Heads[archiveDir]
	if named.Hash == "" || i.archive == nil {
		return nil
	}
	if hash := i.archive.HashOf(context.Background(), i.cfg.Genesis.ChainID, named.Height); hash != nil && hex.EncodeToString(hash) != named.Hash {
		return fmt.Errorf("%w: its block %d is not the one that its manifest names", backup.ErrBad, named.Height)
	}
	return nil
}

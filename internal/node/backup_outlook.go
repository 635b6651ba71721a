package node

// This file finds out, with no peer's help, what a node could start from in an unpacked backup.

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An Outlook says what survives in a backup. A fault says why that part does not.
type Outlook struct {
	Manifest *manifest.Manifest // nil for a plain copy
	// NeedsUpgrade says that it is of the first release. Nothing else has then been checked.
	NeedsUpgrade bool

	// Height is the newest block that a commit proves. OwnHeight is the newest that the node has now, or 0 if it is running.
	Height, OwnHeight unit.Height
	LedgerHeight      unit.Height
	LedgerFault       error
	EngineFault       error // nil too if it has no engine
	// BlocksFrom is the height from which its archive has every block, or 0 if that is not known.
	BlocksFrom unit.Height

	// Timelines are the restarts that the backup's chain has had. After one, the higher block need not be the later.
	// IsGivenUp says that the node's newest block rules the backup's out, and IsOwnGivenUp says the reverse.
	Timelines               timeline.List
	IsGivenUp, IsOwnGivenUp bool

	// RestingOrders are those after Height. The saved book is whole, and so are the batches that lead from it to that block.
	RestingOrders uint64
	BookFault     error

	HasHistory bool
}

// An inspection reads one unpacked backup.
type inspection struct {
	Outlook
	cfg     *Config
	folder  datadir.Folder
	commits *engine.Commits

	archive *archive.Archive // nil unless its ledger is whole
	root    unit.Hash        // of that ledger
	blocks  *storage.Copy    // nil unless its newest block is proved
}

// inspect fails if the backup is of no use, or is not what its manifest says.
func (c *Config) inspect(folder datadir.Folder, m *manifest.Manifest) (Outlook, error) {
	if m != nil && m.Genesis == "" { // It was made up for a folder.
		m = nil
	}
	i := &inspection{Outlook: Outlook{Manifest: m, HasHistory: folder.Has(historyDir)}, cfg: c, folder: folder}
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
	i.BookFault = i.checkBook()
	return i.Outlook, i.checkManifest()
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
	stored, err := archive.OpenCopy(i.folder.Path(archiveDir), nil)
	if err != nil {
		return err
	}
	state, err := stored.ReadLedger(i.cfg.Genesis)
	if err != nil {
		return errors.Join(err, stored.Close())
	}
	i.archive, i.root, i.LedgerHeight = stored, state.Root(), stored.Height()
	if _, err = proveLedger(i.commits, stored, i.root); err == nil {
		i.Height = i.LedgerHeight
		i.BlocksFrom, _ = stored.WholeFrom(false) // It only serves a warning.
	}
	return err
}

func (i *inspection) checkEngine() error {
	blocks, err := storage.OpenCopy(i.folder.Path(engineDir))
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
	return nil
}

func (i *inspection) checkBook() error {
	if !i.folder.Has(bookDir) {
		return errors.New("it has no book")
	}
	saved, err := savedbook.Open(vfs.Default, i.folder.Path(bookDir))
	if err != nil {
		return err
	}
	defer saved.Cuts.Close()
	label := saved.Label()
	switch {
	case label == nil:
		return errors.New("its book has no checkpoint that can be read")
	case label.Height > i.Height:
		return fmt.Errorf("its book is of block %d, which is later than its blocks", label.Height)
	}
	if err := absorbTwins(i.folder, saved); err != nil {
		return err
	}
	_, err = saved.Read(i.cfg.Genesis, label.Ledger, func(bases []io.Reader, book io.Reader) error {
		matcher, err := match.RestoreListing(i.cfg.Genesis, bases, book, func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool) {})
		if err == nil {
			i.RestingOrders = matcher.Summary().Orders
		}
		return err
	})
	if err != nil {
		return err
	}
	steps, err := i.stepsAfter(label)
	if err != nil {
		return err
	}
	root, cut := label.Ledger, label.Cut
	for _, s := range steps {
		if s.Header.Parent != root || s.Header.Reset {
			return fmt.Errorf("block %d does not follow from its book", s.Header.Height)
		}
		if _, err := saved.Cuts.LoadBetween(s.Header.Height, cut, s.Cut); err != nil {
			return fmt.Errorf("it lacks orders of block %d: %w", s.Header.Height, err)
		}
		root, cut, i.RestingOrders = s.Header.Ledger, s.Cut, s.Header.Book.Orders
	}
	return nil
}

// stepsAfter lists the blocks that are not empty, from the book's checkpoint to the newest.
func (i *inspection) stepsAfter(label *savedbook.Label) (steps []archive.Step, err error) {
	reached := label.Height
	if i.archive != nil && i.LedgerHeight >= reached {
		var isWhole bool
		if steps, isWhole, err = i.archive.StepsBetween(reached, label.Ledger, i.root); !isWhole {
			return nil, errors.Join(errors.New("its blocks do not lead from its book to its ledger"), err)
		}
		reached = i.LedgerHeight
	}
	for height := reached + 1; height <= i.Height; height++ {
		txs, err := i.blocks.Txs(uint64(height))
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", height, err)
		}
		if b, err := block.Decode(txs); err != nil {
			return nil, fmt.Errorf("block %d: %w", height, err)
		} else if b != nil {
			steps = append(steps, archive.Step{Header: b.Header, Cut: b.Body.Cut})
		}
	}
	return steps, nil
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
	return nil
}

// compareTimelines takes the newest header of the backup, and that of the node. Either may be nil.
func (o *Outlook) compareTimelines(brought, own *cmt.Header) {
	if brought != nil {
		o.Timelines = timeline.Of(brought)
	}
	if brought != nil && own != nil {
		o.IsGivenUp, o.IsOwnGivenUp = timeline.GivesUp(own, brought), timeline.GivesUp(brought, own)
	}
}

// newestHeader is that of the newest block in a data folder's archive, or nil if that cannot be read.
func newestHeader(d datadir.Folder, chainID string) *cmt.Header {
	blocks, err := archive.OpenCopy(d.Path(archiveDir), nil)
	if err != nil {
		return nil
	}
	defer blocks.Close()
	newest, err := blocks.Block(blocks.Height())
	if err != nil {
		return nil
	}
	header, err := handover.ParseHeader(chainID, newest.Commit)
	if err != nil {
		return nil
	}
	return &header
}

// newestHeight is that of the newest block in a data folder, as far as that can be read.
func newestHeight(d datadir.Folder) unit.Height {
	head, _ := archive.Peek(d.Path(archiveDir)) // A store that cannot be read shows no block.
	if blocks, err := storage.OpenCopy(d.Path(engineDir)); err == nil {
		defer blocks.Close()
		_, newest := blocks.Heights()
		return max(head.Height, unit.Height(newest))
	}
	return head.Height
}

package node

// This file lets a node go on from a ledger that its own blocks do not lead to. That may have come from anybody, and a
// quorum may have been given the same copy. So it is believed only if the validators' own commit proves it.

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// graft is a datadir.Grafter. The archive jumps to the copy's ledger, and the backfill then takes the copy's blocks
// as it would a peer's. To check them all beforehand would keep a halted chain waiting for hours.
func (c *Config) graft(from datadir.Folder) (unit.Height, error) {
	state, newest, steps, err := c.readGraft(from)
	if err != nil {
		c.Logger.Error("the ledger of a restored archive is not proved, and is not taken", "folder", from, "err", err)
		return 0, nil
	}
	if err := c.checkOneChain(from); err != nil {
		return 0, err
	}
	own, err := archive.Open(c.data().Path(archiveDir), c.archiveOptions())
	if err != nil {
		return 0, err
	}
	if _, _, err = own.LoadLedger(c.Genesis); err == nil && own.Height() < newest.Height {
		if err = c.takeSeats(from, state, newest.Height); err == nil {
			err = own.Graft(state, newest, steps)
		}
		c.Logger.Warn("taking the ledger of a restored archive, which its commit proves", "folder", from, "height", newest.Height)
	}
	return newest.Height, errors.Join(err, own.Close())
}

// checkOneChain comes before every graft, since an archive that was copied in by hand has passed no restore's check.
func (c *Config) checkOneChain(from datadir.Folder) error {
	own, closeOwn := c.data().ReadTips(nil, c.Genesis.ChainID)
	defer closeOwn()
	copied, closeCopied := from.ReadTips(nil, c.Genesis.ChainID)
	defer closeCopied()
	if copied.Archive.Unread != nil { // Its ledger was proved a moment ago.
		return copied.Archive.Unread
	}
	if relation := own.Against(copied.Archive); relation == timeline.Forked || relation == timeline.Unknown {
		return errors.Join(fmt.Errorf("%w: their block %d and its block %d compare as %v", datadir.ErrApart, own.Highest().Height, copied.Archive.Height, relation), own.Unread())
	}
	return nil
}

func (c *Config) readGraft(from datadir.Folder) (state *ledger.State, newest *archive.Record, steps []archive.Step, err error) {
	seats, err := seating.Open(from.Path(archiveDir, seatsFile), c.Genesis, c.Logger)
	if err == nil && c.Record != "" && !c.Settings.IsObserver() {
		err = seats.Add(c.ownSeatsPath(), c.Logger)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	copied, err := archive.OpenCopy(from.Path(archiveDir), c.coldStore)
	if err != nil {
		return nil, nil, nil, err
	}
	defer copied.Close()
	if state, err = copied.ReadLedger(c.Genesis); err != nil {
		return nil, nil, nil, err
	}
	if newest, err = proveLedger(engine.CommitsUnder(seats.Charters), copied, state.Root()); err != nil {
		return nil, nil, nil, err
	}
	steps, err = copied.StepsAfter(0) // A book that follows them holds each against its header.
	return state, newest, steps, err
}

// takeSeats gives the archive the proof of a copy's signers, which is checked whenever it is opened. Whatever that proves
// of later blocks goes beside the keys, where it keeps the validator from signing until its operator gives those up.
func (c *Config) takeSeats(from datadir.Folder, state *ledger.State, height unit.Height) error {
	newest, err := seating.CopyWithin(from.Path(archiveDir, seatsFile), c.data().Path(archiveDir, seatsFile), c.Genesis, state.Charters(), height)
	if err != nil || newest == nil {
		return err
	}
	seats, err := c.openSeats()
	if err != nil {
		return err
	}
	if err := seats.Learn(newest); err != nil && !errors.Is(err, seating.ErrFalse) {
		return err
	}
	return seats.Keep()
}

// proveLast is the engine's ProveLast.
func (n *node) proveLast() (commit []byte, txs int, err error) {
	record, err := proveLedger(engine.CommitsUnder(n.seats.Charters), n.archive, n.voter.Head.Load().State.Root())
	if err != nil {
		return nil, 0, err
	}
	if record.Empty() {
		return record.Commit, 0, nil
	}
	return record.Commit, block.TxCount, nil
}

// proveLedger returns an archive's newest record, if that is of a committed block after which the ledger has that root.
func proveLedger(commits *engine.Commits, a *archive.Archive, root unit.Hash) (*archive.Record, error) {
	item, err := a.Export(archive.Records, uint64(a.Height()), nil)
	if err != nil {
		return nil, err
	} else if item == nil {
		return nil, fmt.Errorf("%w: it jumped to block %d, and has no record of it", archive.ErrDamaged, a.Height())
	}
	record, err := backfill.CheckBlock(commits.Verify, archive.Records, a.Height(), item)
	if err != nil {
		return nil, fmt.Errorf("%w: the record of block %d: %w", archive.ErrDamaged, a.Height(), err)
	}
	want := record.Header.Ledger[:]
	if record.Empty() { // An empty block changes nothing.
		proven, err := commits.Prove(record.Commit, nil)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", archive.ErrDamaged, err)
		}
		want = proven.RootBefore
	}
	if !bytes.Equal(root[:], want) {
		return nil, fmt.Errorf("%w: the ledger has the root %v, but its block gives %x", archive.ErrDamaged, root, want)
	}
	return record, nil
}

package datadir

// This file gathers the facts for manifest.Decide, and takes the steps that it orders.

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Grafter takes manifest.Graft, given the copy. It returns the height of that copy's ledger, or 0 if it is of no use.
type Grafter func(copy Folder) (unit.Height, error)

// ErrApart is a Grafter's refusal to join a ledger to stores that are not known to lie on its chain. Those are then set aside.
var ErrApart = errors.New("the stores are not of the restored ledger's chain")

// Prepare returns once the stores may be opened. The caller gives the facts that are not about the stores.
func (d Folder) Prepare(f manifest.Facts, graft Grafter, logger *slog.Logger) (m *manifest.Manifest, err error) {
	if err := d.CheckStopped(); err != nil {
		return nil, fmt.Errorf("%s: %w", d, err)
	}
	for plan := (manifest.Plan{Step: manifest.FinishMove}); plan.Step != manifest.Run && err == nil; {
		err = d.Update(func(stored *manifest.Manifest) (err error) {
			m = stored
			if plan, err = manifest.Decide(m, d.peek(m, d.withLabels(f))); err != nil {
				return fmt.Errorf("%w (in %s, which has been left as it is)", err, d)
			}
			return d.take(plan, m, f, graft, logger)
		})
		f.Event = manifest.Reopen
	}
	return m, err
}

// take changes the manifest by one step. Update makes the move.
func (d Folder) take(plan manifest.Plan, m *manifest.Manifest, f manifest.Facts, graft Grafter, logger *slog.Logger) error {
	switch plan.Step {
	case manifest.SetAside:
		if f.Event == manifest.Rollback {
			m.Supersede()
			name := d.PlanMoveOut(m, manifest.GivenUp, manifest.Engine, manifest.Archive)
			logger.Warn("the network has given this node's newest blocks up: starting empty, to fetch the chain from peers", "kept_in", d.Path(name))
			break
		}
		name := d.PlanMoveOut(m, manifest.Damaged, manifest.Engine, manifest.Archive)
		logger.Error("the data is damaged: starting empty, to fetch the chain from peers", "kept_in", d.Path(name))
	case manifest.PutBack:
		damaged := m.Damaged()
		newest := damaged[len(damaged)-1]
		m.Copies = slices.DeleteFunc(m.Copies, func(c manifest.Copy) bool { return c == newest })
		m.Move = &manifest.Move{In: []string{manifest.Engine, manifest.Archive}, From: newest.Folder}
		logger.Warn("no block has come since the data was set aside: trying it again", "from", d.Path(newest.Folder))
	case manifest.Demote:
		m.Graft, m.IsArchiveForeign = d.PlanMoveOut(m, manifest.Restored, manifest.Archive), false
		logger.Warn("the archive is another node's: taking from it only what the validators have signed", "moved_to", d.Path(m.Graft))
	case manifest.Graft:
		if err := d.Relabel(f.Own, f.IsObserver); err != nil { // The archive that it makes is this node's.
			return err
		}
		height, err := graft(Folder(d.Path(m.Graft)))
		if errors.Is(err, ErrApart) {
			name := d.PlanMoveOut(m, manifest.Replaced, manifest.Engine, manifest.Archive)
			if name == "" { // Nothing can be moved, so trying again would never end.
				return err
			}
			logger.Warn("setting this node's blocks aside before it takes a restored ledger", "why", err, "kept_in", d.Path(name))
			break
		}
		m.Graft, m.RestoredTo = "", cmp.Or(height, m.RestoredTo)
		return err
	case manifest.Run:
		for _, store := range Stores {
			if verdict, isJudged := plan.Verdicts[store]; isJudged && verdict != manifest.Open && m.NodeKey != "" && f.Event == manifest.Start {
				logger.Warn("a store that this node had is gone, or its disk is not mounted", "store", d.Path(store), "will", verdict)
			}
		}
		if err := d.write(m); err != nil { // Relabel removes the markers from which it may have been made.
			return err
		}
		m.Label, m.IsArchiveForeign = f.Own, false
		return d.Relabel(f.Own, f.IsObserver)
	}
	return nil
}

// Check fails unless this binary can use the folder, and it is of the chain that own names, if that names any.
// It changes nothing, and the node may be running.
func (d Folder) Check(own manifest.Label) error {
	m, err := d.Manifest()
	if err == nil {
		err = manifest.Check(m, d.withLabels(manifest.Facts{Own: own}))
	}
	if unmoved := storage.CheckMigrated(d.Path(manifest.Engine)); err == nil && errors.Is(unmoved, manifest.ErrNotMigrated) {
		err = unmoved
	}
	if err != nil {
		return fmt.Errorf("%w (in %s, which has been left as it is)", err, d)
	}
	return nil
}

// Label is zero if a store has none that is sound.
func (d Folder) Label(store string) manifest.Label {
	encoded, _ := os.ReadFile(d.Path(store, LabelFile)) // Either failure leaves the store to speak for itself.
	label, _ := manifest.Decode[manifest.Label](encoded)
	return Folder(d.Path(store)).withMarkers(label)
}

// withLabels opens no store, and so takes each that exists to have blocks.
func (d Folder) withLabels(f manifest.Facts) manifest.Facts {
	for name, s := range map[string]*manifest.Store{manifest.Archive: &f.Archive, manifest.Engine: &f.Engine, manifest.Book: &f.Book, manifest.History: &f.History} {
		isEmpty := d.Place(name).IsEmpty()
		*s = manifest.Store{Exists: !isEmpty, Label: d.Label(name), IsBlank: isEmpty}
	}
	return f
}

// peek asks the databases too, if a decision may rest on that. An ordinary start is spared the time.
func (d Folder) peek(m *manifest.Manifest, f manifest.Facts) manifest.Facts {
	isOrdinary := f.Archive.NodeKey == f.Own.NodeKey && !d.hasRunEarlierRelease() && (f.Event != manifest.Start || len(m.Damaged()) == 0)
	if isOrdinary || manifest.Check(m, f) != nil {
		return f
	}
	if head, err := archive.Peek(d.Path(manifest.Archive)); err == nil {
		f.Archive.IsBlank, f.Archive.IsUnchecked, f.Archive.Genesis = head.Height == 0, head.IsUnchecked, cmp.Or(f.Archive.Genesis, head.Genesis)
	}
	f.Engine.IsBlank = f.Engine.IsBlank || storage.HasNoBlock(d.Path(manifest.Engine))
	return f
}

// Relabel says that the stores are of this binary's format, and of a chain. They keep their node if own names none.
// The archive is first, so that a crash cannot leave it looking like another node's.
func (d Folder) Relabel(own manifest.Label, isObserver bool) error {
	stores := []string{manifest.Archive, manifest.Engine, manifest.Book}
	if isObserver {
		stores = []string{manifest.Archive, manifest.Book}
	}
	err := d.markFormat()
	for _, store := range stores {
		label := own
		label.NodeKey = cmp.Or(own.NodeKey, d.Label(store).NodeKey)
		if err == nil {
			err = durable.MkdirAll(d.Path(store), 0o700)
		}
		if err == nil {
			err = writeIfOther(d.Path(store, LabelFile), manifest.Encode(&label))
		}
		if err == nil {
			err = Folder(d.Path(store)).removeMarkers()
		}
	}
	return err
}

// IsSettled reports false if the stores may not be what the next start will run on, since a move or a graft is due.
func (d Folder) IsSettled() bool {
	m, err := d.Manifest()
	return err == nil && m.Move == nil && m.Graft == "" && !m.IsArchiveForeign
}

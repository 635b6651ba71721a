package manifest

import (
	"errors"
	"fmt"
)

// The reasons for which data is refused. It is then left as it is.
var (
	ErrOtherFormat  = errors.New("other_format")
	ErrNotMigrated  = errors.New("not_upgraded")
	ErrOtherGenesis = errors.New("wrong_genesis")
	ErrOtherUpgrade = errors.New("wrong_upgrade")
	ErrDamaged      = errors.New("damaged_data")
)

// MaxDamaged is how often a disk is given another chance. Beyond that it is failing, or the fault is not the disk's.
const MaxDamaged = 3

// A Store is what one says of itself.
type Store struct {
	Exists bool
	Label
	// IsBlank says that it is sound, and has no block. One that does not exist is.
	IsBlank bool
	// IsUnchecked says that an earlier release took it from another node, and checked it only as it was read.
	IsUnchecked bool
}

// An Event is why the data is about to be opened.
type Event uint8

// The events.
const (
	Start    Event = iota // The process has started.
	Reopen                // It has closed the data by itself, as for a jump, or has just taken a Step.
	Damage                // It has closed the data because some bytes were wrong.
	Rollback              // It has closed the data because the network has given its newest blocks up.
)

// Facts are all that Decide knows, beside the manifest.
type Facts struct {
	Event      Event
	Own        Label // of this node, by its home folder
	IsObserver bool
	IsAlone    bool // It has a quorum by itself, so no other node need hold its chain.

	Archive, Engine, Book, History Store
}

// A Step changes the data folder. Decide is then asked again.
type Step uint8

// The steps. A bug could make every validator set its data aside at once, so three rules keep that from costing the chain:
// nothing is deleted; a validator with a Damaged copy never helps to begin a chain; and if it has got no block since,
// its next process puts the copy back.
const (
	Run        Step = iota // There is none left.
	FinishMove             // A crash has cut Manifest.Move short.
	SetAside               // The archive and the engine become a Damaged copy, or one that is GivenUp.
	PutBack                // The newest Damaged copy takes their places.
	Demote                 // The archive becomes a Restored copy, which is to be grafted.
	Graft                  // The archive takes the ledger of Manifest.Graft, if that is later and is proved.
)

// A Verdict says where a store's contents come from.
type Verdict string

// The verdicts.
const (
	Open    Verdict = "open"
	Rebuild Verdict = "rebuild" // from this node's other stores, as far as they reach
	Fetch   Verdict = "fetch"   // from its peers
)

// A Plan is the next step, and if that is Run, a verdict for each store.
type Plan struct {
	Step
	Verdicts map[string]Verdict
}

// Decide says what a node does next with its data, or why it refuses it.
func Decide(m *Manifest, f Facts) (Plan, error) {
	if m.Move != nil && m.Version <= Version { // The stores may be of two ages until then.
		return Plan{Step: FinishMove}, nil
	}
	if err := Check(m, f); err != nil {
		return Plan{}, err
	}
	damaged := len(m.Damaged())
	switch {
	case f.Event == Damage && f.IsAlone:
		return Plan{}, fmt.Errorf("%w: no other validator need hold this chain, so restore it from a backup", ErrDamaged)
	case f.Event == Damage && damaged >= MaxDamaged:
		return Plan{}, fmt.Errorf("%w: it has been damaged %d times before: check the disk, then remove the folders damaged-*", ErrDamaged, damaged)
	case f.Event == Damage, f.Event == Rollback:
		return Plan{Step: SetAside}, nil
	case isForeign(m, f):
		return Plan{Step: Demote}, nil
	case m.Graft != "":
		return Plan{Step: Graft}, nil
	case f.Event == Start && damaged > 0 && f.Archive.IsBlank && f.Engine.IsBlank:
		return Plan{Step: PutBack}, nil
	}
	verdicts := map[string]Verdict{
		Archive: verdict(f.Archive, !f.Engine.IsBlank),
		Book:    verdict(f.Book, false),
		History: verdict(f.History, true),
	}
	if !f.IsObserver {
		verdicts[Engine] = verdict(f.Engine, !f.Archive.IsBlank)
	}
	return Plan{Run, verdicts}, nil
}

func verdict(s Store, canBeRebuilt bool) Verdict {
	switch {
	case s.Exists:
		return Open
	case canBeRebuilt:
		return Rebuild
	}
	return Fetch
}

// isForeign reports whether the archive has blocks that may be anybody's. A whole copy is trusted as the node's own disk is.
func isForeign(m *Manifest, f Facts) bool {
	isOwn := f.Archive.NodeKey == f.Own.NodeKey
	cameWithTheRest := f.Engine.Exists && f.Engine.NodeKey == f.Archive.NodeKey
	if f.IsObserver {
		cameWithTheRest = m.NodeKey == f.Archive.NodeKey
	}
	return !f.Archive.IsBlank && (m.IsArchiveForeign || f.Archive.IsUnchecked || !isOwn && !cameWithTheRest)
}

// Check refuses data of another format, which would else be taken for damaged, and data of another chain than f.Own names.
func Check(m *Manifest, f Facts) error {
	if m.Version > Version {
		return fmt.Errorf("%w: its manifest has version %d, and this binary reads version %d; run the binary that wrote it", ErrOtherFormat, m.Version, Version)
	}
	isMarked, isFirst := false, false
	for _, format := range []int{m.Format, f.Archive.Format, f.Engine.Format, f.Book.Format} {
		if format != 0 && format != Format && format != FirstFormat {
			return fmt.Errorf("%w: it has format %d, and this binary needs %d; run the binary that wrote it", ErrOtherFormat, format, Format)
		}
		isMarked, isFirst = isMarked || format != 0, isFirst || format == FirstFormat
	}
	if f.Archive.Exists && !isMarked {
		return fmt.Errorf("%w: it does not say which format it has; run the binary that wrote it", ErrOtherFormat)
	}
	differs := func(stored, own string) bool { return stored != "" && own != "" && stored != own }
	for _, stored := range []Label{f.Archive.Label, f.Engine.Label} {
		if differs(stored.Genesis, f.Own.Genesis) {
			return fmt.Errorf("%w: it is of the genesis %s, and genesis.json has the hash %s; restore that genesis, or start from an empty data folder",
				ErrOtherGenesis, stored.Genesis, f.Own.Genesis)
		}
	}
	if isFirst {
		return fmt.Errorf("%w: it is of the first release: run halyard migrate", ErrNotMigrated)
	}
	for _, stored := range []Label{f.Archive.Label, f.Engine.Label} {
		if differs(stored.Upgrade, f.Own.Upgrade) {
			return fmt.Errorf("%w: it is of the upgrade %s at block %d, and upgrade.json is %s at block %d; restore that file, or start from an empty data folder",
				ErrOtherUpgrade, stored.Upgrade, stored.UpgradeHeight, f.Own.Upgrade, f.Own.UpgradeHeight)
		}
	}
	return nil
}

package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrOtherGenesis says that the disk belongs to another network.
var ErrOtherGenesis = manifest.ErrOtherGenesis

var (
	genesisKey = []byte{metaSpace, 'g'}
	rootKey    = []byte{metaSpace, 'r'}
)

// LoadLedger returns the ledger as last saved, and its height. On an empty disk
// it saves and returns the ledger at genesis. Call it before any PublishBlock.
// It refuses a ledger whose next block is of a protocol that this binary lacks.
func (a *Archive) LoadLedger(g *genesis.Genesis) (*ledger.State, unit.Height, error) {
	hash := g.Hash()
	saved, err := a.ledgerStore.get(genesisKey)
	switch {
	case err != nil:
		return nil, 0, fmt.Errorf("archive: load the ledger: %w", err)
	case saved == nil:
		state := ledger.New(g)
		return state, 0, errors.Join(a.Save(nil, state), a.reviewRetention())
	case !bytes.Equal(saved, hash[:]):
		return nil, 0, fmt.Errorf("%w: the data on disk is of genesis %x, not %v; restore that genesis, or start from an empty data folder", ErrOtherGenesis, saved, hash)
	}
	state, err := a.readLedger(g)
	if errors.Is(err, genesis.ErrUpgradeNeeded) {
		return nil, 0, err
	} else if err != nil {
		return nil, 0, fmt.Errorf("archive: load the ledger: %w", err)
	}
	if err := state.CheckUpgrade(); err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrOtherGenesis, err)
	}
	if err := state.Charters().CheckProtocol(a.Height() + 1); err != nil {
		return nil, 0, err
	}
	a.noteCharters(state.Charters())
	a.loadedWithdrawals.Store(state.Withdrawals())
	return state, a.Height(), a.reviewRetention()
}

// Terms are the newest of the latest ledger, or nil if there has been none. A listing is known
// many blocks before it begins, so they have every market of every block and outcome in the archive.
func (a *Archive) Terms() *genesis.Genesis { return a.terms.Load() }

// ProtocolAt is that of a block which the latest ledger has passed, or 0 if there has been no ledger.
func (a *Archive) ProtocolAt(height unit.Height) genesis.Protocol {
	if charters := a.charters.Load(); charters != nil {
		return charters.ProtocolAt(height)
	}
	return 0
}

func (a *Archive) noteCharters(charters charter.History) {
	a.terms.Store(charters.Newest())
	a.charters.Store(&charters)
}

func (a *Archive) readLedger(g *genesis.Genesis) (state *ledger.State, err error) {
	scanErr := a.ledgerStore.scan(stateSpace, func(it *pebble.Iterator) {
		state, err = ledger.Load(g, func(yield func(key, value []byte) bool) {
			for it.First(); it.Valid() && yield(bytes.Clone(it.Key()[1:]), bytes.Clone(it.Value())); {
				it.Next()
			}
		})
	})
	saved, getErr := a.ledgerStore.get(rootKey)
	if readErr := errors.Join(scanErr, getErr); readErr != nil {
		return nil, readErr
	} else if errors.Is(err, genesis.ErrUpgradeNeeded) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if root := state.Root(); !bytes.Equal(root[:], saved) {
		return nil, fmt.Errorf("%w: its records give root %v, but it was saved with root %x", ErrDamaged, root, saved)
	}
	return state, nil
}

// Save makes next, and the blocks published since the last Save, durable in
// one step. prev is the ledger last saved or loaded, or nil to write all anew.
// It also reports any failure to write outcomes, and any damage found since
// the last call. After an error the node must stop.
func (a *Archive) Save(prev, next *ledger.State) error {
	return a.save(prev, next, a.Height())
}

// save is Save for the ledger after the block of that height. Later blocks may be published meanwhile.
func (a *Archive) save(prev, next *ledger.State, height unit.Height) error {
	if err := a.fault(); err != nil {
		return err
	}
	if prev == nil { // PublishBlock has told of any other ledger, and perhaps of a later one.
		a.noteCharters(next.Charters())
	}
	records := a.unsavedThrough(height)
	err := a.ledgerStore.write(func(b *batch) {
		if prev != next {
			putLedger(b, prev, next)
		}
		for _, record := range records {
			record.put(b)
			a.putHeaderAfterWithdrawal(b, record)
			a.pruneBlocks(b, record.Height)
		}
	})
	if err != nil {
		return fmt.Errorf("archive: save the ledger: %w", err)
	}
	if err := a.pruneSteps(records); err != nil {
		return fmt.Errorf("archive: drop old steps: %w", err)
	}
	a.blocks.stored(height)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unsaved = slices.Clone(a.unsaved[len(records):]) // a copy, so that the saved records can be freed
	return nil
}

// fault is any failure to write outcomes, and any damage that has been found.
func (a *Archive) fault() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return errors.Join(a.failure, a.ledgerStore.fault(), a.bookStore.fault())
}

// unsavedThrough lists the records up to that height that are not yet on disk.
func (a *Archive) unsavedThrough(height unit.Height) []*Record {
	a.mu.Lock()
	defer a.mu.Unlock()
	end := len(a.unsaved)
	for end > 0 && a.unsaved[end-1].Height > height {
		end--
	}
	return a.unsaved[:end]
}

func putLedger(b *batch, prev, next *ledger.State) {
	if prev == nil {
		hash := next.Genesis().Hash()
		b.put(genesisKey, hash[:])
		b.deleteRange([]byte{stateSpace}, []byte{stateSpace + 1})
	}
	spaced := []byte{stateSpace}
	next.Changes(prev, func(key, value []byte) {
		spaced = append(spaced[:1], key...)
		b.put(spaced, value)
	})
	root := next.Root()
	b.put(rootKey, root[:])
}

package archive

// This file serves backups.

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// Checkpoint lends keep a copy of each database. The volumes have all that those refer to, so they are to be copied afterwards.
func (a *Archive) Checkpoint(keep kv.Keep) error {
	checkpoint := func(db *kv.DB) error { return db.Checkpoint(keep) }
	return errors.Join(a.SyncBooks(), a.bookStore.use(checkpoint), a.ledgerStore.use(checkpoint))
}

// ReadLedger is LoadLedger for an archive that OpenCopy has opened.
func (a *Archive) ReadLedger(g *genesis.Genesis) (*ledger.State, error) {
	hash := g.Hash()
	saved, err := a.ledgerStore.get(genesisKey)
	switch {
	case err != nil:
		return nil, err
	case saved == nil:
		return nil, errors.New("it has no ledger that can be read")
	case !bytes.Equal(saved, hash[:]):
		return nil, fmt.Errorf("%w: it is of genesis %x, not %v", ErrOtherGenesis, saved, hash)
	}
	return a.readLedger(g)
}

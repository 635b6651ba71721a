package engine

import (
	"os"
	"path/filepath"
	"testing"

	dbm "github.com/cometbft/cometbft-db"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
)

// The state store is not synced. So a power cut can leave the app with a block of which that store has heard nothing.
func TestAValidatorStartsWithItsAppAheadOfItsStateStore(t *testing.T) {
	const victim, height = 3, 4
	w := newNetwork(t, 4)
	started := make(chan struct{})
	kept := map[string][]byte{}
	w.apps[victim].onApply = func(d Decided) error {
		<-started
		if d.Height == height {
			walk(t, stateKeysOf(w.engines[victim].stores), func(key, value []byte) { kept[string(key)] = value })
		}
		return nil
	}
	w.apps[victim].onCommit = func() {
		if len(kept) > 0 {
			w.apps[victim].durable = height
			panic(errDisk)
		}
	}
	w.start(w.all()...)
	close(started)
	w.expectFailure(victim)

	s, err := storage.Open(w.configs[victim].Dir, w.configs[victim].withDefaults().Logger, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	walk(t, stateKeysOf(s), func(key, _ []byte) { _ = stateKeysOf(s).Delete(key) })
	for key, value := range kept {
		_ = stateKeysOf(s).Set([]byte(key), value)
	}
	if _, err := s.State.LoadLastFinalizeBlockResponse(height); err == nil {
		t.Fatal("the block's result has not been lost")
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(filepath.Join(w.configs[victim].Dir, "wal")); err != nil {
		t.Fatal(err)
	}

	w.apps[victim].onApply, w.apps[victim].onCommit = nil, nil
	w.start(victim)
	w.reach(w.apps[0].height()+3, w.all()...)
}

func TestABlockHasOneCommitOnDiskWhichServesForBoth(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(w.all()...)
	w.reach(4, 0)
	s := w.engines[0].stores
	walk(t, dbm.NewPrefixDB(s.DB(), []byte("b/C:")), func(height, _ []byte) { t.Errorf("block %s has a second commit", height) })
	if _, err := w.engines[0].commits.checkCommit(s.Blocks.LoadBlockCommit(2).ToProto()); err != nil {
		t.Errorf("the commit with which CometBFT would help a peer: %v", err)
	}
}

func walk(t *testing.T, db dbm.DB, visit func(key, value []byte)) {
	cursor, err := db.Iterator(nil, nil)
	if err != nil {
		t.Error(err)
		return
	}
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		visit(append([]byte(nil), cursor.Key()...), append([]byte(nil), cursor.Value()...))
	}
}

func stateKeysOf(s *storage.Stores) dbm.DB { return dbm.NewPrefixDB(s.DB(), []byte("s/")) }

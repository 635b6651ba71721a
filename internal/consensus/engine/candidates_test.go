package engine

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
)

// Liars can have any number of rounds fail after the one whose polka they hide.
func TestEveryCandidateIsKeptUntilTheNextHeight(t *testing.T) {
	db, err := storage.Open(t.TempDir(), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	c, err := openCandidates(db.DB())
	if err != nil {
		t.Fatal(err)
	}
	keep := func(height int64, contents byte) (hash []byte) {
		parts := types.NewPartSetFromData([]byte{contents}, types.BlockPartSizeBytes)
		if err := c.keep(candidate{&types.Block{Header: types.Header{Height: height}}, parts}); err != nil {
			t.Fatal(err)
		}
		return parts.Hash()
	}

	var hashes [][]byte
	for round := range byte(3 * candidatesInMemory) {
		hashes = append(hashes, keep(7, round))
	}
	for round, hash := range hashes {
		if got, err := c.encoded(hash); err != nil || !bytes.Equal(got, []byte{byte(round)}) {
			t.Errorf("the block of round %d is %v, with the error %v", round, got, err)
		}
	}
	keep(8, 100)
	for round, hash := range hashes {
		if _, err := c.encoded(hash); !errors.Is(err, ErrNoBlock) {
			t.Errorf("at the next height, asking for the block of round %d gives the error %v", round, err)
		}
	}
}

// A validator proposes the candidate that it has fetched, so a liar must have no say in what that is.
func TestOnlyTheLockedBlockIsTakenAsACandidate(t *testing.T) {
	s := newStage(t, 1)
	e := s.engines[s.honest[0]]
	locked, other := s.draft(s.liars[0], []byte("locked")), s.draft(s.liars[0], []byte("other"))
	id := types.BlockID{Hash: locked.hash, PartSetHeader: locked.parts.Header()}
	encoded := intake.Join(locked.parts)

	for name, answer := range map[string][]byte{
		"nothing":             nil,
		"another valid block": intake.Join(other.parts),
		"half of the block":   encoded[:len(encoded)/2],
		"the block, padded":   intake.Join(locked.padded().parts),
	} {
		err := e.locks.takeCandidate(s.height, id, answer)
		if _, kept := e.candidates.inMemory(id); err == nil || kept {
			t.Errorf("%s is taken", name)
		}
	}
	if err := e.locks.takeCandidate(s.height+1, id, encoded); err == nil {
		t.Error("the block is taken for the next height")
	}
	err := e.locks.takeCandidate(s.height, id, encoded)
	if _, kept := e.candidates.inMemory(id); err != nil || !kept {
		t.Errorf("the block itself is not taken: %v", err)
	}
}

// Nearly every height has one candidate, and none of those may wait for the disk.
func TestTheFirstCandidatesOfAHeightNeedNoDisk(t *testing.T) {
	c := new(candidates) // It would panic if it used its disk.
	for height := range int64(3) {
		for round := range byte(candidatesInMemory) {
			parts := types.NewPartSetFromData([]byte{round}, types.BlockPartSizeBytes)
			if err := c.keep(candidate{&types.Block{Header: types.Header{Height: height}}, parts}); err != nil {
				t.Fatal(err)
			}
		}
	}
}

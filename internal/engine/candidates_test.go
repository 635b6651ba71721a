package engine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cometbft/cometbft/types"
)

// Liars can have any number of rounds fail after the one whose polka they hide.
func TestEveryCandidateIsKeptUntilTheNextHeight(t *testing.T) {
	db, err := openDatabase(t.TempDir(), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	c, err := openCandidates(db)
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

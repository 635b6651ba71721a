package booksync

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An anchor with an empty book needs no signature, and is proved only once the whole copy has come.
// So each liar can name any height, and follow it with the true batches of another stretch of the chain.
func TestLiarsCannotFillTheDiskWithTheBatchesOfOldBlocks(t *testing.T) {
	const emptyAfter = 3 * maxCopyBlocks
	g := testkit.Genesis(4, 1)
	head := voter.Head{Height: emptyAfter + 10, State: ledger.New(g)}
	withNoBatches := (&block.Body{Cut: head.State.Cut()}).Append(nil)
	blocks := func(height unit.Height) ([][]byte, error) {
		if height > emptyAfter {
			return nil, nil
		}
		return block.Txs(&block.Header{Height: height, Body: unit.Sum(withNoBatches)}, withNoBatches, nil), nil
	}
	s := newSpool(Config{
		Node:   peering.Node{Genesis: g, Dir: t.TempDir()},
		Blocks: blocks,
	})
	defer s.close()
	take := func(anchor unit.Height) error {
		var given bytes.Buffer
		empty := &certified{Checkpoint: transfer.Checkpoint{Height: anchor}}
		if err := writeSection(&given, empty.Append(nil)); err != nil {
			t.Fatal(err)
		}
		emptySections := make([]byte, 2+emptyAfter-anchor) // one for the ledger, one to end the steps, and one for each block
		given.Write(emptySections)
		own, err := newScratch(s.cfg.Dir)
		if err != nil {
			t.Fatal(err)
		}
		defer own.file.Close()
		_, err = s.take(&given, own, head, sighting{}, func(int64) {})
		return err
	}

	const oldest = emptyAfter - maxCopyBlocks
	for _, anchor := range []unit.Height{0, oldest - 1} {
		if take(anchor) == nil {
			t.Errorf("the anchor at %d was taken, though it is too old", anchor)
		}
	}
	if err := take(oldest); err != nil {
		t.Errorf("the oldest anchor that an honest validator keeps: %v", err)
	}
	if kept := len(s.byHeight); kept > maxCopyBlocks {
		t.Errorf("the batches of %d blocks are on disk, where %d is the most", kept, maxCopyBlocks)
	}
}

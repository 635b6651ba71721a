package booksync

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func newAnchors(t *testing.T) *AnchorFolder {
	anchors, err := OpenAnchors(t.TempDir(), cutlogtest.Empty())
	if err != nil {
		t.Fatal(err)
	}
	return anchors
}

func TestACopyIsTakenOnlyIfItProvesItself(t *testing.T) {
	const anchorHeight = 8
	g := signingGenesis(4, 1, "ana")
	blank, matcher := ledger.New(g), match.New(g)
	traded := matcher.Run(blank, match.Input{Height: 1, Time: blank.Time() + unit.Second, Cut: blank.Cut()}).State
	matcher.Commit()
	var book bytes.Buffer
	captured := matcher.Checkpoint()
	if _, err := captured.WriteTo(&book); err != nil {
		t.Fatal(err)
	}
	captured.Release()
	named := chunked(t, book.Bytes())
	signedBy := func(c transfer.Checkpoint, validators ...int) *certified {
		all := &certified{Checkpoint: c}
		for _, v := range validators {
			signed := signature.Sign(testkit.ValidatorKey(v), anchorMessage(g.ChainID, c))
			all.Signers = append(all.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: signed})
		}
		return all
	}
	ofAnotherBook := chunked(t, []byte("another book"))
	empty := &certified{Checkpoint: transfer.Checkpoint{Height: anchorHeight}}

	for name, test := range map[string]struct {
		anchor      *certified
		given, head *ledger.State
		taken       bool
	}{
		"signed by f+1":                  {signedBy(named, 0, 2), traded, traded, true},
		"signed by f":                    {signedBy(named, 2), traded, traded, false},
		"signed twice by one":            {signedBy(named, 2, 2), traded, traded, false},
		"not the book that was signed":   {signedBy(ofAnotherBook, 0, 2), traded, traded, false},
		"not this chain's ledger":        {signedBy(named, 0, 2), blank, traded, false},
		"empty, as the ledger shows":     {empty, blank, blank, true},
		"empty, though there were cuts":  {empty, traded, traded, false},
		"empty, with the genesis ledger": {empty, blank, traded, false},
	} {
		var encodedLedger, given bytes.Buffer
		if err := statesync.WriteLedger(&encodedLedger, test.given); err != nil {
			t.Fatal(err)
		}
		for _, section := range [][]byte{test.anchor.Append(nil), encodedLedger.Bytes(), book.Bytes()} {
			if err := writeSection(&given, section); err != nil {
				t.Fatal(err)
			}
		}
		onlyEmptyBlocks := func(unit.Height) ([][]byte, error) { return nil, nil }
		cfg := Config{
			Node:   peering.Node{Genesis: g, Dir: t.TempDir()},
			Blocks: onlyEmptyBlocks, Anchors: newAnchors(t),
		}
		head := voter.Head{Height: anchorHeight + 3, State: test.head}
		if _, err := readCopy(bytes.NewReader(given.Bytes()), cfg, head); (err == nil) != test.taken {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := readCopy(io.LimitReader(&given, 20), cfg, head); err == nil {
			t.Errorf("%s: taken though it was cut short", name)
		}
	}
}

// newHolder has the empty book of height 9, and its anchor is that of genesis.
func newHolder(t *testing.T, blocks Blocks) (*copyDonor, voter.Head) {
	g, quiet := signingGenesis(4, 1), slog.New(slog.DiscardHandler)
	head := voter.Head{Height: 9, State: ledger.New(g)}
	d := newCopyDonor(Config{
		Node:    peering.Node{Genesis: g, Dir: t.TempDir(), Logger: quiet, Replica: replica.New(replica.Config{Lanes: noLanes{}, Logger: quiet}, head.Height, head.State)},
		Anchors: newAnchors(t), Blocks: blocks,
	})
	t.Cleanup(d.Close)
	if err := d.Anchors.adoptEmpty(voter.Head{State: head.State}); err != nil {
		t.Fatal(err)
	}
	return d, head
}

// Liars can keep back their signatures of the next anchor until a holder is writing its copy. The old anchor's files then go.
func TestACopyIsWrittenAgainIfItsAnchorWasReplacedMeanwhile(t *testing.T) {
	d, head := newHolder(t, func(unit.Height) ([][]byte, error) { return nil, nil })
	if err := os.Remove(d.Anchors.path(0, ledgerSuffix)); err != nil {
		t.Fatal(err)
	}
	d.prepare(head)
	if err := d.Anchors.adoptEmpty(voter.Head{Height: 8, State: head.State}); err != nil {
		t.Fatal(err)
	}
	d.prepare(head)
	if o := d.offer(head); o == nil || o.Anchor != 8 || o.Copy.Chunks.Count == 0 {
		t.Errorf("the holder offers %+v, and so the book would be reset", o)
	}
}

// A holder that has jumped over empty blocks still has its book, and fetches those blocks in the background.
func TestAHolderWaitsForTheBlocksThatItJumpedOver(t *testing.T) {
	for comeAfter, isWritten := range map[time.Duration]bool{backfillWait / 2: true, 2 * backfillWait: false} {
		bubble.Test(t, func(t *testing.T) {
			come := time.Now().Add(comeAfter)
			d, head := newHolder(t, func(unit.Height) ([][]byte, error) {
				if time.Now().Before(come) {
					return nil, errors.New("not kept")
				}
				return nil, nil
			})
			for range 12 {
				d.prepare(head)
				time.Sleep(backfillWait / 4)
			}
			o := d.offer(head)
			if written := o != nil && o.Copy.Chunks.Count > 0; written != isWritten {
				t.Errorf("with blocks that come after %v, the holder offers %+v", comeAfter, o)
			}
		})
	}
}

// A promise of a copy puts off the reset, and a block that has been pruned will never come.
func TestAHolderDoesNotWaitForBlocksThatItHasPruned(t *testing.T) {
	for keep, promises := range map[uint64]bool{9: true, 8: false} {
		d, head := newHolder(t, func(unit.Height) ([][]byte, error) { return nil, errors.New("not kept") })
		d.KeepBlocks = keep
		d.prepare(head)
		if o := d.offer(head); (o != nil) != promises {
			t.Errorf("keeping %d of the 9 blocks since its anchor, the holder offers %+v", keep, o)
		}
	}
}

// chunked names a book as the checkpoint of height 8.
func chunked(t *testing.T, book []byte) transfer.Checkpoint {
	item, err := transfer.WriteChunked(t.TempDir(), 8, func(w io.Writer) error { _, err := w.Write(book); return err })
	if err != nil {
		t.Fatal(err)
	}
	defer item.Close()
	return item.Checkpoint
}

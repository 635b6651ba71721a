package backfill

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// quietBlock is the block of a past that is not empty and has no outcomes.
const quietBlock = 1

func (p *past) publishQuietBook(a *archive.Archive, depth []block.Level) {
	a.PublishBook(quietBlock, nil, nil, depth)
	if err := a.SyncBooks(); err != nil {
		p.t.Fatal(err)
	}
}

// Bug 247.
func TestTheDepthOfABlockWithNoOutcomesIsFetchedBesideALiar(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	want := []block.Level{{Side: unit.Sell, Price: 100_000, Size: 1}}
	p.publishQuietBook(p.Archive, want)
	p.lie(0)
	p.serve(1, p.Archive, p.Txs)
	p.serve(2, p.Archive, p.Txs)
	p.awaitAllSought(p.fill())

	record, err := p.newcomer.Block(quietBlock)
	if err != nil {
		t.Fatal(err)
	}
	if record.Empty() || record.Header.Statements.Count > 0 {
		t.Fatal("the test's block is empty, or has outcomes")
	}
	if !p.has(archive.Terms, quietBlock) {
		t.Fatal("it lacks the depth")
	}
	p.newcomer.PublishBook(pastBlocks+2, nil, nil, nil) // Readers are shown no depth until the book has passed its block.
	book, err := p.newcomer.Book(record)
	if err != nil || !slices.Equal(book.Depth, want) {
		t.Errorf("it has %+v, want the depth %v: %v", book, want, err)
	}
}

// Bug 247. The search for depth has passed the block by the time that it comes.
func TestABlockWithNoOutcomesThatComesLateGetsItsDepth(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	lacking := p.without(quietBlock)
	p.publishQuietBook(lacking, nil)
	p.deny(0)
	p.serve(1, lacking, p.Txs)
	p.serve(2, lacking, p.Txs)
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 4)
	b.longestPause = pageGap
	p.run(b, m)
	if gone := p.awaitAllSought(b).Gone; !slices.Contains(gone, Lack{archive.Blocks, quietBlock}) {
		t.Fatalf("it says that %v are gone", gone)
	}

	record, err := p.Archive.Block(quietBlock)
	if err != nil {
		t.Fatal(err)
	}
	if err := lacking.Fill(archive.Gap{From: quietBlock, To: quietBlock}, []*archive.Record{record}); err != nil {
		t.Fatal(err)
	}
	meshtest.Eventually(t, "the late block's depth", func() bool { return p.has(archive.Terms, quietBlock) })
}

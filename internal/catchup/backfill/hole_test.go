package backfill

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// without is a copy of the chain's archive that has nothing of some blocks.
func (p *past) without(lost ...unit.Height) *archive.Archive {
	check := func(err error) {
		if err != nil {
			p.t.Fatal(err)
		}
	}
	a := p.open(archive.Options{FS: vfs.NewMem()})
	_, top := p.Ledger()
	for h := unit.Height(1); h <= top; h++ {
		record, err := p.Archive.Block(h)
		check(err)
		if slices.Contains(lost, h) {
			continue
		}
		book, err := p.Archive.Book(record)
		check(err)
		check(a.Fill(archive.Gap{From: h, To: h}, []*archive.Record{record}))
		a.PublishBook(h, book.Statements, book.Terms, book.Depth)
	}
	return a
}

// boast has a validator say that it holds whatever it is asked to locate, and then give nothing.
func (p *past) boast(v int) {
	m := p.net.Listen(v)
	m.Handle(mesh.KindGetPage, mesh.Decoded(func(from unit.Validator, g *getPage) {
		items := make(page, g.To-g.From+1)
		if g.Locate {
			items = page{wire.AppendUint(nil, g.To)}
		}
		m.Send(int(from), mesh.KindPage, (&piece{getPage: *g, Bytes: items.Append(nil)}).Append(nil))
	}))
	m.Start()
	p.peers[v] = m
}

// Otherwise the older ones would be lost too, once the disks that have them had been replaced in turn.
func TestABlockThatNoPeerHasHidesNoOlderOne(t *testing.T) {
	p := newPast(t, archive.Options{})
	lost := []unit.Height{4, 8, 9}
	p.boast(0)
	p.serve(1, p.without(lost...), p.Txs)
	p.serve(2, p.without(lost...), p.Txs)
	want := []Lack{{archive.Receipts, 8}, {archive.Blocks, 9}}
	if gone := p.awaitEnd(p.fill()).Gone; !slices.Equal(gone, want) {
		t.Errorf("it says that %v are gone, want %v", gone, want)
	}
	for h := unit.Height(2); h <= pastBlocks+1; h++ {
		for part := archive.Receipts; part <= archive.Endings; part++ {
			number := uint64(h)
			if part == archive.Receipts {
				number-- // The first block has no withdrawal.
			}
			if has := p.has(part, number); has == slices.Contains(lost, h) {
				t.Errorf("it has the %v of block %d: %v", part, h, has)
			}
		}
	}
}

// denyAndHide has a validator say that it lacks whatever it is asked for, and never say what it holds.
func (p *past) denyAndHide(v int) {
	m := p.net.Listen(v)
	m.Handle(mesh.KindGetPage, mesh.Decoded(func(from unit.Validator, g *getPage) {
		if !g.Locate {
			nothing := make(page, g.To-g.From+1)
			m.Send(int(from), mesh.KindPage, (&piece{getPage: *g, Bytes: nothing.Append(nil)}).Append(nil))
		}
	}))
	m.Start()
	p.peers[v] = m
}

func TestAPeerThatSaysNothingDoesNotHideWhatIsBelowALostBlock(t *testing.T) {
	faults := map[string]func(*past){
		"it is down":                  func(*past) {},
		"it never says what it holds": func(p *past) { p.denyAndHide(0) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			const lost = 9
			p := newPast(t, archive.Options{})
			fault(p)
			p.serve(1, p.without(lost), p.Txs)
			p.serve(2, p.without(lost), p.Txs)
			b := p.fill()
			meshtest.Eventually(t, "every part of an older block", func() bool {
				lacks := func(part archive.Part) bool { return !p.has(part, 2) }
				return !slices.ContainsFunc([]archive.Part{archive.Receipts, archive.Blocks, archive.Statements, archive.Terms, archive.Endings}, lacks)
			})
			if len(b.Status().Fetching) == 0 {
				t.Error("it says that it has finished, though the silent peer may have more")
			}
		})
	}
}

// A peer's disk may be restored from a backup, for one.
func TestABlockThatComesAfterItWasCalledGoneGetsItsOutcomes(t *testing.T) {
	const late = 9
	p := newPast(t, archive.Options{})
	p.deny(0)
	lacking := p.without(late)
	p.serve(1, lacking, p.Txs)
	other := p.without(late)
	p.serve(2, other, p.Txs)
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 4)
	b.longestPause = pageGap
	p.run(b, m)
	if gone := p.awaitEnd(b).Gone; !slices.Contains(gone, Lack{archive.Blocks, late}) {
		t.Fatalf("it says that %v are gone", gone)
	}

	record, err := p.Archive.Block(late)
	if err != nil {
		t.Fatal(err)
	}
	statements, statementsErr := p.Archive.Export(archive.Statements, late, p.Txs)
	terms, termsErr := p.Archive.Export(archive.Terms, late, p.Txs)
	for _, a := range []*archive.Archive{lacking, other} {
		// The block comes last, so that a peer which gives it has the rest too.
		err = errors.Join(err, statementsErr, termsErr, a.PublishFetched(record, statements), a.FillTerms(map[*archive.Record][]byte{record: terms}))
	}
	if err := errors.Join(err, lacking.Fill(archive.Gap{From: late, To: late}, []*archive.Record{record})); err != nil {
		t.Fatal(err)
	}
	meshtest.Eventually(t, "the late block's outcomes", func() bool {
		return p.has(archive.Statements, late) && p.has(archive.Terms, late) && p.has(archive.Endings, late)
	})
}

// A validator's engine keeps the transactions, and prunes before the archive does. So a kill can leave the oldest
// records without theirs, and they are then to be kept if keep_blocks is raised.
func TestBlocksThatOnlyTheEngineHasPrunedAreFetchedAgain(t *testing.T) {
	const lastPruned = 5
	p := newPast(t, archive.Options{})
	for v := range 3 {
		p.serve(v, p.Archive, p.Txs)
	}
	for h := unit.Height(pastBlocks + 1); h > 0; h-- {
		record, err := p.Archive.Block(h)
		if err == nil {
			err = p.newcomer.Fill(archive.Gap{From: 1, To: h}, []*archive.Record{record})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	txs := func(h unit.Height) ([][]byte, error) {
		if h > lastPruned {
			return p.Txs(h)
		}
		return p.newcomerTxs(h)
	}
	if _, err := txs(lastPruned); !errors.Is(err, archive.ErrNoTxs) {
		t.Fatalf("the test could not be set up: the pruned block gives %v", err)
	}
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, txs, 4)
	p.run(b, m)
	p.awaitEnd(b)
	for h := unit.Height(1); h <= pastBlocks+1; h++ {
		if _, err := txs(h); err != nil {
			t.Errorf("it says that its past is whole, but block %d gives: %v", h, err)
		}
	}
}

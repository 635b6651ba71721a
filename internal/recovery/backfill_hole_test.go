package recovery

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/archive"
	"github.com/halyard-exchange/halyard/internal/mesh"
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

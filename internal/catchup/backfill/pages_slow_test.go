package backfill

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestABlockLargerThanAMessageComesInPieces(t *testing.T) {
	p := newPast(t, archive.Options{})
	large := func(unit.Height) ([][]byte, error) { return [][]byte{nil, make([]byte, mesh.MaxMessage), {1}}, nil }
	p.serve(0, p.Archive, large)
	m := p.net.Listen(3)
	asker := newPager(p.config(3, m), p.newcomer, nil, 4)
	p.join(m)
	g := getPage{Part: archive.Blocks, From: 1, To: pastBlocks}
	items, _ := asker.fetch(t.Context(), 0, g)
	want, _ := p.Archive.Export(archive.Blocks, pastBlocks, large)
	if len(items) != 1 || !bytes.Equal(items[0], want) {
		t.Errorf("the page has %d items, or not the block", len(items))
	}
	if _, err := wire.Decode[piece](pieceOf(&g, pageOf(p.Archive, large, &g))); err != nil {
		t.Errorf("a piece is over its limit: %v", err)
	}
}

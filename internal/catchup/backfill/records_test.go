package backfill

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// serveRestored has a validator give from an archive that lacks the transactions of some blocks, and all of others.
func (p *past) serveRestored(v int, bare []unit.Height, lost ...unit.Height) {
	check := func(err error) {
		if err != nil {
			p.t.Fatal(err)
		}
	}
	a := p.jumped(archive.Options{})
	for h := unit.Height(1); h <= a.Height(); h++ {
		if slices.Contains(lost, h) {
			continue
		}
		record, err := p.Archive.Block(h)
		check(err)
		gap, _, err := a.GapUpTo(h)
		check(err)
		if slices.Contains(bare, h) {
			check(a.FillRecords([]*archive.Record{record}))
		} else {
			check(a.Fill(gap, []*archive.Record{record}))
		}
		book, err := p.Archive.Book(record)
		check(err)
		a.PublishBook(h, book.Statements, book.Terms, book.Depth)
	}
	p.serve(v, a, func(h unit.Height) ([][]byte, error) {
		if slices.Contains(bare, h) {
			return nil, archive.ErrNoTxs
		}
		return p.Txs(h)
	})
}

// forgeRecords has a validator deny that it has any whole block, and give records with a changed fill.
func (p *past) forgeRecords(v int) {
	m := p.net.Listen(v)
	m.Handle(mesh.KindGetPage, mesh.Decoded(func(from unit.Validator, g *getPage) {
		items := make(page, g.To-g.From+1)
		if g.Part == archive.Records {
			items = pageOf(p.Archive, p.Txs, g)
		}
		if g.Part == archive.Records && !g.Locate {
			items[0] = p.forgedRecord(unit.Height(g.To), items[0])
		}
		m.Send(int(from), mesh.KindPage, (&piece{getPage: *g, Bytes: items.Append(nil)}).Append(nil))
	}))
	m.Start()
	p.peers[v] = m
}

// forgedRecord gives the maker's side of a block's fill to the taker.
func (p *past) forgedRecord(h unit.Height, item []byte) []byte {
	record, err := p.Archive.Block(h)
	if err != nil || len(record.Fills) == 0 {
		return item
	}
	fill := record.Fills[0]
	fill.Maker.Account = fill.Taker.Account
	return bytes.Replace(item, record.Fills[0].Append(nil), fill.Append(nil), 1)
}

// awaitAllSought also waits through the moment between two passes, in which nothing is being fetched.
func (p *past) awaitAllSought(b *Backfill) (status Status) {
	meshtest.Eventually(p.t, "every part to be sought", func() bool {
		status = b.Status()
		return !status.IsUnfinished(pastBlocks + 1)
	})
	return status
}

// Bug 192. Block 9 is lost altogether, and must not hide the records below it, nor their outcomes.
func TestTheRecordsOfBlocksThatNoPeerHasWholeAreFetched(t *testing.T) {
	liars := map[string]func(*past, int){"denies": (*past).deny, "boasts": (*past).boast, "forges": (*past).forgeRecords}
	for name, lie := range liars {
		t.Run("a liar "+name, func(t *testing.T) {
			const lost = 9
			bare := []unit.Height{4, 7, 8, 10, 11}
			p := newPast(t, archive.Options{})
			lie(p, 0)
			p.serveRestored(1, bare, lost)
			p.serveRestored(2, bare, lost)
			if gone := p.awaitAllSought(p.fill()).Gone; !slices.Contains(gone, Lack{archive.Blocks, 11}) {
				t.Errorf("it says that only %v are gone", gone)
			}
			for h := uint64(2); h <= pastBlocks+1; h++ {
				for _, part := range []archive.Part{archive.Records, archive.Statements, archive.Terms} {
					if !p.has(part, h) && h != lost {
						t.Errorf("of the %v, it lacks %d", part, h)
					}
				}
				wantsWhole := h != lost && !slices.Contains(bare, unit.Height(h))
				held, err := p.newcomer.LastHeld(archive.Blocks, h)
				if err != nil || p.has(archive.Blocks, h) != wantsWhole || (held == h) != wantsWhole {
					t.Errorf("block %d: it gives it: %v, and offers %d (%v)", h, p.has(archive.Blocks, h), held, err)
				}
			}
		})
	}
}

func TestARecordThatIsTakenAloneHidesNoBlockOfAPeerThatWasDown(t *testing.T) {
	const bare = 9
	p := newPast(t, archive.Options{})
	p.serveRestored(1, []unit.Height{bare})
	p.serveRestored(2, []unit.Height{bare})
	b := p.fill()
	meshtest.Eventually(t, "the record", func() bool { return p.has(archive.Records, bare) })
	if status := b.Status(); len(status.Gone) > 0 || !status.IsUnfinished(0) {
		t.Errorf("though a peer has not answered, it says %+v", status)
	}
	p.serve(0, p.Archive, p.Txs)
	if gone := p.awaitAllSought(b).Gone; len(gone) > 0 || !p.has(archive.Blocks, bare) {
		t.Errorf("it lacks the whole block, or says that %v are gone", gone)
	}
}

func TestARecordAndThenItsBlockAreFetchedOnceAPeerHasThem(t *testing.T) {
	const late = 9
	p := newPast(t, archive.Options{})
	p.deny(0)
	p.deny(1)
	a := p.without(late)
	var hasTxs atomic.Bool
	p.serve(2, a, func(h unit.Height) ([][]byte, error) {
		if h == late && !hasTxs.Load() {
			return nil, archive.ErrNoTxs
		}
		return p.Txs(h)
	})
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 4)
	b.longestPause = pageGap
	p.run(b, m)
	p.awaitEnd(b)

	record, err := p.Archive.Block(late)
	if err == nil {
		err = a.FillRecords([]*archive.Record{record})
	}
	if err != nil {
		t.Fatal(err)
	}
	meshtest.Eventually(t, "the record", func() bool { return p.has(archive.Records, late) })
	hasTxs.Store(true)
	meshtest.Eventually(t, "the whole block", func() bool { return p.has(archive.Blocks, late) })
}

package recovery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/internal/archive"
	"github.com/halyard-exchange/halyard/internal/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A page ends after pageRecords, or once it is over pageBytes.
	pageRecords = 256
	pageBytes   = 1 << 20
	// pageWait is how long a peer has for a page before the next peer is asked.
	pageWait = 2 * time.Second
	// pageGap is the least time between one peer's requests, so that filling a
	// gap, or pretending to, takes little from trading.
	pageGap = 100 * time.Millisecond
)

// Verify checks a block's commit; see engine.Engine.Verify.
type Verify func(commit []byte) (d engine.Decided, txsRoot []byte, err error)

// Backfill fetches the fills and withdrawals of the blocks that a jump passed
// over, newest first and in the background, and serves them to others. Each
// record carries its block's commit, so any one peer will do as a source.
type Backfill struct {
	Config
	archive *archive.Archive
	pages   chan sentPage
	asked   *watch.Value[unit.Validator] // whose page is awaited
	served  []time.Time                  // by validator; each belongs to that peer's handler
}

type sentPage struct {
	*page
	from unit.Validator
}

// NewBackfill registers its messages with the meshes, which must not have started.
func NewBackfill(cfg Config, a *archive.Archive, peers int) *Backfill {
	b := &Backfill{cfg, a, make(chan sentPage, 1), watch.New(cfg.Self), make([]time.Time, peers)}
	cfg.Control.Handle(mesh.KindGetPage, mesh.Decoded(b.onGetPage))
	cfg.Orders.Handle(mesh.KindPage, mesh.Decoded(b.onPage))
	return b
}

func (b *Backfill) onGetPage(from unit.Validator, g *getPage) {
	if time.Since(b.served[from]) < pageGap/2 || b.Orders.Queued(int(from)) > pageBytes {
		return
	}
	b.served[from] = time.Now()
	b.Orders.Send(int(from), mesh.KindPage, pageOf(b.archive, g))
}

func pageOf(a *archive.Archive, g *getPage) []byte {
	p, size := page{Top: g.To}, 0
	for height := g.To; height >= max(g.From, 1) && len(p.Records) < pageRecords && size < pageBytes; height-- {
		record, err := a.Encoded(height)
		if err != nil || record == nil {
			break
		}
		p.Records, size = append(p.Records, record), size+len(record)
	}
	return p.Append(nil)
}

func (b *Backfill) onPage(from unit.Validator, p *page) {
	if from == b.asked.Load() {
		select {
		case b.pages <- sentPage{p, from}:
		default:
		}
	}
}

// Fill returns once the archive has no gap. It asks the peers in turn.
func (b *Backfill) Fill(ctx context.Context, verify Verify) error {
	count := len(b.served)
	for turn, filled := rand.IntN(count), 0; ; turn++ {
		gap, found, err := b.archive.Gap()
		if err != nil || !found {
			if filled > 0 && err == nil {
				b.Logger.Info("fetched the fills of the blocks that were jumped over", "blocks", filled)
			}
			return err
		}
		if err := watch.Sleep(ctx, pageGap); err != nil {
			return err
		}
		if records := b.ask(ctx, unit.Validator(turn%count), gap, verify); len(records) > 0 {
			if err := b.archive.Fill(gap, records); err != nil {
				return err
			}
			filled += len(records)
		}
	}
}

// ask returns the true records, if any, that a peer gives for the top of a gap.
func (b *Backfill) ask(ctx context.Context, peer unit.Validator, gap archive.Gap, verify Verify) []*archive.Record {
	b.asked.Store(peer)
	if !b.Control.Send(int(peer), mesh.KindGetPage, (*getPage)(&gap).Append(nil)) {
		return nil
	}
	for timeout := time.After(pageWait); ; {
		select {
		case p := <-b.pages:
			if p.from != peer || p.Top != gap.To {
				continue
			}
			records, err := checkPage(p.page, gap, verify)
			if err != nil {
				b.Logger.Warn("a peer sent false history", "validator", peer, "err", err)
			}
			return records
		case <-timeout:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// checkPage returns a page's records up to the first that is false.
func checkPage(p *page, gap archive.Gap, verify Verify) (records []*archive.Record, err error) {
	for i, encoded := range p.Records[:min(unit.Height(len(p.Records)), gap.To-gap.From+1)] {
		record, err := checkRecord(gap.To-unit.Height(i), encoded, verify)
		if err != nil {
			return records, fmt.Errorf("block %d: %w", gap.To-unit.Height(i), err)
		}
		records = append(records, record)
	}
	return records, nil
}

func checkRecord(height unit.Height, encoded []byte, verify Verify) (*archive.Record, error) {
	record, err := archive.DecodeRecord(height, encoded)
	if err != nil {
		return nil, err
	}
	d, txsRoot, err := verify(record.Commit)
	if err != nil {
		return nil, err
	}
	if unit.Height(d.Height) != height || !record.Matches(txsRoot) {
		return nil, errors.New("it is not what its commit proves")
	}
	record.Proposer, record.Time, record.Commit = unit.Validator(d.Proposer), unit.TimeOf(d.Time), d.Commit
	if !record.Empty() {
		record.Time = record.Header.Time
	}
	return record, nil
}

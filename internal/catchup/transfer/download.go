package transfer

// This file downloads one file from all its donors at once. Each is asked for another chunk as it delivers one, so the
// near and idle do most of the work. At the end, whatever is still owed is asked of all the others too.
// So a liar holds up no more than its own few chunks, and those only briefly.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The donors together owe about inFlight chunks, and each from leastOwed to mostOwed.
	// That bounds how long a donor's gossip waits behind them.
	inFlight, leastOwed, mostOwed = 128, 2, 8
	// A donor begins with one, and may owe one more for each that it sends within promptWithin, and one fewer for each later one.
	promptWithin = 4 * time.Second
	// A chunk that has not come after lateAfter may be asked of others. After lostAfter its donor no longer owes it.
	// Both grow with the time that the quickest donor takes: if even that one is slow, then so is this node's own link.
	lateAfter, lostAfter = 500 * time.Millisecond, 5 * time.Second
)

var errNoDonor = errors.New("nobody sends it or offers it any more")

// A Part is some chunks of one of a listing's files.
type Part struct {
	OfLedger bool
	From, To uint32
	// Came, if set, is told how many chunks the try has had, after each.
	Came func(chunks uint32)
}

// A download belongs to the goroutine of its try, but for the first four fields, which never change.
type download struct {
	Part
	chunks  block.List
	arrived chan arrival
	ended   chan struct{}

	try     *Try
	next    uint32                                  // the first that nobody has been asked for
	awaited map[uint32]time.Time                    // those before it that have not come, and when each was first asked for
	owed    map[unit.Validator]map[uint32]time.Time // by donor, likewise
	took    map[unit.Validator]time.Duration        // for the last chunk of each that has sent one
	extra   map[unit.Validator]int                  // how many more than one each may owe
}

type arrival struct {
	*Chunk
	from unit.Validator
}

// Download writes each chunk of a part at its place. All that it writes belongs to the listing.
func (t *Try) Download(ctx context.Context, part Part, to io.WriterAt) error {
	d := &download{
		Part: part, chunks: t.Chunks, arrived: make(chan arrival, 2*inFlight), ended: make(chan struct{}),
		try: t, next: part.From, awaited: map[uint32]time.Time{}, owed: map[unit.Validator]map[uint32]time.Time{},
		took: map[unit.Validator]time.Duration{}, extra: map[unit.Validator]int{},
	}
	if part.OfLedger {
		d.chunks = t.Ledger
	}
	t.setDownload(d)
	defer t.setDownload(nil)
	t.Moved()
	defer t.Works()
	defer close(d.ended)
	look := time.NewTicker(lateAfter / 4)
	defer look.Stop()
	d.enlist()
	for lastCame := time.Now(); d.next < d.To || len(d.awaited) > 0; {
		d.request()
		select {
		case c := <-d.arrived:
			if asked := cmp.Or(d.owed[c.from][c.Index], d.awaited[c.Index]); !asked.IsZero() {
				d.noteDelivery(c.from, time.Since(asked))
			}
			delete(d.owed[c.from], c.Index)
			if d.awaited[c.Index].IsZero() {
				continue
			}
			if _, err := to.WriteAt(c.Data, int64(c.Index)*ChunkBytes); err != nil {
				return err
			}
			delete(d.awaited, c.Index)
			lastCame = time.Now()
			d.count()
		case <-look.C:
			if isOffered := d.enlist(); !isOffered && time.Since(lastCame) > lostAfter+2*d.usual() {
				return errNoDonor
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (t *Try) setDownload(d *download) {
	t.fetcher.mu.Lock()
	defer t.fetcher.mu.Unlock()
	t.download = d
}

// OnChunk passes a chunk on to the downloads that it belongs to.
func (f *Fetcher) OnChunk(from unit.Validator, c *Chunk) {
	var downloads []*download
	f.mu.Lock()
	for _, try := range f.tries {
		if d := try.download; d != nil && try.Height == c.Height {
			downloads = append(downloads, d)
		}
	}
	f.mu.Unlock()
	if len(downloads) == 0 {
		return
	}
	leaf := merkle.Leaf(c.Data)
	for _, d := range downloads {
		if root, fits := merkle.Climb(leaf, int(c.Index), int(d.chunks.Count), c.Path); fits && root == d.chunks.Root {
			select {
			case d.arrived <- arrival{c, from}:
			case <-d.ended:
			}
		}
	}
}

// noteDelivery is for a true chunk that was awaited, or that this donor owed.
func (d *download) noteDelivery(donor unit.Validator, took time.Duration) {
	d.took[donor] = took
	if took <= promptWithin {
		d.extra[donor] = min(d.extra[donor]+1, mostOwed-1)
	} else {
		d.extra[donor] = max(d.extra[donor]-1, 0)
	}
	t := d.try
	t.fetcher.mu.Lock()
	defer t.fetcher.mu.Unlock()
	t.receivesUntil = time.Now().Add(stalledAfter + d.usual())
	t.stallsAt, t.sendsUntil[donor] = t.receivesUntil, t.receivesUntil
}

func (d *download) count() {
	t := d.try
	t.fetcher.mu.Lock()
	t.chunks++
	if t.aloneUntil = t.aloneUntil.Add(t.pace); time.Until(t.aloneUntil) > aloneFor {
		t.aloneUntil = time.Now().Add(aloneFor)
	}
	chunks := t.chunks
	t.fetcher.mu.Unlock()
	if d.Came != nil {
		d.Came(chunks)
	}
}

// enlist adds the peers whose last offers had the listing, and reports whether any of those is recent.
func (d *download) enlist() (isOffered bool) {
	f := d.try.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	for v, h := range f.offers {
		if v == f.node.Self || !slices.Contains(h.Listings, d.try.Listing) {
			continue
		}
		if d.owed[v] == nil {
			d.owed[v] = map[uint32]time.Time{}
		}
		isOffered = isOffered || time.Since(h.at) < OfferLife
	}
	return isOffered
}

// usual is twice what the quickest donor takes for a chunk, or 0 if none has come.
func (d *download) usual() time.Duration {
	if len(d.took) == 0 {
		return 0
	}
	return 2 * slices.Min(slices.Collect(maps.Values(d.took)))
}

// request asks each donor for as many chunks as it has room to owe.
func (d *download) request() {
	f, now, usual := d.try.fetcher, time.Now(), d.usual()
	for v, owed := range d.owed {
		maps.DeleteFunc(owed, func(_ uint32, asked time.Time) bool { return now.Sub(asked) >= lostAfter+usual })
		for len(owed) < d.roomOf(v) {
			index, found := d.pick(owed, now.Add(-lateAfter-usual))
			if !found {
				break
			}
			owed[index] = now
			f.node.Control.Send(int(v), f.getKind, (&Get{d.try.Height, index, d.OfLedger}).Append(nil))
		}
	}
}

// roomOf is how many chunks a donor may owe. On a slow link more would only queue, and then be asked for twice.
func (d *download) roomOf(donor unit.Validator) int {
	return min(1+d.extra[donor], max(inFlight/len(d.owed), leastOwed), mostOwed)
}

func (d *download) pick(owed map[uint32]time.Time, late time.Time) (index uint32, found bool) {
	if d.next < d.To {
		d.awaited[d.next] = time.Now()
		d.next++
		return d.next - 1, true
	}
	for index, asked := range d.awaited {
		if !asked.After(late) && owed[index].IsZero() {
			return index, true
		}
	}
	return 0, false
}

// UntilDone returns a reader that fails once ctx has ended.
func UntilDone(ctx context.Context, from io.Reader) io.Reader { return stoppable{ctx, from} }

type stoppable struct {
	ctx  context.Context
	from io.Reader
}

func (r stoppable) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.from.Read(p)
}

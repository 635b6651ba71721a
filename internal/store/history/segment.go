package history

import (
	"cmp"
	"math"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxSegmentBytes is the size at which a segment is stored, if its minute has
// not ended before. It may be passed by one block's entries.
// A minute of the peak fits: two segments of one minute overlap, and compaction would write both again.
const maxSegmentBytes = 80 << 20

// Place is where in the chain something happened.
type Place struct {
	Height unit.Height
	Time   unit.Time // the block's
	// Sequence is that of a fill or outcome in its block, by which it can be
	// proved. Transfers are numbered among themselves, and funding by market.
	Sequence uint32
}

// Where lets a caller find the place of any kind of item.
func (p Place) Where() Place { return p }

// before compares times rather than heights. They agree, since blocks that did
// anything have rising times.
func (p Place) before(q Place) bool {
	return p.Time < q.Time || p.Time == q.Time && p.Sequence < q.Sequence
}

// A segment is the entries of consecutive blocks within one minute. So it lies
// within one epoch of every table, and adds to one candle of each market.
type segment struct {
	start   unit.Time // of its first block that is not empty, or 0
	bytes   int
	chunks  map[series]*chunk
	candles map[unit.Market]*Candle
	scratch []byte // for whoever encodes an entry

	// minutesOnly has the fills of a hole whose hours and days have been borrowed. A tail has none.
	minutesOnly map[unit.Market]*Candle

	lacksUnfilled bool // some block has been added without its orders that ended with nothing filled
}

func newSegment() *segment {
	return &segment{chunks: map[series]*chunk{}, candles: map[unit.Market]*Candle{}, minutesOnly: map[unit.Market]*Candle{}}
}

// takes reports whether a block of that time may join.
func (g *segment) takes(at unit.Time) bool {
	return g.start == 0 || g.bytes < maxSegmentBytes && at/minute == g.start/minute
}

// A chunk is a segment's entries of one series. It is only appended to, so a
// reader that has its bytes needs no lock.
type chunk struct {
	bytes []byte
	last  Place
	names []unit.ClientID // the keys of its filter; no reader has them
}

func (g *segment) chunk(s series) *chunk {
	c := g.chunks[s]
	if c == nil {
		c = new(chunk)
		g.chunks[s] = c
	}
	return c
}

// add appends an entry whose payload was encoded in g.scratch[:0].
func (g *segment) add(c *chunk, at Place, payload []byte) {
	before := len(c.bytes)
	b := wire.AppendUint(c.bytes, at.Height-c.last.Height)
	if at.Height == c.last.Height {
		b = wire.AppendUint(b, at.Sequence-c.last.Sequence)
	} else {
		b = wire.AppendUint(wire.AppendInt(b, at.Time-c.last.Time), at.Sequence)
	}
	c.bytes, c.last = wire.AppendBytes(b, payload), at
	g.bytes, g.scratch = g.bytes+len(c.bytes)-before, payload
}

// An entry is one item of a chunk, whose memory it shares.
type entry struct {
	Place
	payload []byte
}

func appendEntries(entries []entry, chunk []byte) ([]entry, error) {
	r := wire.NewReader(chunk)
	for at := (Place{}); len(r.Rest()) > 0; {
		if rise := wire.Uint[unit.Height](r); rise == 0 {
			at.Sequence += wire.Uint[uint32](r)
		} else {
			at = Place{at.Height + rise, at.Time + wire.Int[unit.Time](r), wire.Uint[uint32](r)}
		}
		entries = append(entries, entry{at, r.Bytes(math.MaxInt32)})
	}
	return entries, r.Close()
}

// put adds a segment to a batch. Its candles are merged with those stored.
func (x *Index) put(b *kv.Batch, g *segment) error {
	var key []byte
	filter := newFilterWriter()
	for s, c := range g.chunks {
		key = s.appendKey(key[:0], g.start)
		if err := cmp.Or(b.Set(key, c.bytes, nil), putFilter(b, filter, s, g.start, c)); err != nil {
			return err
		}
	}
	minutes := map[unit.Market]*Candle{}
	for _, parts := range []map[unit.Market]*Candle{g.candles, g.minutesOnly} {
		for market, part := range parts {
			minutes[market] = cmp.Or(minutes[market], &Candle{Start: part.Start})
			minutes[market].merge(part)
		}
	}
	for _, grain := range grains {
		parts := g.candles
		if grain.kind == minuteCandles {
			parts = minutes
		}
		for market, part := range parts {
			if err := x.addToStored(b, inMarket(grain.kind, market), truncate(part.Start, grain.span), part); err != nil {
				return err
			}
		}
	}
	return nil
}

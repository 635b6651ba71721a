package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxPeaks bounds the memory of a market's highs, and of its lows.
const maxPeaks = 16

// peaks gives, for any past time, a price that the index has not exceeded
// since. Times rise along it and prices fall. It is immutable.
//
// A voter never saw a trigger order being armed, so it checks the fill against
// this. The bound errs only toward passing; the witnesses apply the exact rule.
type peaks []peak

type peak struct {
	time  unit.Time
	price unit.Ticks
}

// with adds the newest price. When full, it merges the two peaks nearest in price.
func (ps peaks) with(now unit.Time, price unit.Ticks) peaks {
	n := len(ps)
	for n > 0 && ps[n-1].price <= price {
		n--
	}
	ps = append(ps[:n:n], peak{now, price})
	if len(ps) <= maxPeaks {
		return ps
	}
	nearest := 0
	for i := range len(ps) - 1 {
		if ps[i].price-ps[i+1].price < ps[nearest].price-ps[nearest+1].price {
			nearest = i
		}
	}
	ps[nearest].time = ps[nearest+1].time
	return slices.Delete(ps, nearest+1, nearest+2)
}

func (ps peaks) reached(price unit.Ticks, since unit.Time) bool {
	return slices.ContainsFunc(ps, func(p peak) bool { return p.time >= since && p.price >= price })
}

// FiresTriggers reports whether a market's index can make a stop or take-profit due. The price with which it was listed is only a guess.
func (d *Draft) FiresTriggers(m unit.Market) bool {
	return d.markets[m].opened || d.protocol < genesis.Protocol3
}

// notePeaks records that the index stands where it does at that time.
func (m *market) notePeaks(now unit.Time) {
	m.highs, m.lows = m.highs.with(now, m.index), m.lows.with(now, -m.index)
}

// mayHaveTriggered reports whether the index can have reached o's trigger since that time.
func (m *market) mayHaveTriggered(o *envelope.Order, since unit.Time) bool {
	if o.TriggersOnRise() {
		return m.highs.reached(o.TriggerPrice, since)
	}
	return m.lows.reached(-o.TriggerPrice, since)
}

func (p *peak) Append(b []byte) []byte { return wire.AppendInt(wire.AppendInt(b, p.time), p.price) }

func (p *peak) Read(r *wire.Reader) {
	p.time, p.price = wire.Int[unit.Time](r), wire.Int[unit.Ticks](r)
}

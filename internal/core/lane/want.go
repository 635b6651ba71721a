package lane

import (
	"iter"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Want asks a peer for the batches of one lane after From and up to To.
// To's hash is zero if the asker knows only how far the lane is said to go.
type Want struct {
	Origin   unit.Validator
	From, To block.Tip
}

// Append encodes w.
func (w *Want) Append(b []byte) []byte {
	return w.To.Append(w.From.Append(wire.AppendUint(b, w.Origin)))
}

// Read decodes w.
func (w *Want) Read(r *wire.Reader) {
	w.Origin = wire.Uint[unit.Validator](r)
	w.From.Read(r)
	w.To.Read(r)
}

// Find yields what is held of w, starting from the end whose hash the asker
// knows. Each batch so links to one that the asker already trusts.
func (s *Store) Find(w Want) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		if int(w.Origin) >= len(s.lanes) {
			return
		}
		l := s.lanes[w.Origin]
		if w.To.Hash == (unit.Hash{}) {
			for e := l.successor(w.From); e != nil && !w.To.Before(e.Tip()) && yield(e.Batch); {
				e = l.successor(e.Tip())
			}
			return
		}
		for e := l.byTip[w.To]; e != nil && w.From.Before(e.Tip()) && yield(e.Batch); {
			e = l.byTip[e.Parent()]
		}
	}
}

// Rare lists the batches between two cuts that few others may have, each at
// most once ever: those that common denies, if they came by a relay or arrived
// before old. Any other is most likely on its way to everyone.
func (s *Store) Rare(from, to block.Cut, old unit.Time, common func(*Batch) bool) (rare []*Batch) {
	w := s.Walk(from, to, never)
	defer s.Close(w)
	for _, t := range w.trails {
		for _, e := range t.found {
			if !e.spread && (e.route == Relayed || e.arrived < old) && !common(e.Batch) {
				e.spread = true
				rare = append(rare, e.Batch)
			}
		}
	}
	return rare
}

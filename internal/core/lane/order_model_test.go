package lane

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The plain rule: a stable sort by the lot of an envelope's lane, or of its account if that is in several lanes.
func TestASlotIsSortedByLots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, most := range []int{1, 5, 200} { // envelopes in a batch
		type ticket struct {
			*envelope.Envelope
			origin unit.Validator
			lot    unit.Hash
		}
		var batches []Checked
		var want []ticket
		lanesOf := map[unit.Address]map[unit.Validator]bool{}
		for range 100 {
			c := Checked{Batch: &Batch{Header: Header{Origin: unit.Validator(random.IntN(7))}}, Contents: new(Contents)}
			for range random.IntN(most + 1) {
				account := unit.Address{0: byte(random.IntN(256)), 19: byte(c.Origin) + byte(random.IntN(20)/19)}
				e := &envelope.Envelope{Seal: envelope.Seal{Account: account}}
				c.Contents.Envelopes, want = append(c.Contents.Envelopes, e), append(want, ticket{Envelope: e, origin: c.Origin})
				if lanesOf[account] == nil {
					lanesOf[account] = map[unit.Validator]bool{}
				}
				lanesOf[account][c.Origin] = true
			}
			batches = append(batches, c)
		}
		d := draw{seed: unit.Hash{byte(most)}}
		for i, w := range want {
			name := wire.AppendUint(nil, w.origin)
			if len(lanesOf[w.Account]) > 1 {
				name = w.Account[:]
			}
			want[i].lot = unit.Sum(slices.Concat(d.seed[:], name))
		}
		slices.SortStableFunc(want, func(x, y ticket) int { return bytes.Compare(x.lot[:], y.lot[:]) })

		span := Span{Envelopes: make([]*envelope.Envelope, 0, len(want)), Origins: make([]unit.Validator, 0, len(want))}
		d.fillSlot(&span, batches)
		for i, w := range want {
			if span.Envelopes[i] != w.Envelope || span.Origins[i] != w.origin {
				t.Fatalf("of %d envelopes, number %d is out of place", len(want), i)
			}
		}
	}
}

package book

import (
	"maps"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A copy is listed three orders at a time, while blocks are tried, stacked, undone and committed between the pieces.
func TestPiecesAndChangesMakeAnExactCopy(t *testing.T) {
	for seed := range uint64(60) {
		b, d := filledBook(seed, 1500)
		side := unit.Side(seed % 2)
		speculate := func() {
			for range d.IntN(60) {
				d.change(b)
			}
			for range 10 {
				o := &d.list[d.IntN(len(d.list))]
				isHidden := d.IntN(3) == 0
				b.SetHidden(b.Account(o.account).Find(o.ID), isHidden)
				o.Visibility = map[bool]Visibility{true: Hidden, false: Shown}[isHidden]
			}
		}
		var listed, changes, piece []Queued
		for hasMore := true; hasMore; hasMore = len(piece) > 0 {
			speculate()
			lower := slices.Clone(d.list)
			b.Stack()
			speculate()
			piece = b.NextInQueue(0, side, piece, 3)
			listed = append(listed, piece...)
			changes = append(changes, b.QueueChanges([]unit.Market{0})[0]...)
			b.Commit()
			b.Undo()
			d.list = lower
		}

		copied := map[uint64]Queued{}
		for _, q := range slices.Concat(listed, changes) {
			copied[q.Arrival] = q
		}
		maps.DeleteFunc(copied, func(_ uint64, q Queued) bool { return q.Left == 0 || q.Side != side })
		got := slices.SortedFunc(maps.Values(copied), ComparePriority)
		for i := range got {
			got[i].Arrival = 0
		}
		var want []Queued
		for _, o := range inPriority(d.list, 0, LadderOf(side)) {
			if o.Visibility == Shown {
				want = append(want, Queued{ID: o.ID, Price: o.Price, Left: o.Left, Expiry: o.Expiry, ClientID: o.ClientID, Account: o.account, Side: side})
			}
		}
		same(t, "the copy", got, want)
	}
}

package book

import (
	"bytes"
	"testing"
)

// Bug 4360. Each checkpoint is taken before the last is released, and is written only at the end of its life.
func TestMemoryStaysLevelWhileCheckpointsFollowEachOtherWithoutABreak(t *testing.T) {
	type pending struct {
		*Checkpoint
		want []byte
	}
	b, d := filledBook(4, 2000)
	var open []pending
	for range 30 {
		open = append(open, pending{b.Checkpoint(), encode(t, b.Checkpoint())})
		for range 40 {
			b.Forget(d.clock - 500)
			for range 100 {
				d.change(b)
			}
			b.Commit()
		}
		if len(open) == 2 {
			if !bytes.Equal(encode(t, open[0].Checkpoint), open[0].want) {
				t.Fatal("a checkpoint changed after it was taken")
			}
			open = open[1:]
		}
	}
	checkLive(t, b, d.list)
	const mostOpen = 400 // see driver.change
	if b.orders.last > 4*mostOpen {
		t.Errorf("%d open orders take %d records", b.count, b.orders.last)
	}
}

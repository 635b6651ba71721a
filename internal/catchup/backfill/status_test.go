package backfill

import (
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestABackfillIsUnfinishedUntilItHasLookedAtWhatTheBookSkipped(t *testing.T) {
	const bookBegan = 500
	if !(Status{Begun: true}).IsUnfinished(bookBegan) {
		t.Error("a backfill that has looked at no block is finished")
	}
	if (Status{Begun: true, LookedTo: bookBegan}).IsUnfinished(bookBegan) {
		t.Error("a backfill that has looked at all, and lacks nothing, is unfinished")
	}
}

// The book is fetched some blocks after a jump, by when a pass down from the jump is in hand.
func TestTheEndOfAnEarlierPassDoesNotFinishABackfill(t *testing.T) {
	p := newPast(t, archive.Options{})
	for v := range 3 {
		p.serve(v, p.Archive, p.Txs)
	}
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 4)
	b.verify = p.verify()
	p.join(m)
	const jumpedTo, bookBegan = pastBlocks / 2, pastBlocks
	for last := unit.Height(jumpedTo); b.Status().IsUnfinished(bookBegan); last = bookBegan {
		due, err := b.look(0, last)
		for _, s := range due {
			err = errors.Join(err, b.ask(t.Context(), s))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	p.mustHave(2, archive.Statements, archive.Terms, archive.Endings)
}

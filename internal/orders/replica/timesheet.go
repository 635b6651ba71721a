package replica

// This file tells the operator what a book that is far behind spends its time on.

import (
	"log/slog"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const reportEvery = 5 * time.Second

// A timesheet covers the blocks since its last report. It belongs to the follower.
type timesheet struct {
	began time.Time // zero while the book keeps up
	from  unit.Height
	// These are the waits for a block's batches, for its match, for the batches' sync, and for the readers of its outcomes.
	reading, matching, saving, publishing time.Duration
}

// count adds the time since a step began.
func count(total *time.Duration, began time.Time) { *total += time.Since(began) }

// review reports, from when the book is over far blocks behind until it has caught up.
func (t *timesheet) review(logger *slog.Logger, book, ledger, far unit.Height) {
	behind := max(ledger, book) - book
	switch {
	case t.began.IsZero() && behind <= far, !t.began.IsZero() && behind > 0 && time.Since(t.began) < reportEvery:
		return
	case !t.began.IsZero():
		round := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
		logger.Info("the book is catching up", "height", book, "behind", behind, "blocks", book-t.from, "took", round(time.Since(t.began)),
			"reading", round(t.reading), "matching", round(t.matching), "saving", round(t.saving), "publishing", round(t.publishing))
	}
	if *t = (timesheet{from: book}); behind > 0 {
		t.began = time.Now()
	}
}

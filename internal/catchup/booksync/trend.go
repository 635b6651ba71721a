package booksync

import "time"

const (
	// trendWindow is how long the book's lag is watched before its trend is believed. It spans several blocks.
	trendWindow = 3 * time.Second
	// A book that will have caught up within catchUpWithin is left to do so.
	// Replaying costs its peers far less than writing a checkpoint.
	catchUpWithin = time.Minute
)

// A trend says whether a book's lag is shrinking. The zero trend is ready for use.
type trend struct {
	began      time.Time     // when the present window did
	lag        time.Duration // at that time
	catchingUp bool          // in the last whole window, or there has been none
}

// observe notes the book's lag.
func (t *trend) observe(lag time.Duration, now time.Time) {
	elapsed := now.Sub(t.began)
	if elapsed < trendWindow {
		return
	}
	gainedPerSecond := (t.lag - lag).Seconds() / elapsed.Seconds()
	isFirst := t.began.IsZero() // A book that has just been read from the disk is a whole period behind, and has yet to show its pace.
	t.catchingUp = isFirst || gainedPerSecond*catchUpWithin.Seconds() >= lag.Seconds()
	t.began = now
	t.lag = lag
}

package hlapi

// An account's state costs what its owner chooses, and thousands can be due at once. The feed's loop makes only as
// many as fit in a small part of a block's time. This file makes the others on a goroutine of its own, each in its turn.

import (
	"context"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/store/archive"
)

// putOff leaves an audience's state to runOverflow, if one is due.
func (f *feed) putOff(a *audience, record *archive.Record) {
	if !a.isDue(record) {
		return
	}
	a.isPutOff.Store(true)
	select {
	case f.overflow <- a:
	default: // It is full of audiences that have ended, and the next block tries again.
		a.isPutOff.Store(false)
	}
}

func (f *feed) runOverflow(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case a := <-f.overflow:
			f.showPutOff(a)
			a.isPutOff.Store(false)
		}
	}
}

// showPutOff sends the state as it is now, which may be many blocks after it fell due.
func (f *feed) showPutOff(a *audience) {
	f.mu.Lock()
	height, isWanted := f.height, len(a.members) > 0
	f.mu.Unlock()
	record, err := f.Archive.Block(height)
	if !isWanted || err != nil {
		return
	}
	var letters []letter
	err = contain.Panics(func() error {
		messages, err := f.showNow(a, record)
		letters = f.lettersOf(a, messages, record)
		return err
	})
	if err != nil {
		f.evict(height, err, a)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for k, after := range a.members {
		if after < height && len(letters) > 0 {
			k.queueOrHold(a.topic, letters[0])
			signal(k.outbox.ready)
		}
	}
}

package backfill

// This file brings the searches back to the heights that they passed over since the cold store had lost their records.
// Its files may be put back, before or after a restart.

import (
	"cmp"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// noteUnread sees to it that the disk does not call a height sought.
func (b *Backfill) noteUnread(h unit.Height) error {
	b.unreadFrom = min(h, cmp.Or(b.unreadFrom, h))
	for _, s := range b.searches {
		if !comesFromTheBook(s.part) {
			continue
		}
		noted, err := b.archive.SoughtTo(s.part)
		if below := b.belowUnread(noted); err == nil && below < noted {
			err = b.archive.SetSoughtTo(s.part, below)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *Backfill) belowUnread(number uint64) uint64 {
	if b.unreadFrom == 0 {
		return number
	}
	return min(number, uint64(b.unreadFrom)-1)
}

// reopenUnread waits until the store lacks nothing. All searches go back, since each builds on those before it.
func (b *Backfill) reopenUnread() {
	if b.unreadFrom == 0 || b.archive.Usage().Lost > 0 {
		return
	}
	for _, s := range b.searches {
		if comesFromTheBook(s.part) {
			s.soughtTo, s.toNote = b.belowUnread(s.soughtTo), b.belowUnread(s.toNote)
			s.top, s.next = s.soughtTo, s.soughtTo
		}
	}
	b.unreadFrom = 0
}

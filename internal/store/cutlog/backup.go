package cutlog

// This file lends the log to a backup, and completes one that comes from a plain copy of an earlier release's folders.

import (
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Freeze keeps every cut that the log has or is given, until thaw is called.
func (l *Log) Freeze() (thaw func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frozen++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.frozen--
	}
}

// Lend calls open with the path of each file that is in use, and with how many of its bytes matter. The file exists during
// the call. It may be deleted afterwards, but those bytes never change.
func (l *Log) Lend(open func(path string, length int64) error) error {
	lengths := map[*segment]int{}
	l.writing.Lock()
	l.mu.Lock()
	for _, s := range l.segments {
		if s.users > 0 {
			s.users++
			s.isLent, lengths[s] = true, min(s.end, s.size)
		}
	}
	l.mu.Unlock()
	l.writing.Unlock()

	var err error
	for s, length := range lengths {
		err = errors.Join(err, open(l.path(s), int64(length)))
		l.mu.Lock()
		s.users--
		l.mu.Unlock()
	}
	return err
}

// Has reports whether any batches have been saved for that cut and height.
func (l *Log) Has(height unit.Height, cut block.Cut) bool {
	label := labelOf(height, cut)
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.cutsAt(height), func(r *record) bool { return r.label == label })
}

// Absorb takes the cuts after the checkpoint that this log lacks from the log in dir, if there is one, and deletes that.
// Call it before any cut is saved or committed.
//
// Releases up to protocol 3 kept such twins of the log beside their blocks. A copy of their folders that was made while
// they ran may have the batches of its newest blocks only there.
func (l *Log) Absorb(dir string) error {
	twin, err := scan(l.disk, dir)
	if err != nil {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	for _, r := range twin.cuts[twin.firstAbove(l.checkpoint):] {
		if err := l.absorb(twin, r); err != nil {
			return err
		}
	}
	if err := l.endSegment(); err != nil {
		return err
	}
	return l.disk.RemoveAll(dir)
}

func (l *Log) absorb(twin *Log, r *record) error {
	l.Load(r.height) // This finds which of its own are whole.
	listed := l.listed(r.label)
	lacked := twin.read(slices.DeleteFunc(placesOf([]*record{r}), func(p *place) bool { return listed[p.hash] }))
	if len(lacked) == 0 {
		return nil
	}
	err := l.append(draft{label: r.label, batches: lacked, isUnsynced: true})
	for _, taken := range l.cutsAt(r.height) {
		taken.restored = true
	}
	return err
}

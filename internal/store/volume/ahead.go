package volume

// This file reads ahead for those who go through the stored values from the newest down, as a peer's backfill and the
// mending of a history do. With a round trip for each value they would be slower than the chain that made them.

import (
	"slices"
	"sync"
	"time"
)

const (
	// aheadBytes is how much is read at once. Values of over half of that are read alone.
	aheadBytes = 1 << 20
	// leastSteps is how many reads, each below the last, show a walk. A question about one block takes fewer.
	leastSteps = 3
	// A Set follows maxWalks at once, and forgets each after walkLife with no read of the store.
	maxWalks = 8
	walkLife = 10 * time.Second
)

// A walk is some reads of one volume that lie close together.
type walk struct {
	volume id
	low    int64 // the lowest offset read
	steps  int
	ahead  []byte // the bytes from low on, unchecked, or nil
	at     time.Time
}

type walks struct {
	mu  sync.Mutex
	all []walk // oldest first
}

// step returns the value if it has been read ahead. Otherwise it counts the read, and gives the steps that led to it.
func (ws *walks) step(r ref) (compressed []byte, steps int) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.all = slices.DeleteFunc(ws.all, func(w walk) bool { return time.Since(w.at) > walkLife })
	for _, w := range ws.all {
		if start := r.offset - w.low; w.volume == r.volume && start >= 0 && start+int64(r.length) <= int64(len(w.ahead)) {
			return w.ahead[start:][:r.length], 0
		}
	}
	i := slices.IndexFunc(ws.all, func(w walk) bool {
		return w.volume == r.volume && w.low-aheadBytes <= r.offset && r.offset <= w.low+2*aheadBytes
	})
	if i >= 0 && r.offset >= ws.all[i].low {
		return nil, 0
	} else if i >= 0 {
		steps = ws.all[i].steps
		ws.all = slices.Delete(ws.all, i, i+1)
	}
	ws.add(walk{volume: r.volume, low: r.offset, steps: steps + 1})
	return nil, steps + 1
}

// add needs the lock.
func (ws *walks) add(w walk) {
	w.at = time.Now()
	ws.all = append(slices.Delete(ws.all, 0, max(len(ws.all)+1-maxWalks, 0)), w)
}

// keep replaces the walk that has come to r. With no bytes it ends that, so a store that fails is asked for single values.
func (ws *walks) keep(r ref, low int64, ahead []byte) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.all = slices.DeleteFunc(ws.all, func(w walk) bool { return w.volume == r.volume && w.low == r.offset })
	if ahead != nil {
		ws.add(walk{volume: r.volume, low: low, steps: leastSteps, ahead: ahead})
	}
}

// readAhead returns nil if the value must be read alone. Only such a read can find a loss, or take one back.
func (s *Set) readAhead(v volume, r ref) []byte {
	if v.loss != (loss{}) || r.length > aheadBytes/2 {
		return nil
	}
	compressed, steps := s.walks.step(r)
	if steps >= leastSteps {
		end := r.offset + int64(r.length)
		low := max(end-aheadBytes, 0)
		ahead, err := s.Store.Read(s.closed, s.nameInStore(v), low, end-low, func(b []byte) bool { return digestOf(b[r.offset-low:]) == r.digest })
		if s.walks.keep(r, low, ahead); err == nil {
			compressed = ahead[r.offset-low:]
		}
	}
	if digestOf(compressed) != r.digest {
		return nil
	}
	return compressed
}

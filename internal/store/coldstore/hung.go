package coldstore

// This file keeps one file whose reads hang from taking the whole store down.
//
// A read of a mounted folder can hang whatever its context says. If each such read kept its place, the retries of one
// file would soon have them all, and the store would not even give its ID.

import (
	"context"
	"errors"
	"sync"
	"time"
)

// maxHung bounds the reads that have been abandoned, each of which holds a thread. Further ones keep their places.
const maxHung = 256

var errHung = busy{errors.New("an earlier read of it has not returned")}

// hungReads counts the abandoned reads that have yet to return.
type hungReads struct {
	mu     sync.Mutex
	byFile map[string]int
	total  int
}

// read makes a call, unless one for that file hangs. It returns by the deadline of ctx, even if the call does not.
func (h *hungReads) read(ctx context.Context, name string, call func() error) error {
	if h.has(name) {
		return errHung
	}
	done := make(chan error, 1)
	go func() { done <- call() }()
	deadline, _ := ctx.Deadline()
	overdue := time.NewTimer(time.Until(deadline)) // A caller that leaves early says nothing of the file.
	defer overdue.Stop()
	select {
	case err := <-done:
		return err
	case <-overdue.C:
	}
	if !h.add(name, 1) {
		return <-done
	}
	go func() {
		<-done
		h.add(name, -1)
	}()
	return context.DeadlineExceeded
}

func (h *hungReads) has(name string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byFile[name] > 0
}

// add reports false, and does nothing, if that would be too many.
func (h *hungReads) add(name string, count int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.total+count > maxHung {
		return false
	}
	if h.byFile == nil {
		h.byFile = map[string]int{}
	}
	h.total += count
	if h.byFile[name] += count; h.byFile[name] == 0 {
		delete(h.byFile, name)
	}
	return true
}

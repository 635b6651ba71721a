package backfill

// This file keeps a page that its asker will come back for: one that took too long for its asker, or that takes several pieces.
// A cold store would otherwise be read again for each try and each piece.

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxKeptPages bounds the memory, whoever asks. A page has about pieceBytes, or else one block.
	maxKeptPages = 4
	keptFor      = time.Minute
)

type keptPages struct {
	mu  sync.Mutex
	all []keptPage // oldest first
}

type keptPage struct {
	request getPage // with no offset
	items   page
	at      time.Time
}

// pieceOf answers a request, and calls read unless its page is kept.
func (k *keptPages) pieceOf(g *getPage, read func() page) []byte {
	request, began := *g, time.Now()
	request.Offset = 0
	items := k.take(request)
	if items == nil {
		items = read()
	}
	hasItem := len(items) > 0 && len(items[0]) > 0
	if hasItem && (time.Since(began) > pieceWait/2 || uint64(len(items[0])) > g.Offset+pieceBytes) {
		k.mu.Lock()
		k.all = append(slices.Delete(k.all, 0, max(len(k.all)+1-maxKeptPages, 0)), keptPage{request, items, time.Now()})
		k.mu.Unlock()
	}
	return pieceOf(g, items)
}

func (k *keptPages) take(request getPage) (items page) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.all = slices.DeleteFunc(k.all, func(p keptPage) bool {
		isFresh := time.Since(p.at) < keptFor
		if isFresh && p.request == request {
			items = p.items
		}
		return !isFresh || p.request == request
	})
	return items
}

package hlapi

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxSharedBytes bounds all editions together.
const maxSharedBytes = 128 << 20

// An edition is the text of a letter that all subscribers of a topic get. It is in memory once,
// and so is charged once, until the last socket has written it.
type edition struct {
	height unit.Height // of the block that it tells of
	bytes  int64
	budget *semaphore.Weighted

	mu      sync.Mutex
	holders int
}

// publish makes a letter for all subscribers of a topic.
func (f *feed) publish(text []byte, height unit.Height) letter {
	return letter{text: text, edition: &edition{height: height, bytes: int64(len(text)), budget: f.sharedBytes}}
}

// hold reports false if the budget is spent. Otherwise release must follow.
func (e *edition) hold() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.holders == 0 && !e.budget.TryAcquire(e.bytes) {
		return false
	}
	e.holders++
	return true
}

func (e *edition) release() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.holders--
	if e.holders == 0 {
		e.budget.Release(e.bytes)
	}
}

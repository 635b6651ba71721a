package evm

import (
	"encoding/json"
	"os"
	"slices"
	"sync"
)

// A memo has the hash of the last transaction that was tried, whose answer may have been lost, and of the last that a node took.
// Nothing in it is believed without asking the node, so its file may be lost or damaged at any time.
type memo struct {
	mu     sync.Mutex
	isRead bool
	hashes [2]Data
}

const tried, taken = 0, 1

// open locks m, and reads the file if it has not yet. The path may be empty.
func (m *memo) open(path string) (unlock func()) {
	m.mu.Lock()
	if !m.isRead {
		text, _ := os.ReadFile(path)
		m.isRead, _ = true, json.Unmarshal(text, &m.hashes)
	}
	return m.mu.Unlock
}

func (m *memo) note(path string, which int, hash Data) {
	defer m.open(path)()
	m.hashes[which] = hash
	if text, err := json.Marshal(m.hashes); err == nil && path != "" {
		_ = os.WriteFile(path, text, 0o644) // a full disk must not stop a lock
	}
}

func (m *memo) recall(path string) []Data {
	defer m.open(path)()
	return slices.DeleteFunc(slices.Clone(m.hashes[:]), func(hash Data) bool { return len(hash) == 0 })
}

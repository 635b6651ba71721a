package node

import (
	"os"
	"path/filepath"
	"testing"
)

// A booksFate is what becomes of the saved books of the validators that a test stops.
type booksFate string

const (
	booksKept    booksFate = "saved books kept"
	booksRemoved booksFate = "saved books removed"
)

// befall does it to validators that are stopped.
func (fate booksFate) befall(t *testing.T, configs ...Config) {
	t.Helper()
	if fate == booksKept {
		return
	}
	for _, cfg := range configs {
		if err := os.RemoveAll(filepath.Join(cfg.Dir, bookDir)); err != nil {
			t.Fatal(err)
		}
	}
}

// withAndWithoutSavedBooks runs a test once for each fate, side by side.
func withAndWithoutSavedBooks(t *testing.T, test func(*testing.T, booksFate)) {
	for _, fate := range []booksFate{booksKept, booksRemoved} {
		t.Run(string(fate), func(t *testing.T) {
			t.Parallel()
			test(t, fate)
		})
	}
}

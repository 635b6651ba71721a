package engine

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// A crash leaves what is on the disk at some instant. The database must then be absent or whole.
func TestTheDatabaseIsNeverSeenHalfMade(t *testing.T) {
	for range 10 {
		dir := t.TempDir()
		leftover := filepath.Join(dir, "new-chain.db") // of an earlier crash
		if err := os.Mkdir(leftover, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(leftover, "MANIFEST-000000"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		firstSight := make(chan error, 1)
		go func() {
			for t.Context().Err() == nil {
				if _, err := os.Stat(filepath.Join(dir, "chain.db")); err == nil {
					_, err := os.Stat(filepath.Join(dir, "chain.db", "CURRENT"))
					firstSight <- err
					return
				}
				runtime.Gosched()
			}
		}()
		s, err := openStores(dir, func(error) {})
		if err != nil {
			t.Fatal(err)
		}
		if err := <-firstSight; err != nil {
			t.Error("a crash could have left a database without its entry point:", err)
		}
		if err := s.close(); err != nil {
			t.Fatal(err)
		}
	}
}

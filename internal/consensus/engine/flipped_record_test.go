package engine

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// One bit turns the first digit of the recorded height from 1 into 9. The validator may be called damaged, or may say
// that it does not vote. If it says that it votes, the others must be able to count on that.
func TestAFlippedBitInTheLastSignatureDoesNotSilenceAValidator(t *testing.T) {
	const victim = 3
	for name, bit := range map[string]byte{"control": 0, "flipped": '1' ^ '9'} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			for v := range w.apps {
				w.apps[v].pace = 150 * time.Millisecond
			}
			w.start(w.all()...)
			w.reach(10, victim)
			w.engines[victim].Stop()
			path := filepath.Join(w.configs[victim].Dir, lastSignatureFile)
			record, err := os.ReadFile(path)
			field := []byte(`"height": "1`)
			at := bytes.Index(record, field)
			if err != nil || at < 0 {
				t.Fatalf("the record is %s: %v", record, err)
			}
			record[at+len(field)-1] ^= bit
			if err := os.WriteFile(path, record, 0o600); err != nil {
				t.Fatal(err)
			}

			e, err := Start(w.configs[victim], w.apps[victim])
			if errors.Is(err, ErrDamaged) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			defer e.Stop()
			for deadline := time.Now().Add(20 * time.Second); !e.Voting(); time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					return
				}
			}
			w.engines[0].Stop()
			from := w.apps[1].height()
			for deadline := time.Now().Add(20 * time.Second); w.apps[1].height() < from+3; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("one validator of four is down and the chain has halted at height %d. The victim says that it votes (%v), but signs nothing below height %d",
						w.apps[1].height(), e.Voting(), e.signer.last().height)
				}
			}
		})
	}
}

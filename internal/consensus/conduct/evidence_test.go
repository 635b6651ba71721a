package conduct

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

// The power fails before each operation on the disk in turn, and after the last.
func TestEvidenceIsWholeOrAbsentAfterAPowerLoss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		open := func(disk vfs.FS) *Evidence {
			e, err := openEvidence(disk, "/evidence", 4, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			return e
		}
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var remains []vfs.FS
		e := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			for range 10 {
				remains = append(remains, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})))
		go e.Run(t.Context())
		e.Add(Lie{Validator: 3, Kind: ForkedLane, Proof: [][]byte{make([]byte, 20_000), []byte("b")}})
		synctest.Wait()

		for _, disk := range remains {
			if _, err := open(disk).Proof(3, ForkedLane); err != nil && !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("the proof is damaged: %v", err)
			}
		}
		if !open(disk.CrashClone(vfs.CrashCloneCfg{})).Holds(3) {
			t.Error("a proof that had been saved is lost")
		}
	})
}

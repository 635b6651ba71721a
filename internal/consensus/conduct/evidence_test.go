package conduct

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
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

func TestEvidenceIsBoundedAndSurvivesARestart(t *testing.T) {
	dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
	e, err := OpenEvidence(dir, 4, quiet)
	if err != nil {
		t.Fatal(err)
	}
	go e.Run(t.Context())
	first := Lie{Validator: 3, Kind: ForkedLane, Time: 7, Detail: "at batch 2", Proof: [][]byte{[]byte("a"), []byte("b")}}
	e.Add(first)
	for range 1000 {
		e.Add(Lie{Validator: 3, Kind: ForkedLane})
	}
	meshtest.Eventually(t, "the proof is saved", func() bool { _, err := e.Proof(3, ForkedLane); return err == nil })
	if got := e.Charges(); len(got) != 1 || got[0].Count != 1001 {
		t.Fatalf("charges %+v", got)
	}
	if err := os.WriteFile(e.path(1, VoidBatch), []byte("torn"), 0o600); err != nil {
		t.Fatal(err)
	}
	if e, err = OpenEvidence(dir, 4, quiet); err != nil {
		t.Fatal(err)
	}
	if got, err := e.Proof(3, ForkedLane); err != nil || !reflect.DeepEqual(*got, first) || len(e.Charges()) != 1 {
		t.Fatalf("after a restart: %+v, %v, and %d charges", got, err, len(e.Charges()))
	}
}

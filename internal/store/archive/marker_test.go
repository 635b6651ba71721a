package archive

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAManifestIsDurableBeforeAMarkerNamesIt(t *testing.T) {
	disk, markers := vfs.NewCrashableMem(), 0
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, manifest, ok := strings.Cut(op.Path, ".MANIFEST"); ok && op.Kind == errorfs.OpCreate {
			markers++
			if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("data/MANIFEST" + manifest); err != nil {
				t.Errorf("a power cut could keep %s, but: %v", op.Path, err)
			}
		}
		return nil
	}))
	s, err := openStore("data", watched, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.close(); err != nil || markers == 0 {
		t.Fatalf("saw %d markers; closing: %v", markers, err)
	}
}

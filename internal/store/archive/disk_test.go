package archive

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
)

func TestASmallStoreTakesLittleRoom(t *testing.T) {
	dir := t.TempDir()
	s, err := openStore(dir, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	for i := range byte(8) { // each flush begins another log, the later ones in recycled files
		if err := s.write(func(b *batch) { b.put([]byte{i}, []byte("value")) }); err != nil {
			t.Fatal(err)
		}
		if err := s.db.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	files, _ := os.ReadDir(dir)
	var taken int64
	for _, file := range files {
		if info, err := file.Info(); err == nil { // Pebble may have just removed it
			taken += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
	}
	if len(files) == 0 || taken > memTableBytes/2 {
		t.Errorf("%d files take %d bytes", len(files), taken)
	}
}

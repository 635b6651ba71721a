package seating

// This file keeps the last few versions of an archive's file.
//
// That file is synced with the block that changes it, and the archive some blocks later. So a kill may leave a proof of
// blocks that the archive lacks. A proof cannot be cut back, and an archive that is restored with it would wait for those for good.

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keptVersions covers a handover, the proof of the next change and its handover, all among the blocks of one write.
const keptVersions = 3

func earlierPath(path string, progress uint64) string {
	return fmt.Sprintf("%s.earlier-%d", path, progress%keptVersions)
}

// keepEarlier links the file that is about to be replaced. The sync of the replacement makes the link durable too.
func keepEarlier(path string, progress uint64) {
	if _, err := os.Lstat(path); err == nil {
		_ = os.Remove(earlierPath(path, progress))
		_ = os.Link(path, earlierPath(path, progress)) // Without hard links, such an archive needs its file from an earlier backup.
	}
}

// CopyWithin copies the file of an archive whose ledger has those charters, after the block of that height. If that file
// proves later blocks, it copies an earlier version that fits the ledger instead. It returns the file's own contents.
func CopyWithin(from, to string, g *genesis.Genesis, charters charter.History, height unit.Height) (newest []byte, err error) {
	newest, err = os.ReadFile(from)
	if errors.Is(err, fs.ErrNotExist) { // There is none until the seats change.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	versions, paths := []*Record{newRecord(g)}, []string{from}
	for i := range uint64(keptVersions) {
		paths = append(paths, earlierPath(from, i))
	}
	for _, path := range paths {
		if r, err := Open(path, g, slog.New(slog.DiscardHandler)); err == nil {
			versions = append(versions, r)
		}
	}
	versions = slices.DeleteFunc(versions, func(r *Record) bool {
		decided, _ := r.LastDecided()
		return decided > height || !r.Knows(charters, height+2) || r.Reached() < charters.SeatedFrom(height+1)
	})
	if len(versions) == 0 {
		return newest, durable.WriteFile(to, newest, 0o600)
	}
	fitting := slices.MaxFunc(versions, func(a, b *Record) int { return int(a.proof.progress()) - int(b.proof.progress()) })
	return newest, durable.WriteFile(to, fitting.Whole(), 0o600)
}

package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/archive"
)

var errKilledWhileRemoving = errors.New("the process was killed")

// killedWhileRemoving is a disk whose process is killed during RemoveAll, which takes a folder's files one by one, in
// the order that the file system lists them. By then it has come to those whose names have one of these in them.
type killedWhileRemoving struct {
	vfs.FS
	reached []string
}

func (d killedWhileRemoving) RemoveAll(dir string) error {
	names, err := d.List(dir)
	if err != nil || len(names) == 0 {
		return d.FS.RemoveAll(dir)
	}
	for _, name := range names {
		if slices.ContainsFunc(d.reached, func(part string) bool { return strings.Contains(name, part) }) {
			err = errors.Join(err, d.Remove(d.PathJoin(dir, name)))
		}
	}
	return errors.Join(err, errKilledWhileRemoving)
}

func TestAKillDuringARebuildLeavesNoSilentHole(t *testing.T) {
	for name, reached := range map[string][]string{
		"control: nothing has gone":       nil,
		"control: the tables have gone":   {".sst"},
		"control: both markers have gone": {"marker."},
		"the manifest's marker has gone":  {"marker.manifest"},
		"it and the tables have gone":     {"marker.manifest", ".sst"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, 11, 2*minute)
			v := c.validator(forever).run()
			for range 8 { // The older entries are then in tables, and the newer in Pebble's log, as in any index of some age.
				c.grow(10)
				v.check(v.follow().db.Flush())
			}
			c.grow(10)
			v.follow().stopAll()

			a, options := must(archive.Open("archive", archive.Options{FS: v.archiveDisk})), forever
			options.FS = killedWhileRemoving{v.disk, reached}
			if err := Rebuild(context.Background(), "history", c.genesis, a, options); !errors.Is(err, errKilledWhileRemoving) {
				v.check(err)
			}
			options.FS = v.disk
			x, err := Open("history", c.genesis, a, options)
			if err != nil {
				t.Fatalf("the validator cannot start: %v", errors.Join(err, a.Close()))
			}
			v.check(errors.Join(x.Close(), a.Close()))

			v.boot(forever)
			c.grow(5)
			v.run().follow()
			trades, gaps := all(t, v.Trades, 1, Page{})
			if truth := c.trades(1); !slices.Equal(trades, truth) && len(gaps) == 0 {
				t.Fatalf("it lists %d of the market's %d trades, and names no gap", len(trades), len(truth))
			}
			v.whole(Page{})
		})
	}
}

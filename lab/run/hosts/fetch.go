package hosts

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// fetchers is how many files come from one host at a time. Most are small and far away.
const fetchers = 32

// fetch copies into the record every file that the hosts list. Equal lists have equal
// names, so each comes once, from whichever of its holders has least to send.
func (me *member) fetch(ctx context.Context, listed [][]string) error {
	holders := map[string][]int{}
	for host, files := range listed {
		for _, file := range files {
			holders[file] = append(holders[file], host)
		}
	}
	wanted := make([][]string, len(listed))
	for file, hosts := range holders {
		host := slices.MinFunc(hosts, func(a, b int) int { return len(wanted[a]) - len(wanted[b]) })
		wanted[host] = append(wanted[host], file)
	}
	var bytes atomic.Int64
	start := time.Now()
	if err := forEach(ctx, me.hosts, func(ctx context.Context, i int, m *machine) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(fetchers)
		for _, file := range wanted[i] {
			group.Go(func() error {
				size, err := me.fetchFile(ctx, m, file)
				bytes.Add(size)
				return err
			})
		}
		return group.Wait()
	}); err != nil {
		return err
	}
	me.Say("fetched %d files, %d MB, in %v", len(holders), bytes.Load()/1e6, time.Since(start).Round(time.Second))
	return nil
}

func (me *member) fetchFile(ctx context.Context, from *machine, path string) (int64, error) {
	if !filepath.IsLocal(path) {
		return 0, fmt.Errorf("%s lists %q, which is outside the record", from.name, path)
	}
	body, err := me.get(ctx, from, filesPath+path)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	file, err := os.Create(filepath.Join(me.Dir, path))
	if err != nil {
		return 0, err
	}
	size, err := io.Copy(file, body)
	return size, errors.Join(err, file.Close())
}

package engine

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/consensus"
)

// markWAL makes sure that the write-ahead log records the end of height.
//
// After a crash CometBFT recovers its lock by replaying the log from that mark,
// and if the mark is missing it carries on with no lock. It writes no mark for
// a height reached by a jump, nor if it crashed just after storing a block. A
// log without the mark holds nothing about the next height, so it is replaced.
func markWAL(path string, height int64) error {
	var found bool
	err := withWAL(path, func(wal *consensus.BaseWAL) error {
		rest, ok, err := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
		if found = ok; ok {
			return rest.Close()
		}
		return err
	})
	dir := filepath.Dir(path)
	if err == nil && !found {
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
		err = withWAL(path, func(wal *consensus.BaseWAL) error {
			return wal.WriteSync(consensus.EndHeightMessage{Height: height})
		})
	}
	return errors.Join(err, syncDir(dir), syncDir(filepath.Dir(dir)))
}

func withWAL(path string, use func(*consensus.BaseWAL) error) error {
	wal, err := consensus.NewWAL(path)
	if err != nil {
		return err
	}
	if err := wal.Start(); err != nil {
		return err
	}
	err = errors.Join(use(wal), wal.Stop())
	wal.Wait()
	return err
}

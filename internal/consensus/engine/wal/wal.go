// Package wal looks after CometBFT's write-ahead log while CometBFT is not running.
//
// At a start CometBFT replays the log's entries for the open height, and so
// recovers its lock. An entry that it cannot replay would stop the validator at
// every start, so such a log is set aside. What safety needs from it is kept in a
// small file: this validator's last votes, and the block on which it is locked.
package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

// These are beside the log's folder.
const (
	// AsideDir holds the last log that was set aside. Nothing reads it.
	AsideDir = "wal-set-aside"
	// salvageFile holds the Past that was saved from such logs.
	salvageFile = "wal-salvage"
)

// A Log is one validator's write-ahead log, at the start of a process.
type Log struct {
	Path   string // of the log's newest file
	Height int64  // the open height
	Key    crypto.PubKey
	Rules  intake.Rules
	Logger *slog.Logger
	// Recorded has the votes in the record of signatures, which include the lock. The
	// log may lack them, since a vote is sent before it is logged, and a log can be lost.
	Recorded []*cmtproto.Vote

	past        Past
	entries     int  // to be replayed
	restored    bool // CometBFT has been given a salvaged block.
	secondVotes []*types.Vote

	counting    sync.Mutex // see attempts.go
	isReplaying bool
}

// Prepare leaves a log that CometBFT can replay from the start of the open height.
// It returns all that the disk shows this validator to have signed there, and the
// part of that which the replay will not recover because its log was set aside.
func (l *Log) Prepare() (all, salvaged Past, err error) {
	salvaged, err = l.loadSalvage()
	if err != nil {
		return Past{}, Past{}, err
	}
	r := reader{log: l, past: salvaged, firstVotes: map[ballot]string{}}
	if err := r.read(); err != nil {
		return Past{}, Past{}, err
	}
	l.past = r.past
	l.entries = r.entries
	l.secondVotes = r.secondVotes
	l.restored = salvaged.Block != nil
	if r.fault == nil && r.tornBytes > 0 {
		r.fault = l.cutOff(r.tornBytes)
	}
	switch {
	case r.fault != nil:
		return l.past, l.past, l.setAside(r.fault)
	case l.unfinished() >= maxUnfinished:
		err := l.SetAside(errNeverFinishes)
		return l.past, l.past, err
	case !r.marked:
		// CometBFT writes no mark for a height reached by a jump, nor if it crashed
		// just after storing a block. Without one it would replay nothing after the
		// next crash. Such a log holds nothing about the open height.
		if err := l.place().Empty(); err != nil {
			return Past{}, Past{}, err
		}
		return l.past, salvaged, l.begin()
	default:
		return l.past, salvaged, nil
	}
}

// cutOff removes the end of the log, which a crash has torn. Left to CometBFT, it would empty the log and write it
// again with no sync, and a second crash could then lose the block on which the validator is locked.
func (l *Log) cutOff(tornBytes int64) error {
	file, err := os.OpenFile(l.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if tornBytes > info.Size() {
		return errors.New("its unreadable end reaches back into an older file")
	}
	if err := file.Truncate(info.Size() - tornBytes); err != nil {
		return err
	}
	return file.Sync()
}

// SecondVotes returns the votes in the log that follow another of the same validator at the same step.
func (l *Log) SecondVotes() []*types.Vote { return l.secondVotes }

// Empty reports whether Prepare left nothing to replay. A failure is then not the log's.
func (l *Log) Empty() bool { return l.entries == 0 }

// SetAside replaces a log whose replay has failed with an empty one.
//
// If the replay began with a salvaged block, that block may be the cause, so this
// time only the votes are kept. They are all that safety needs.
func (l *Log) SetAside(why error) error {
	if l.restored {
		l.past.Block = nil
	}
	return l.setAside(why)
}

// setAside saves the votes first, so a crash at any point leaves them in one place or the other.
func (l *Log) setAside(why error) error {
	if err := l.saveSalvage(); err != nil {
		return fmt.Errorf("saving this validator's votes: %w", err)
	}
	aside := l.beside(AsideDir)
	if err := l.place().Discard(aside); err != nil {
		return err
	}
	if err := l.place().MoveTo(aside); err != nil {
		return err
	}
	l.Logger.Error("the write-ahead log cannot be replayed: going on without it",
		"height", l.Height, "locked", l.past.Lock != nil, "kept_in", aside, "err", why)
	return errors.Join(l.begin(), l.EndReplay())
}

// begin makes a log that holds only the mark after which the open height's entries go.
func (l *Log) begin() error {
	l.entries = 0
	err := comet.MarkLog(l.Path, l.Height-1)
	return errors.Join(err, durable.SyncDir(l.dir()), durable.SyncDir(filepath.Dir(l.dir())))
}

// loadSalvage returns an empty Past if none has been saved for the open height.
func (l *Log) loadSalvage() (Past, error) {
	saved, err := os.ReadFile(l.beside(salvageFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Past{}, nil
	}
	if err != nil {
		return Past{}, err
	}
	return l.decodePast(saved), nil
}

func (l *Log) saveSalvage() error {
	return durable.WriteFile(l.beside(salvageFile), l.past.encode(), 0o600)
}

func (l *Log) dir() string { return filepath.Dir(l.Path) }

// place is the log's folder, which an operator may have made a link or a mount, to give the log a volume of its own.
func (l *Log) place() durable.Place { return durable.Place{FS: vfs.Default, Path: l.dir()} }

func (l *Log) beside(name string) string { return filepath.Join(filepath.Dir(l.dir()), name) }

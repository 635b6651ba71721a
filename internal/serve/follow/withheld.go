package follow

// This file keeps a source that holds blocks back from making the observer's answers old.
// The other upstreams are asked for a read index too. Each must prove its own with a commit,
// so one that lies cannot make a question wait for a block that does not exist.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// othersWait is how long a question waits for the upstreams that are not the source. One that is silent costs every
// question that long, and a status must still be confirmed in time.
const othersWait = 500 * time.Millisecond

// A CommitChecker verifies that the validators decided a block, as engine.Commits does.
type CommitChecker interface {
	Verify(commit []byte) (d engine.Decided, txsRoot []byte, err error)
}

// askOthers returns once each upstream but the source has answered, or has had its time.
// One that is shunned for lost orders is asked too, since a liar's friend can bring that about.
func (a *IndexAsker) askOthers(ctx context.Context, source *upstream) {
	var asking sync.WaitGroup
	for _, u := range a.ups.all {
		if u != source && u.standing() != down && !u.hasLied() {
			asking.Go(func() { a.askOther(ctx, u) })
		}
	}
	asking.Wait()
}

// askOther raises the proved height to an upstream's read index, if that is news and the upstream proves it.
func (a *IndexAsker) askOther(ctx context.Context, u *upstream) {
	path := fmt.Sprint("/index/", a.knownHeight())
	answer, err := u.call(ctx, othersWait, path, nil, maxIndexBytes+maxCommitBytes)
	if err != nil {
		return
	}
	r := wire.NewReader(answer)
	index := wire.Uint[unit.Height](r)
	if r.Err() != nil || index <= a.knownHeight() {
		return
	}
	decided, _, err := a.commits.Verify(r.Rest())
	if err == nil && unit.Height(decided.Height) != index {
		err = fmt.Errorf("the commit is that of block %d", decided.Height)
	}
	if err != nil {
		a.ups.leave(u, lie(fmt.Errorf("it does not prove block %d, which it calls the newest: %w", index, err)))
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.proved = max(a.proved, index)
}

// knownHeight is the highest block that the observer knows to be committed.
func (a *IndexAsker) knownHeight() unit.Height {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(a.proved, a.head.Load().Height)
}

// serveProvedIndex gives a read index, and after it that block's commit if it is above the height in the path.
func (s *Server) serveProvedIndex(c *call) error {
	height, err := s.Source.Confirm(c.ctx)
	if err != nil {
		return err
	}
	answer := wire.AppendUint(nil, height)
	if height <= unit.Height(c.number) {
		return c.reply(answer)
	}
	if err := s.Archive.AwaitBlock(c.ctx, height); err != nil {
		return err
	}
	record, err := s.Archive.Block(height)
	if err != nil {
		return errNotKept
	}
	return c.reply(append(answer, record.Commit...))
}

package statesync

// This file fetches a ledger that fewer than a third of the power offer. Until its last byte has come, a liar's junk
// cannot be told from an honest survivor's ledger on a slow link. So all of them are fetched at once, and none waits for another.

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lonePace is the slowest that any download may have, since a slow one here holds up no other.
const lonePace = transfer.SlowestPace

// A loneSeeker runs the tries of ledgers for which only their donors vouch.
type loneSeeker struct {
	peering.Node
	ended    chan *loneTry // It has room for a try of every donor.
	checking chan struct{} // It is full while a ledger is in memory, so that only one is.
	running  int
	// outdated is set once any ledger that was read has proved that this binary lacks the chain's protocol.
	outdated atomic.Pointer[error]

	mu    sync.Mutex
	tries map[unit.Validator]*loneTry // A donor serves one at a time. Only the seeker's goroutine changes it.
}

// A loneTry is one download of one ledger, from all the donors that offer it.
type loneTry struct {
	download *transfer.Download
	began    time.Time
	cancel   context.CancelFunc

	// These may be read once it has ended.
	state *ledger.State
	err   error
}

// A rootSource gives the ledger's root after the committed block of a height.
type rootSource func(context.Context, unit.Height) (unit.Hash, error)

func newLoneSeeker(node peering.Node) *loneSeeker {
	return &loneSeeker{
		Node:     node,
		ended:    make(chan *loneTry, node.Room()),
		checking: make(chan struct{}, 1),
		tries:    map[unit.Validator]*loneTry{},
	}
}

func (s *loneSeeker) downloadFrom(donor unit.Validator) *transfer.Download {
	s.mu.Lock()
	defer s.mu.Unlock()
	if try := s.tries[donor]; try != nil {
		return try.download
	}
	return nil
}

func (s *loneSeeker) onChunk(from unit.Validator, c *transfer.Chunk) {
	if d := s.downloadFrom(from); d != nil {
		d.Receive(from, c)
	}
}

// fetched is how many chunks have come, of how many, in the download that has got furthest.
func (s *loneSeeker) fetched() (done, total uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, try := range s.tries {
		if read, of := try.download.Progress(); read >= done {
			done, total = read, of
		}
	}
	return done, total
}

// beginTries has every idle donor serve the newest usable ledger that it offers.
func (s *loneSeeker) beginTries(ctx context.Context, offers transfer.Survey, usable func(transfer.Checkpoint) bool, rootAt rootSource) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for donor, o := range offers.Offers {
		if s.tries[donor] != nil {
			continue
		}
		for _, c := range slices.Backward(o.Checkpoints) {
			if usable(c) {
				s.enlist(ctx, donor, c, rootAt)
				break
			}
		}
	}
}

// enlist adds a donor to the try of a ledger, which it begins if there is none. It needs s.mu.
func (s *loneSeeker) enlist(ctx context.Context, donor unit.Validator, c transfer.Checkpoint, rootAt rootSource) {
	for _, try := range s.tries {
		if try.download.Checkpoint == c {
			try.download.Enlist(donor)
			s.tries[donor] = try
			return
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	d := transfer.NewLoneDownload(ctx, s.Node, mesh.KindLedgerGet, c, donor, lonePace)
	try := &loneTry{download: d, began: time.Now(), cancel: cancel}
	s.tries[donor] = try
	s.running++
	go func() {
		try.state, try.err = s.fetch(ctx, d, rootAt)
		s.ended <- try
	}()
}

// fetch keeps a ledger on disk until all of it has come. If the ledger is true, no other is checked until stop is called.
func (s *loneSeeker) fetch(ctx context.Context, d *transfer.Download, rootAt rootSource) (*ledger.State, error) {
	root, err := rootAt(ctx, d.Checkpoint.Height)
	if err != nil {
		return nil, err
	}
	kept, err := durable.Scratch(s.Dir)
	if err != nil {
		return nil, err
	}
	defer kept.Close()
	size, err := io.Copy(kept, d)
	if err != nil {
		return nil, err
	}
	select {
	case s.checking <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	state, err := s.read(transfer.UntilDone(ctx, io.NewSectionReader(kept, 0, size)), d.Checkpoint.Height, root)
	if err != nil {
		<-s.checking
	}
	return state, err
}

// read is ReadLedgerWithRoot, and notes whether the ledger shows this binary to be outdated.
func (s *loneSeeker) read(from io.Reader, height unit.Height, root unit.Hash) (*ledger.State, error) {
	state, err := ReadLedgerWithRoot(from, s.Genesis, height, root)
	if errors.Is(err, genesis.ErrUpgradeNeeded) {
		s.outdated.Store(&err)
	}
	return state, err
}

// found returns a true ledger if a try has given one, and then stops the others.
func (s *loneSeeker) found() *fetchedLedger {
	for len(s.ended) > 0 {
		try := <-s.ended
		s.release(try)
		if try.err == nil {
			s.stop()
			return &fetchedLedger{try.download.Checkpoint, try.state, try.began}
		}
		s.Logger.Warn("could not fetch the ledger", "height", try.download.Checkpoint.Height, "err", try.err)
	}
	return nil
}

// release frees the donors of a try that has ended.
func (s *loneSeeker) release(try *loneTry) {
	try.cancel()
	s.running--
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.tries, func(_ unit.Validator, its *loneTry) bool { return its == try })
}

// stop ends every try.
func (s *loneSeeker) stop() {
	for _, try := range s.tries {
		try.cancel()
	}
	for s.running > 0 {
		s.release(<-s.ended)
	}
	if len(s.checking) > 0 {
		<-s.checking
	}
}

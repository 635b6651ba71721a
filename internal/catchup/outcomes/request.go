package outcomes

import (
	"cmp"
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// A height that the book has skipped is given up once every peer has been asked
	// maxRounds times, so that its readers are told not_kept and can go on.
	maxRounds  = 5
	roundPause = 500 * time.Millisecond
	// advertLag is by how many blocks a current peer's claim for its book may be out of date.
	advertLag = 4
	// dialFactor is roughly how much longer a first answer takes, on a new connection.
	dialFactor = 3
)

var terms = peering.Terms{Untried: 200 * time.Millisecond, Slack: 2, LeastPatience: 400 * time.Millisecond, MostPatience: time.Second}

// A request is the search for one block's statements.
type request struct {
	*archive.Record
	live    bool
	found   chan struct{}
	refused chan struct{} // by the peer asked last, or it lied

	// These belong to the fetcher's lock.
	asked map[int]time.Time // who may still answer, and since when
	last  int
}

func newRequest(record *archive.Record, live bool) *request {
	return &request{Record: record, live: live, found: make(chan struct{}, 1), refused: make(chan struct{}, 1), asked: map[int]time.Time{}}
}

// fetch asks one peer after another. A late answer is as good as any.
func (f *fetcher) fetch(ctx context.Context, r *request) {
	defer f.finish(r.Height)
	tried := map[int]bool{}
	for rounds := 0; ctx.Err() == nil && f.needs(r.Height); {
		peer, patience, ok := f.askNext(r, tried)
		if !ok {
			if len(tried) > 0 {
				rounds++
			}
			if rounds >= maxRounds && f.Archive.BookHeight() >= r.Height {
				f.Logger.Warn("no peer gave the outcomes of a block that the book skipped", "height", r.Height)
				return
			}
			clear(tried)
			patience = roundPause
		}
		select {
		case <-r.found:
			return
		case <-r.refused:
		case <-ctx.Done():
		case <-time.After(patience):
			if ok {
				f.mu.Lock()
				f.peer(peer).WasLate(patience)
				f.mu.Unlock()
			}
		}
	}
}

func (f *fetcher) needs(h unit.Height) bool {
	f.mu.Lock()
	missing := f.missing[h]
	f.mu.Unlock()
	return missing && !f.Archive.HasOutcomes(h)
}

// askNext asks the best peer not yet tried: one whose book claims to be there, if any does.
func (f *fetcher) askNext(r *request, tried map[int]bool) (peer int, patience time.Duration, ok bool) {
	reachable, current := make([]bool, f.Validators), make([]bool, f.Validators)
	seats := f.Validators
	if f.Seats != nil {
		seats = f.Seats()
	}
	for p := range seats {
		reachable[p] = p != int(f.Self) && !tried[p] && f.Control.Connected(p)
		current[p] = reachable[p] && f.PeerBook(unit.Validator(p))+f.blocks(advertLag) >= r.Height
	}
	now := time.Now()
	f.mu.Lock()
	best := cmp.Or(f.soonestOf(current), f.soonestOf(reachable))
	if r.last, ok = -1, best != nil; ok {
		peer, patience = int(best.Number), best.Patience()
		tried[peer], r.asked[peer], r.last = true, now, peer
	}
	f.mu.Unlock()
	if ok && !f.Control.Send(peer, mesh.KindAskStatements, wire.AppendUint(nil, r.Height)) {
		f.onRefusal(peer, r.Height)
	}
	return peer, patience, ok
}

// peer and soonestOf need the lock.
func (f *fetcher) peer(number int) *peering.Peer { return f.peers.Of(unit.Validator(number)) }

func (f *fetcher) soonestOf(isEligible []bool) *peering.Peer {
	return f.peers.Soonest(func(p *peering.Peer) bool { return isEligible[p.Number] })
}

// claim returns the request that a peer's message answers, or nil. Each time
// that it is asked, a peer is heard once.
func (f *fetcher) claim(peer int, h unit.Height) (r *request, asked time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r = f.requests[h]; r == nil || r.asked[peer].IsZero() || f.peer(peer).HasLied() {
		return nil, asked
	}
	asked = r.asked[peer]
	delete(r.asked, peer)
	return r, asked
}

func (f *fetcher) onRefusal(peer int, h unit.Height) {
	if r, _ := f.claim(peer, h); r != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.peer(peer).Refused(); r.last == peer {
			signal(r.refused)
		}
	}
}

func (f *fetcher) onStatements(peer int, h unit.Height, msg []byte) {
	r, asked := f.claim(peer, h)
	if r == nil {
		return
	}
	took := time.Since(asked)
	checked, err := f.check(r, msg)
	if err != nil {
		f.Logger.Warn("a peer sent false outcomes", "validator", peer, "height", h, "err", err)
	} else if checked {
		f.tellFetched(r)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case err != nil:
		if f.peer(peer).Lied(); r.last == peer {
			signal(r.refused)
		}
		return
	case checked:
		if !f.peer(peer).IsTried() {
			took /= dialFactor
		}
		f.peer(peer).Answered(took)
	}
	signal(r.found)
}

// check publishes an answer if it is true, unless another came first.
func (f *fetcher) check(r *request, msg []byte) (checked bool, err error) {
	f.checking.Lock()
	defer f.checking.Unlock()
	if f.Archive.HasOutcomes(r.Height) {
		return false, nil
	}
	return true, f.Archive.PublishFetched(r.Record, msg)
}

// tellFetched passes on the statements that were just published.
func (f *fetcher) tellFetched(r *request) {
	if f.Fetched == nil {
		return
	}
	if outcomes, err := f.Archive.Outcomes(r.Record); err == nil {
		f.Fetched(r.Header.Time, outcomes.Statements)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

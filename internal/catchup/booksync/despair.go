package booksync

// This file decides when a validator consents to a reset. A reset drops every resting order, so it is the last resort.
// But it must come by itself when nothing else can bring trading back, whoever is down and whatever liars claim.
//
// Until its last batch, what a liar gives can be the same as what the last honest holder gives on a slow link. So a
// reset waits for either, but only for as long as the true bytes that have come would take at 1 MB/s. All donors are
// used at once, so however many liars there are, they cannot slow the honest one, and gain only the time of one book.

import (
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/reset"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// How long each kind of survey must last, without a break and with no book to be had, before a reset is due.
const (
	// noBooksWait is for a quorum that says that it has no book. It lets slow holders be heard.
	noBooksWait = 3 * time.Second
	// fewBooksWait is for a quorum in touch, of which too few claim a book to trade.
	fewBooksWait = 8 * time.Second
	// unprovenWait is for enough that claim a book, and yet give none.
	unprovenWait = 40 * time.Second
)

// How long a reset that is due waits for a snapshot that is on offer.
const (
	// slack is the most that it waits with no progress, and what it waits beyond the time that progress has earned.
	slack = 25 * time.Second
	// deadEndSlack is the most that it waits with no progress once every validator has said that it lacks the batches.
	deadEndSlack = 5 * time.Second
	// A chunk earns chunkTime, and a unit of a block's work workTime, which are about 1 MB/s.
	// A block also earns blockTime, in which its one honest holder is found among liars.
	chunkTime, workTime, blockTime = 500 * time.Millisecond, lane.BytesPerWork * time.Microsecond, 2 * time.Second
	// blocksWait is how long this validator may take to fetch the blocks since a snapshot, if it jumped over them.
	blocksWait = 10 * time.Minute
)

// A stage is one of those of getting a book.
type stage int

const (
	awaitingBlocks stage = iota
	fetchingLedger
	fetchingBook
	reading
	replaying
	awaitingCopy // see protocol3_copies.go
	refuting     // see protocol3_signatures.go
	stages
)

// progress is the time that the search has earned. In each stage it counts only the try that has got furthest.
type progress struct {
	mu     sync.Mutex
	earned [stages]time.Duration
	last   time.Time
}

func (p *progress) reach(s stage, earned time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.earned[s], p.last = max(p.earned[s], earned), time.Now()
}

// isSpent reports whether a reset that has been due since that time has waited long enough.
func (p *progress) isSpent(due, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	allowed := slack
	for _, earned := range p.earned {
		allowed += earned
	}
	return now.Sub(due) >= allowed || min(now.Sub(due), now.Sub(p.last)) >= slack
}

// hasStalled reports whether a reset has been due, and the search has got no further, for deadEndSlack.
func (p *progress) hasStalled(due, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(now.Sub(due), now.Sub(p.last)) >= deadEndSlack
}

func (p *progress) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.earned[:])
}

// A readMeter counts the bytes of a book as it is read into memory. A starved host may be as slow at that as a link.
type readMeter struct {
	progress *progress
	paces    *paces
	try      *transfer.Try
	bytes    time.Duration
}

func (m *readMeter) Write(p []byte) (int, error) {
	m.try.Moved()
	m.paces.forgetBook() // It has yet to begin its replay.
	m.bytes += time.Duration(len(p))
	m.progress.reach(reading, m.bytes*(chunkTime/transfer.ChunkBytes)/4)
	return len(p), nil
}

// A despair times how long too few have had a book. The zero despair has just begun to.
type despair struct {
	noBooks, fewBooks, unproven time.Time // since when each has held, or zero
}

// enough notes a survey, and reports whether a reset is due.
func (d *despair) enough(s transfer.Survey, now time.Time) bool {
	lasted := func(since *time.Time, holds bool, wait time.Duration) bool {
		if !holds {
			*since = time.Time{}
			return false
		}
		if since.IsZero() {
			*since = now
		}
		return now.Sub(*since) >= wait
	}
	var with, without int64
	for v, o := range s.Offers {
		if o.HasBook {
			with += s.Validators[v].Power
		} else {
			without += s.Validators[v].Power
		}
	}
	inTouch := with+without >= s.Validators.Quorum()
	noBooks := lasted(&d.noBooks, without >= s.Validators.Quorum(), noBooksWait)
	fewBooks := lasted(&d.fewBooks, inTouch && with < s.Validators.OneHonest(), fewBooksWait)
	unproven := lasted(&d.unproven, inTouch && without >= s.Validators.OneHonest(), unprovenWait)
	return noBooks || fewBooks || unproven
}

// A consenter signs for a reset while this validator is for one. All that it remembers is of one ledger.
type consenter struct {
	*seeker
	resets *reset.Consents

	root         unit.Hash
	stood        time.Time // since when the ledger has had that root
	despair      despair
	due          time.Time // since when a reset has been, or zero
	hasConsented bool
}

func (c *consenter) run(ctx context.Context, syncing func() bool) error {
	for watch.Sleep(ctx, peering.AskEvery) == nil {
		head := c.Head.Load()
		if head.State.Root() != c.root {
			*c = consenter{seeker: c.seeker, resets: c.resets, root: head.State.Root(), stood: time.Now()}
			c.progress.clear()
		}
		if !syncing() && c.consents(head, time.Now()) {
			c.resets.Sign(head.State)
		}
	}
	return ctx.Err()
}

func (c *consenter) consents(head voter.Head, now time.Time) bool {
	book := c.Replica.Position.Load()
	if book.HasBook || book.Restoring {
		c.due, c.hasConsented = time.Time{}, false
		isCurrent := book.HasBook && book.Height+unit.Height(head.Idle) >= head.Height
		return c.consentsWithBook(isCurrent, now)
	}
	if !c.despair.enough(c.fetcher.Survey(), now) {
		c.due = time.Time{}
		return false
	}
	if c.due.IsZero() {
		c.due = now
	}
	// No offer takes a consent back, or liars could keep one validator after another busy, and no quorum would consent at one time.
	c.hasConsented = c.hasConsented || !c.mayGetBook() || c.progress.isSpent(c.due, now) ||
		c.progress.hasStalled(c.due, now) && c.isAtADeadEnd()
	return c.hasConsented
}

// consentsWithBook is for a holder whose book nobody can take, perhaps because its snapshot is damaged. Liars could
// otherwise block the reset. It waits for f+1 others to consent, so an honest one has tried in vain.
func (c *consenter) consentsWithBook(isCurrent bool, now time.Time) bool {
	if !isCurrent || !c.resets.OthersWant(c.root) {
		c.despair = despair{}
		return false
	}
	c.ask()
	c.fetcher.OnOffer(c.Self, c.offer())
	var download time.Duration
	if own := c.ownSnapshot(); own != nil {
		download = slack + 2*chunkTime*time.Duration(own.Chunks.Count+own.ledger.Chunks.Count)
	}
	if !c.despair.enough(c.fetcher.Survey(), now) || now.Sub(c.stood) < download {
		return false
	}
	c.Logger.Warn("consenting to a reset: too few books are in touch, and no other validator can take this one")
	return true
}

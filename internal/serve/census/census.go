// Package census tells operators and traders how every validator is doing.
//
// Each validator sends all the others a bulletin about itself once a second. A
// bulletin may be a lie, so it is only ever shown, or made into advice for traders:
// nothing that a validator signs depends on one.
package census

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	tellEvery = time.Second
	// bulletinLife is how long a validator may be silent before it is shown as down.
	bulletinLife = 3 * time.Second
	// recentBlocks is how many blocks a View covers. Every probe and scrape takes one, so it reads none from the disk.
	recentBlocks = archive.RecentBlocks
	// rateWindow is how many bulletins' time the rate of outcomes is taken over.
	rateWindow = 5
)

// Config connects a Census.
type Config struct {
	Self       unit.Validator
	Validators int
	// Seats, if set, lists every known seat with its present power. They may come to be more than Validators.
	Seats   func() genesis.Validators
	Pace    int          // see Trails
	Control mesh.Network // not yet started
	Blocks  Blocks
	// Judge gives this validator's opinion of another.
	Judge func(unit.Validator) (lied, passedOver bool)
	// Heard, if set, is given each bulletin of a peer's.
	Heard func(from int, b *Bulletin)
}

// Blocks is the committed chain; see package archive.
type Blocks interface {
	Height() unit.Height
	Block(unit.Height) (*archive.Record, error)
}

// Census is safe for concurrent use.
type Census struct {
	cfg      Config
	outcomes atomic.Uint64
	trailed  atomic.Pointer[spell] // the newest, or nil

	wrongClock atomic.Bool

	mu      sync.Mutex
	reports []report // by validator
	samples []sample // the last rateWindow+1

	firstHeard time.Time // of any bulletin, this validator's own included
}

type report struct {
	Bulletin
	heard time.Time
	// ours is how high this validator's ledger was then. A bulletin ages, and
	// judged against a later height its sender would seem to lag.
	ours unit.Height
	// lateSince is when the sender's clock began to seem behind this one. It is zero if that has always been so.
	lateSince time.Time
}

type sample struct {
	outcomes uint64
	taken    time.Time
}

// New registers the bulletin with the mesh.
func New(cfg Config) *Census {
	c := &Census{cfg: cfg, reports: make([]report, cfg.Validators)}
	cfg.Control.Handle(mesh.KindBulletin, func(from int, msg []byte) {
		var b Bulletin
		r := wire.NewReader(msg) // what is left over is from a later version
		if b.Read(r); r.Err() != nil {
			return
		}
		c.hear(unit.Validator(from), b, time.Now())
		if cfg.Heard != nil {
			cfg.Heard(from, &b)
		}
	})
	return c
}

// Run sends this validator's own bulletins until ctx ends.
func (c *Census) Run(ctx context.Context, own func() Bulletin) error {
	for {
		b, now := own(), time.Now()
		b.Clock = unit.TimeOf(now)
		c.hear(c.cfg.Self, b, now)
		c.sample(now)
		c.cfg.Control.Broadcast(mesh.KindBulletin, b.Append(nil))
		select {
		case <-time.After(c.untilTurn(time.Now())):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// untilTurn is the wait for this validator's next bulletin. Each has its own part of the second,
// so that a peer hears from somebody all the time, and soon learns that it trails.
func (c *Census) untilTurn(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	offset := tellEvery * time.Duration(c.cfg.Self) / time.Duration(len(c.reports))
	shifted := now.Add(-offset)
	return tellEvery - shifted.Sub(shifted.Truncate(tellEvery))
}

// Followed counts what a block did to this validator's book.
func (c *Census) Followed(statements []block.Statement) {
	var outcomes int
	for i := range statements {
		outcomes += len(statements[i].Outcomes)
	}
	c.outcomes.Add(uint64(outcomes))
}

// Outcomes is how many Followed has counted.
func (c *Census) Outcomes() uint64 { return c.outcomes.Load() }

func (c *Census) hear(from unit.Validator, b Bulletin, now time.Time) {
	ours := c.cfg.Blocks.Height()
	c.mu.Lock()
	defer c.mu.Unlock()
	seats := c.makeRoom()
	r := report{Bulletin: b, heard: now, ours: ours}
	r.followClock(&c.reports[from])
	c.reports[from] = r
	c.wrongClock.Store(clockIsWrong(seats, c.reports, now))
	c.noteIfTrailing(seats, now)
}

// makeRoom gives each known seat a place among the reports, and returns the seats. It needs the lock.
func (c *Census) makeRoom() (seats genesis.Validators) {
	if c.cfg.Seats != nil {
		seats = c.cfg.Seats()
	}
	for len(c.reports) < len(seats) {
		c.reports = append(c.reports, report{})
	}
	return seats
}

func (c *Census) sample(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.samples = append(c.samples[max(0, len(c.samples)-rateWindow):], sample{c.Outcomes(), now})
}

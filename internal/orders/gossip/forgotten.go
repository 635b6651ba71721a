package gossip

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A book that is given up may be one of the last, and then every resting order goes with it. Two honest
// validators have each committed block's batches on their disks, so they are lost only if both disks are.
const (
	// shortDoubt is how long the batches are sought, with none arriving, once nobody who is silent need be waited
	// for. It is time enough to find one that has them among f that claim to.
	shortDoubt = 20 * unit.Second
	// blankDoubt takes its place for a blank book, which has nothing to lose.
	blankDoubt = 3 * unit.Second
)

// Forgotten reports whether the batches of the block at height are no longer to be had. A book that waits for them
// should keep asking. A blank book is one that has read no batch since genesis, or followed no cut since a reset.
//
// It is false for as long as the batches keep arriving, however slowly, or are being read from this validator's own
// disk. It is also false for as long as a validator that may have them is silent, if the books that wait for them are
// enough to trade and the block did not come in a restored archive. Nothing else keeps it false.
func (g *Gossip) Forgotten(height unit.Height, blank bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isReloading(height) {
		return false
	}
	c := census{blank: blank, restored: height <= g.cfg.RestoredTo, gathered: g.store.BytesOf(func(h unit.Height) bool { return h == height })}
	validators, now := g.seats(), g.now()
	for i := range g.peers {
		audible := i == int(g.cfg.Self) || time.Since(g.cfg.Orders.LastHeard(i)) < silentAfter
		if p := &g.peers[i]; now-p.advertised <= advertLife {
			c.count(&p.advert, validators[i].Power, audible, height)
		}
	}
	g.hasNoBook = g.doubt.forgotten(height, c, validators, now)
	return g.hasNoBook
}

// NobodyHas reports whether every validator has lately said that its book, and what it saved before it started, end before a block.
func (g *Gossip) NobodyHas(height unit.Height) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	validators, now := g.seats(), g.now()
	for i := range g.peers {
		p := &g.peers[i]
		mayHaveIt := p.advertised == 0 || now-p.advertised > advertLife || max(p.book, p.restored) >= height
		if mayHaveIt && validators[i].Power > 0 {
			return false
		}
	}
	return true
}

// A census is the voting power behind each thing that adverts say of one block.
type census struct {
	audible int64 // could send its batches, if they had them
	holding int64 // have followed it, and keep them
	past    int64 // have followed it, and do not
	waiting int64 // have yet to follow it
	stuck   int64 // have a book that has yet to follow it

	blank    bool // this validator's book is
	restored bool // the block came in an archive that this validator's operator restored
	gathered int  // how much of the block this validator has
}

func (c *census) count(a *advert, power int64, audible bool, height unit.Height) {
	if audible {
		c.audible += power
	}
	if 0 < a.book && a.book < height {
		c.stuck += power
	}
	switch {
	case a.oldest <= height && height <= a.book:
		c.holding += power
	case height <= a.book:
		c.past += power
	case a.oldest <= height:
		c.waiting += power
	}
}

// A doubt is an unbroken time in which a block's batches have looked lost.
type doubt struct {
	height   unit.Height
	gathered int
	since    unit.Time
	allHeard unit.Time // since when every validator has been audible
}

func (d *doubt) forgotten(height unit.Height, c census, validators genesis.Validators, now unit.Time) bool {
	if c.past >= validators.Quorum() {
		return true // f+1 honest books are past the block, and will give a snapshot.
	}
	heard := c.audible >= validators.Quorum()
	if heard && c.holding+c.waiting == 0 {
		return true // This validator has dropped the block too, and no other book waits for it.
	}
	if !heard || c.holding >= validators.OneHonest() {
		*d = doubt{}
		return false
	}
	if d.height != height || d.gathered != c.gathered {
		*d = doubt{height: height, gathered: c.gathered, since: now, allHeard: now}
	}
	if c.audible < validators.Power() {
		d.allHeard = now
	}
	if c.blank {
		return now-d.since >= blankDoubt
	}
	// With fewer than f+1 books, the others have lost theirs too, and trading must not wait for those who are down.
	enoughBooks := c.stuck+c.holding >= validators.OneHonest()
	// Nor must it for a restored block, since operators restore an archive only if no validator has its blocks.
	if !enoughBooks || c.restored {
		return now-d.since >= shortDoubt
	}
	return now-d.allHeard >= shortDoubt
}

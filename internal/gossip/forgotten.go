package gossip

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// doubtFor is how long a committed block's batches are sought from a network
// that can be heard, but in which fewer than f+1 say that they have them.
const doubtFor = 10 * unit.Second

// Forgotten reports whether, by the adverts, the batches of the block at height
// are no longer to be had. A book that waits for them should keep asking.
//
// Its witnesses held them, but may since have dropped them, crashed or lied.
// Neither liars nor other books that wait for the same block can keep it false.
func (g *Gossip) Forgotten(height unit.Height) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	var c census
	validators, now := g.cfg.Genesis.Validators, g.now()
	for i := range g.peers {
		audible := i == int(g.cfg.Self) || time.Since(g.cfg.Orders.LastHeard(i)) < silentAfter
		if p := &g.peers[i]; now-p.advertised <= advertLife {
			c.count(&p.advert, validators[i].Power, audible, height)
		}
	}
	return g.doubt.forgotten(height, c, validators, now)
}

// A census is the voting power behind each thing that adverts say of one block.
type census struct {
	audible int64 // could send its batches, if they had them
	holding int64 // have followed it, and keep them
	past    int64 // have followed it, and do not
	waiting int64 // have yet to follow it
}

func (c *census) count(a *advert, power int64, audible bool, height unit.Height) {
	if audible {
		c.audible += power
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
	height unit.Height
	since  unit.Time
}

func (d *doubt) forgotten(height unit.Height, c census, validators genesis.Validators, now unit.Time) bool {
	few, heard := c.holding < validators.OneHonest(), c.audible >= validators.Quorum()
	switch {
	case few && c.past >= validators.OneHonest(), heard && c.holding+c.waiting == 0:
		return true
	case !few || !heard:
		*d = doubt{}
		return false
	case d.height != height:
		*d = doubt{height, now}
	}
	return now-d.since >= doubtFor
}

package gossip

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxForwardRate bounds the bytes a second that a relay takes from one origin to
// forward. They are unverified, and each costs the relay a copy for every neighbour.
const maxForwardRate = 4 << 20

// A tree is the two hops by which a batch spreads, as one validator sees them.
// It is immutable.
type tree struct {
	neighbours []int   // the rest of our region
	abroad     [][]int // the validators of each other region
	local      []bool  // by validator: in our region
}

func newTree(validators genesis.Validators, self unit.Validator) tree {
	t, index := tree{local: make([]bool, len(validators))}, map[string]int{}
	for i, v := range validators {
		t.local[i] = v.Region == validators[self].Region
		switch {
		case i == int(self):
		case t.local[i]:
			t.neighbours = append(t.neighbours, i)
		default:
			if _, known := index[v.Region]; !known {
				index[v.Region], t.abroad = len(t.abroad), append(t.abroad, nil)
			}
			t.abroad[index[v.Region]] = append(t.abroad[index[v.Region]], i)
		}
	}
	return t
}

// push sends a batch of our own to one relay in each other region, and to our neighbours.
func (g *Gossip) push(b *lane.Batch) {
	for _, region := range g.tree.abroad {
		if !g.entrust(b, region) {
			for _, peer := range region { // a link may be up and not yet confirmed
				g.cfg.Orders.Send(peer, KindPush, b.Raw)
			}
		}
	}
	for _, peer := range g.tree.neighbours {
		g.cfg.Orders.Send(peer, KindPush, b.Raw)
	}
}

// entrust gives b to the relay whose turn it is, or else to the next that is
// connected. Origins start at different places, so that they do not move in step.
func (g *Gossip) entrust(b *lane.Batch, region []int) bool {
	turn := int((b.Number + uint64(b.Origin)) % uint64(len(region)))
	for i := range region {
		relay := region[(turn+i)%len(region)]
		if g.cfg.Orders.Connected(relay) && g.cfg.Orders.Send(relay, KindEntrust, b.Raw) {
			return true
		}
	}
	return false
}

// onEntrusted forwards a batch at once, and then takes it like any other push.
func (g *Gossip) onEntrusted(from unit.Validator, raw []byte) {
	b, err := lane.Parse(raw)
	if err == nil && b.Origin == from && !g.tree.local[from] && g.mayForward(b) {
		for _, peer := range g.tree.neighbours {
			g.cfg.Orders.Send(peer, KindForward, raw)
		}
	}
	g.receive(&delivery{from: from, route: lane.Direct, checked: lane.Checked{Batch: b}}, len(raw))
}

// mayForward is true at most once for each place in a lane. An origin sends its
// batches in order, so the last place is all that a relay has to remember.
func (g *Gossip) mayForward(b *lane.Batch) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := &g.peers[b.Origin]
	if g.now() < p.ignoredUntil || !p.forwarded.Before(b.Tip()) || !p.forwardAllowance.AllowN(time.Now(), len(b.Raw)) {
		return false
	}
	p.forwarded = b.Tip()
	g.stats.ForwardedBytes += uint64(len(b.Raw) * len(g.tree.neighbours))
	return true
}

// onForwarded takes a push by way of a relay. It counts as direct: it is as
// fresh, and as likely to have reached the others.
func (g *Gossip) onForwarded(from unit.Validator, raw []byte) {
	b, _ := lane.Parse(raw)
	g.receive(&delivery{from: from, route: lane.Direct, forwarded: true, checked: lane.Checked{Batch: b}}, len(raw))
}

// plausible reports whether an honest peer could have sent d without verifying it.
func (g *Gossip) plausible(d *delivery) bool {
	switch b := d.checked.Batch; {
	case b == nil || int(b.Origin) >= len(g.peers):
		return false
	case d.forwarded:
		return g.tree.local[d.from] && !g.tree.local[b.Origin]
	default:
		return d.route != lane.Direct || b.Origin == d.from
	}
}

// blame follows a forgery. If it was forwarded, either the relay or the origin
// lied and only those two know which, so only that path is closed. An honest
// relay finds the same forgery, and punishes the origin.
func (g *Gossip) blame(d *delivery, now unit.Time) {
	if !d.forwarded {
		g.punish(d.from)
		return
	}
	g.stats.Forged++
	g.peers[d.from].closedUntil[d.checked.Origin] = now + penalty
}

// ignores reports whether d's sender, or the path that it took, is serving a penalty.
func (g *Gossip) ignores(d *delivery) bool {
	p, now := &g.peers[d.from], g.now()
	return now < p.ignoredUntil || (d.forwarded && now < p.closedUntil[d.checked.Origin])
}

// relaying is what is known of a peer's part in the tree.
type relaying struct {
	forwarded        block.Tip     // the last of its batches that we forwarded
	forwardAllowance *rate.Limiter // of bytes forwarded for it
	closedUntil      []unit.Time   // by origin: it forwarded a forgery in that name
}

func newRelaying(validators int) relaying {
	return relaying{forwardAllowance: rate.NewLimiter(maxForwardRate, maxForwardRate), closedUntil: make([]unit.Time, validators)}
}

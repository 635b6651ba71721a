package gossip

// This file spreads a busy lane through relays.
//
// An origin pushes a batch straight to every peer for as long as that takes little of its upload.
// Beyond that it entrusts the batch to one relay in each group of neighbouring validators, who forwards
// it to the rest. A relay is trusted with nothing but speed. What it does not deliver is pulled from
// any peer, like any other lost batch, and the validator that had to pull it complains to the origin.
// The origin then serves that validator through another relay; see routes.go.
//
// A cancel cannot wait for that, since a proposer may hide it until some time after it has reached the witnesses.
// So no relay is trusted with a cancel on which witnesses insist, nor with the batches that link it to its lane.

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// DefaultDirectRate is the upload, in bytes a second, that an origin spends on pushing straight to every peer.
	// At 500,000 messages a second, that covers a lane with twice the even share.
	DefaultDirectRate = 48 << 20
	// directBurst is how long a time's worth of that may be spent at once. Votes queue behind such a burst.
	directBurst = 100 * time.Millisecond

	// maxForwardRate bounds what a relay uploads for all origins together, in bytes a second.
	// It is about half of a gigabit link, and covers the busiest lane that the peak can have.
	maxForwardRate  = 64 << 20
	maxForwardBurst = maxForwardRate / 2

	// maxForwardQueue is the backlog on a link beyond which nothing is forwarded on it. It is less than that at which
	// pulls go unanswered. Otherwise liars could keep a committed batch's only honest holder from serving it.
	maxForwardQueue = maxAnswerBytes * 3 / 4

	// maxRelayChecks is how many of one lane's entrusted and forwarded batches have their origin's signature
	// checked each second. They are checked one by one, ahead of the queue that shares out verification.
	// The busiest lane that a relay can carry has under 100 batches a second.
	maxRelayChecks = 200

	// A validator complains to one origin at most once in complaintInterval, and only of
	// a batch that is younger than complaintAge. Older ones are missed because it was away.
	complaintInterval = 200 * unit.Millisecond
	complaintAge      = 3 * unit.Second
)

// A departure is a batch of this validator's lane, and the way by which it is to reach every peer.
type departure struct {
	batch    *lane.Batch
	isDirect bool
	// hinted are its envelopes, if their hints go with it.
	hinted []*envelope.Envelope
}

// dispatch says what to send, now that b has been sealed. It needs the lock.
//
// The upload for cancels is not rationed here, since the quota bounds it: until a block commits, the
// copies for all peers together come to less than one block's work.
func (p *Publisher) dispatch(b lane.Checked) (departures []departure) {
	p.relayed = slices.DeleteFunc(p.relayed, func(earlier *lane.Batch) bool { return !p.writer.Uncommitted(earlier) })
	peers := p.seats().Sitting() - 1
	affordable := p.directUpload.AllowN(time.Now(), len(b.Raw)*peers)
	isUrgent := p.writer.WithinQuota() && hasCancel(b)
	switch {
	case isUrgent:
		for _, earlier := range p.relayed {
			departures = append(departures, departure{batch: earlier, isDirect: true})
		}
		p.relayed = nil
	case !affordable:
		p.relayed = append(p.relayed, b.Batch)
	}
	d := departure{batch: b.Batch, isDirect: isUrgent || affordable}
	if peersReadHints := p.charters.Load().floorsBind(); peersReadHints && peers > 0 && b.Contents != nil {
		if !d.isDirect || p.affordsHints(len(b.Contents.Envelopes)*peers) {
			d.hinted = b.Contents.Envelopes
		}
	}
	return append(departures, d)
}

// affordsHints pays for so many if the upload has room to spare, so that they send no batch by way of relays.
func (p *Publisher) affordsHints(count int) bool {
	now, upload := time.Now(), count*lane.HintBytes
	isSpare := int(p.directUpload.TokensAt(now))-upload >= p.directUpload.Burst()/2
	return isSpare && p.directUpload.AllowN(now, upload)
}

func hasCancel(b lane.Checked) bool {
	return b.Contents != nil && slices.ContainsFunc(b.Contents.Envelopes, (*envelope.Envelope).EndsOrders)
}

// A relayer sends this validator's batches on their way, and forwards those that others entrust to it.
type relayer struct {
	*holdings
	intake *intake

	router        *router
	forwardUpload *rate.Limiter // in bytes
}

// push sends a batch on its way to every peer.
func (g *relayer) push(d departure) {
	b := d.batch
	msg := b.WithHints(lane.HintsOf(d.hinted))
	if d.isDirect {
		g.cfg.Orders.Broadcast(mesh.KindPush, msg)
		return
	}
	g.mu.Lock()
	committed, _ := g.store.Branch(g.cfg.Self)
	own := g.store.RunAfter(g.cfg.Self, committed)
	routes := g.router.route(b.Tip(), func(peer int) bool { return g.canRelay(peer, own) }, g.now())
	g.stats.Entrusted++
	g.mu.Unlock()
	for _, r := range routes {
		if len(r.recipients) == 0 {
			g.cfg.Orders.Send(int(r.relay), mesh.KindPush, msg)
		} else {
			g.cfg.Orders.Send(int(r.relay), mesh.KindEntrust, (&entrusted{r.recipients, msg}).Append(nil))
		}
	}
}

// canRelay reports whether a peer is connected, and gets this lane in time. A laggard would pass its lag on to all
// that it served, and their complaints would replace only one laggard at a time. It needs the lock.
func (g *relayer) canRelay(peer int, own lane.Run) bool {
	_, lackedSince := own.HeldBy(g.peers[peer].head(g.cfg.Self))
	return lackedSince >= g.now()-lagAfter && g.cfg.Orders.Connected(peer)
}

// onEntrusted forwards a batch, and then takes it like any other push.
func (g *relayer) onEntrusted(origin unit.Validator, m *entrusted) {
	b, err := lane.Receive(m.batch)
	if err != nil || b.Origin != origin {
		g.intake.takeIn(origin, lane.Direct, lane.Checked{}, len(m.batch))
		return
	}
	allowed := g.chargeCheck(origin) && g.chargeForwarding(b.Batch, len(m.recipients)*len(m.batch))
	if allowed && b.SignedByOrigin(g.seating.Load()) {
		for _, to := range m.recipients {
			if g.cfg.Orders.Queued(int(to)) < maxForwardQueue {
				g.cfg.Orders.Send(int(to), mesh.KindForward, m.batch)
			}
		}
	}
	g.intake.takeIn(origin, lane.Direct, b, len(m.batch))
}

// chargeForwarding charges a batch to its origin's and this relay's allowances, and reports whether they
// cover it. An origin's is what its lane could commit, so a liar cannot spend much of a relay's upload.
func (g *relayer) chargeForwarding(b *lane.Batch, upload int) bool {
	now := time.Now()
	g.mu.Lock()
	withinShare := g.peers[b.Origin].entrustable.AllowN(now, int(b.Work()))
	g.mu.Unlock()
	if !withinShare {
		return false
	}
	return g.forwardUpload.AllowN(now, upload)
}

// onForwarded takes a batch from a relay as if its origin had pushed it.
//
// The origin's signature is checked first, here and at the relay. So a forgery is always
// the fault of the peer that sent it, and a relay cannot fill another validator's queue.
//
// A true batch is charged to its origin and not to the relay. An honest relay
// forwards for liars too, and their batches must not use up the room for others'.
func (g *relayer) onForwarded(relay unit.Validator, raw []byte) {
	b, err := lane.Receive(raw)
	if err != nil || int(b.Origin) >= len(g.seats()) {
		g.intake.takeIn(relay, lane.Direct, lane.Checked{}, len(raw))
		return
	}
	if !g.deservesCheck(relay, b.Batch) {
		return
	}
	if !b.SignedByOrigin(g.seating.Load()) {
		g.intake.takeIn(relay, lane.Direct, lane.Checked{}, len(raw))
		return
	}
	g.mu.Lock()
	g.peers[b.Origin].relayChecks.Reserve()
	g.mu.Unlock()
	g.intake.takeIn(b.Origin, lane.Direct, b, len(raw))
}

// deservesCheck reports whether to check the signature of a forwarded batch. It is false
// for one that would not be kept, so that no relay can spend an origin's allowance with copies.
func (g *relayer) deservesCheck(relay unit.Validator, b *lane.Batch) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if b.Origin == g.cfg.Self || g.now() < g.peers[relay].ignoredUntil {
		return false
	}
	if g.intake.inbox.holds(b.Origin, b.Hash) || !g.store.Admits(b) {
		return false
	}
	return g.peers[b.Origin].relayChecks.Tokens() >= 1
}

// chargeCheck charges a peer for the check of one signature, and reports whether it is due one.
func (g *relayer) chargeCheck(peer unit.Validator) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := &g.peers[peer]
	if g.now() < p.ignoredUntil {
		return false
	}
	return p.relayChecks.Allow()
}

// complain tells an origin that its batch had to be pulled. The origin knows whether a relay is to blame.
func (g *holdings) complain(b *lane.Batch, now unit.Time) {
	origin := &g.peers[b.Origin]
	if now < origin.complainedUntil || unit.TimeOf(time.Now())-b.Stamp > complaintAge {
		return
	}
	origin.complainedUntil = now + complaintInterval
	g.cfg.Control.Send(int(b.Origin), mesh.KindMissed, (&place{b.Incarnation, b.Number}).Append(nil))
}

func (g *relayer) onMissed(from unit.Validator, missed *place) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.router.complaint(from, *missed, g.now())
}

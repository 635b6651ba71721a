package gossip

// This file paces claims. A round ends with a frame to each peer, on a tick of sendLoop. A moment before that the
// floors are raised and saved, so that the frames can tell of them too.

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Only a cancel waits for claims. So they are made promptly for hurryFor after a batch with one, and otherwise once
	// in each claimBeat. Every wholeBeats-th beat repeats all the claims.
	hurryFor   = unit.Second
	claimBeat  = 250 * time.Millisecond
	wholeBeats = 4
	// syncSlack is left between the expected end of a sync and the tick.
	syncSlack = time.Millisecond
	// Frames that have no batch to go with are held to loneFrames a second.
	loneFrames = 750
	// leastClaimInterval bounds the syncs for floors at 50 a second.
	leastClaimInterval = 20 * time.Millisecond
)

// claimInterval is the time between rounds in a hurry. It is that of seals, so that a frame costs no packet of its own.
// While this validator has nothing to seal, it is lone.
//
// Within one region the waits for ticks are most of a receipt's time, so there a round also comes between two seals.
func claimInterval(validators genesis.Validators) (usual, lone time.Duration) {
	interval := defaultSealInterval(validators.Sitting())
	region := validators[max(slices.IndexFunc(validators, func(v genesis.Validator) bool { return v.Power > 0 }), 0)].Region
	isSpread := slices.ContainsFunc(validators, func(v genesis.Validator) bool { return v.Power > 0 && v.Region != region })
	switch {
	case isSpread:
		return interval, time.Duration(validators.Sitting()) * time.Second / loneFrames
	case interval/2 < leastClaimInterval:
		return interval, 0
	}
	return interval / 2, 0
}

// A claimRound belongs to sendLoop. It is under way while framesDue is set.
type claimRound struct {
	reviewDue, framesDue *alarm

	ended         time.Time // the tick of the last round
	beats         int
	isBeat        bool // what failed to be saved is tried again
	repeatsClaims bool
}

func (r *claimRound) beat() {
	r.beats++
	r.isBeat, r.repeatsClaims = true, r.repeatsClaims || r.beats%wholeBeats == 0
}

func (g *claimer) beginRound(r *claimRound, willSeal bool) {
	if !r.framesDue.isSet() && g.charters.Load().haveFloors() {
		g.scheduleRound(r, willSeal)
	}
}

func (g *claimer) scheduleRound(r *claimRound, willSeal bool) {
	interval, lone := claimInterval(g.seats())
	tick := g.nextTick(interval)
	for !willSeal && tick.Sub(r.ended) < lone && time.Until(tick) < lone {
		tick = tick.Add(interval)
	}
	if r.framesDue.isSet() && !tick.Before(r.framesDue.at) {
		return
	}
	r.framesDue.set(tick)
	r.reviewDue.set(tick.Add(-min(time.Duration(g.syncTakes.Load())+syncSlack, interval/2)))
}

// reviewRound raises the floors, and has them saved.
func (g *claimer) reviewRound(r *claimRound) {
	if !r.reviewDue.takeIfDue() {
		return
	}
	var liars []unit.Validator
	if g.cfg.Liars != nil {
		liars = g.cfg.Liars()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.Distrust(liars)
	if g.tally.Review(g.Now()) || r.isBeat {
		g.floorsRose.raise()
	}
	r.isBeat = false
	g.giveReceipts()
}

// An addressed is a message for one peer.
type addressed struct {
	to  unit.Validator
	msg []byte
}

func (g *claimer) endRound(r *claimRound) (frames []addressed) {
	g.reviewRound(r) // in case both alarms rang at once
	var salt floor.Salt
	for i := range salt {
		salt[i] = byte(rand.Uint32()) // The runtime's ChaCha8, which nobody can foresee, and which the simulator can seed.
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.tally.Claim() {
		g.wakeClaims() // Its own claim may be the last that a floor needs.
	}
	size := 0
	for peer, f := range g.tally.Frames(r.repeatsClaims, salt, g.Now()) {
		msg := f.Append(make([]byte, 0, size))
		frames, size = append(frames, addressed{peer, msg}), max(size, len(msg))
	}
	r.repeatsClaims = false
	return frames
}

func (g *claimer) sendFrames(frames []addressed) {
	for _, f := range frames {
		g.cfg.Orders.Send(int(f.to), mesh.KindClaims, f.msg)
	}
}

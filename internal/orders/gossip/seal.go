package gossip

// This file sends what the Publisher has taken to the peers, and to this validator's own store.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
)

// sendLoop seals batches and tells of claims. Both go on the ticks of one grid, so that they share a packet to each
// peer: packets, and not bytes, are most of what gossip costs. A tick with nothing to send wakes nobody.
func (g *Gossip) sendLoop(ctx context.Context) {
	sealDue, claims := newAlarm(), claimRound{reviewDue: newAlarm(), framesDue: newAlarm()}
	beat := time.NewTicker(claimBeat)
	defer beat.Stop()
	var sealWake signal
	maySeal := time.After(restartDelay(&g.cfg) - time.Since(g.started))
	for {
		claimWake := g.claimWake
		if claims.framesDue.isSet() {
			claimWake = nil
		}
		select {
		case <-maySeal:
			sealWake = g.sealWake
		case <-sealWake:
			g.seal(false)
			if !sealDue.isSet() {
				sealDue.set(g.nextTick(g.cfg.SealInterval))
			}
			if claims.framesDue.isSet() {
				g.scheduleRound(&claims, true)
			}
		case <-claimWake:
			g.beginRound(&claims, sealDue.isSet())
		case <-beat.C:
			claims.beat()
			g.beginRound(&claims, sealDue.isSet())
		case <-claims.reviewDue.C:
			claims.reviewDue.hasRung = true
			g.reviewRound(&claims)
		case <-sealDue.C:
			sealDue.hasRung = true
			g.depart(sealDue, &claims)
		case <-claims.framesDue.C:
			claims.framesDue.hasRung = true
			g.depart(sealDue, &claims)
		case <-ctx.Done():
			return
		}
	}
}

// depart sends all that is due.
func (g *Gossip) depart(sealDue *alarm, claims *claimRound) {
	var frames []addressed
	if tick := claims.framesDue.at; claims.framesDue.takeIfDue() {
		claims.ended = tick
		frames = g.endRound(claims)
	}
	if sealDue.takeIfDue() {
		g.seal(true, frames...)
	} else {
		g.sendFrames(frames)
	}
}

// nextTick is the first after now on a grid of that interval.
func (g *holdings) nextTick(interval time.Duration) time.Time {
	now := time.Now()
	return now.Add(interval - max(now.Sub(g.started), 0)%interval)
}

// An alarm is a timer that knows when it is due.
type alarm struct {
	*time.Timer
	at      time.Time // zero unless it is set
	hasRung bool      // so it is due, whatever the clock now says
}

func newAlarm() *alarm {
	a := &alarm{Timer: time.NewTimer(time.Hour)}
	a.Stop()
	return a
}

func (a *alarm) isSet() bool { return !a.at.IsZero() }

func (a *alarm) set(at time.Time) {
	a.at, a.hasRung = at, false
	a.Reset(time.Until(at))
}

// takeIfDue clears the alarm if its time has come, whether or not it has rung.
func (a *alarm) takeIfDue() bool {
	if !a.isSet() || !a.hasRung && time.Until(a.at) > 0 {
		return false
	}
	a.at = time.Time{}
	a.Stop()
	return true
}

// seal sends every full batch that is waiting, and with flush the remainder too. The frames go right behind them.
//
// They need no check, but still take their turn in the inbox, so that this lane
// trails here as it does at peers. Otherwise, once verification is behind, each
// validator would name batches that no witness has reached, and would find every
// cut but its own not level.
func (g *Gossip) seal(flush bool, frames ...addressed) {
	batches, departures := g.sealWaiting(flush)
	for _, d := range departures {
		g.push(d)
	}
	g.sendFrames(frames)
	for _, b := range batches {
		g.mu.Lock()
		g.stats.Sealed++
		// None may be lost, so a full queue passes on its oldest. The newest would be a
		// stray in the store until the others came, and strays are dropped.
		for !g.deliver(&delivery{from: g.cfg.Self, route: lane.Own, checked: b}) {
			g.accept(g.inbox.next(&g.inbox.queues[g.cfg.Self]), g.now())
			g.wakeReaders()
		}
		g.mu.Unlock()
	}
}

// Package homing decides which validator a client moves to when it leaves one, and when it goes back to a nearer one.
// Distance to its validator is paid twice in every fill.
//
// A client cannot tell in time whether a failure is its validator's or the whole chain's, so it leaves, and judges afterwards:
//
//   - It may go back five times its patience after it left, once it has had no trouble for half as long, if the validator is ready.
//   - Each failure that was the validator's alone triples that wait, up to LeftFor. Each LeftFor without one divides it by three.
//   - A failure was not the validator's alone if the chain was slow at the time, or if the next validator failed too.
//
// The Go client and the lab's clients use this package, and client/typescript/src/homing.ts is its twin.
// It reads no clock and does no I/O. See journal/decisions/clients/coming-home.md.
package homing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LeftFor is how long a client that must move prefers any other validator to one that it has left. It is also the longest wait for a return.
const LeftFor = 10 * time.Minute

const (
	firstWait = 5 // times the patience
	growth    = 3
	// mostBehind is how many blocks a validator's book may trail the client, if the client is to go back to it.
	mostBehind = 3
)

// A Fault is the kind of reason for which a client left a validator.
type Fault int

const (
	// Failed is any that an honest validator gives in trouble: it was out of reach, silent, behind, busy or slow.
	Failed Fault = iota
	// Mishandled an envelope: it received one that no block took, or refused one that another took.
	// Its status cannot show when that is over, so the wait begins one step higher.
	Mishandled
	// Lied with a false proof, which nothing excuses.
	Lied
)

// A Route is what one client remembers of its moves. Validators are known by their places in its list, which has the nearest first.
// It belongs to one goroutine at a time.
type Route struct {
	// Patience is how long the client waits for a validator. It must be set before any call.
	Patience time.Duration

	known     []standing
	troubled  time.Time // when last
	nextLook  time.Time
	slowUntil time.Time // the end of the last slow block
}

// A standing is what a client holds against one validator.
type standing struct {
	place        int
	left, looked time.Time
	// wait is how long after left the client stays away, and waitIfExcused how long if that failure was not the validator's alone.
	wait, waitIfExcused time.Duration
}

func (r *Route) find(place int) standing {
	for _, s := range r.known {
		if s.place == place {
			return s
		}
	}
	return standing{place: place}
}

func (r *Route) keep(s standing) {
	r.known = append(slices.DeleteFunc(r.known, func(old standing) bool { return old.place == s.place }), s)
}

// Left is when the client last left a validator, or the zero time.
func (r *Route) Left(place int) time.Time { return r.find(place).left }

// Successor is the validator to move to: the first other one that has not been left lately, or else the one that was left
// longest ago. So moves in quick succession go round them all, and those that come now and then do not drift down the list.
func (r *Route) Successor(current, validators int, now time.Time) int {
	oldest, oldestLeft := current, now
	for place := range validators {
		switch left := r.Left(place); {
		case place == current:
		case now.Sub(left) >= LeftFor:
			return place
		case oldest == current || left.Before(oldestLeft):
			oldest, oldestLeft = place, left
		}
	}
	return oldest
}

// Leave notes that the client has left a validator.
func (r *Route) Leave(place int, fault Fault, now time.Time) {
	r.Trouble(place, now)
	s := r.find(place)
	for calm := now.Sub(s.left); calm >= LeftFor && s.wait > 0; calm -= LeftFor {
		s.wait /= growth
	}
	least := r.firstWait()
	if fault == Mishandled {
		least *= growth
	}
	s.left, s.waitIfExcused, s.wait = now, s.wait, min(max(growth*s.wait, least), LeftFor)
	if fault == Lied {
		s.wait, s.waitIfExcused = LeftFor, LeftFor
	}
	if now.Sub(r.slowUntil) <= r.aboutThen() {
		s.wait = s.waitIfExcused
	}
	r.keep(s)
}

// Trouble notes that the client's validator has failed it, whether or not the client leaves.
func (r *Route) Trouble(place int, now time.Time) {
	r.putOff(now)
	r.excuse(func(s standing) bool { return s.place != place && now.Sub(s.left) <= r.aboutThen() })
}

// Cuts takes the times of two proved cuts in a row. Either may be 0, for none.
func (r *Route) Cuts(earlier, later unit.Time, now time.Time) {
	if earlier == 0 || (later-earlier).Duration() <= r.Patience/2 {
		return
	}
	r.slowUntil = later.Clock()
	r.putOff(now)
	r.excuse(func(s standing) bool {
		return earlier.Clock().Sub(s.left) <= r.aboutThen() && s.left.Sub(r.slowUntil) <= r.aboutThen()
	})
}

func (r *Route) excuse(isExcused func(standing) bool) {
	for i, s := range r.known {
		if isExcused(s) {
			r.known[i].wait = s.waitIfExcused
		}
	}
}

// putOff has the next look wait for a calm. Its length is drawn, so that a crowd does not move at once.
func (r *Route) putOff(now time.Time) {
	calm := r.firstWait() / 2
	r.troubled, r.nextLook = now, now.Add(calm+rand.N(calm+1))
}

// Look names a nearer validator to ask for its status now, if there is one. Call it about twice in each Patience, or more often.
// The client then goes back to it if it IsReady, and the Route IsCalm.
//
// It is the nearest whose wait is over. If that was asked lately it is the one that was asked longest ago, so that
// validators which stay down hide neither each other nor those behind them.
func (r *Route) Look(current int, now time.Time) (place int, ok bool) {
	if current == 0 || now.Before(r.nextLook) {
		return 0, false
	}
	r.nextLook = now.Add(r.Patience / 2)
	var chosen standing
	isNearest := true
	for place := range current {
		s := r.find(place)
		if now.Sub(s.left) < max(s.wait, r.firstWait()) {
			continue
		}
		if now.Sub(s.looked) >= r.firstWait() && (!ok || s.looked.Before(chosen.looked)) {
			if chosen, ok = s, true; isNearest {
				break
			}
		}
		isNearest = false
	}
	if ok {
		chosen.looked = now
		r.keep(chosen)
	}
	return chosen.place, ok
}

// IsCalm reports whether the client has had no trouble since a Look at that time.
func (r *Route) IsCalm(looked time.Time) bool { return r.troubled.Before(looked) }

// IsReady reports whether a validator could serve a client that had proved a height before it asked.
// That is the validator's own word. A liar could as well pass on another's proofs, so only the waits hold it off.
func IsReady(status *halyardv1.GetStatusResponse, proved unit.Height) bool {
	return !status.GetCatchingUp() && status.GetHasBook() && unit.Height(status.GetBookHeight())+mostBehind >= proved
}

func (r *Route) firstWait() time.Duration { return min(firstWait*r.Patience, LeftFor) }

// aboutThen is how far apart two failures may be, and have one cause. A client takes up to one and a half times its patience to notice one.
func (r *Route) aboutThen() time.Duration { return 2 * r.Patience }

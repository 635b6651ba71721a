package booksync

// This file chooses among the proven checkpoints that fewer than f+1 offer.

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A liar can offer a proven checkpoint that every honest donor has discarded. Nobody asks for a book
// during a download, so one failure after another would keep every holder from seeing the need for a copy. So after a
// failure, all whose offers have failed are ignored for loneRest, which is time for a holder to abstain and begin one.
const loneRest = time.Minute

// loneOffers is the checkpoints that peers hold and that are proven. One such peer is donor enough.
type loneOffers struct {
	cfg Config

	mu     sync.Mutex
	offers map[unit.Validator]loneOffer // those that came with signatures; see signed.go

	// These belong to the seeker's goroutine.
	chosen     unit.Validator          // whose offer newest last took
	tried      map[unit.Validator]bool // an offer of theirs could not be fetched
	restsUntil time.Time
	lastPutOff time.Time
}

type loneOffer struct {
	all []certified // not yet verified, so that a peer cannot keep a validator that has a book busy
	at  time.Time
}

func newLoneOffers(cfg Config) *loneOffers {
	return &loneOffers{cfg: cfg, offers: map[unit.Validator]loneOffer{}, tried: map[unit.Validator]bool{}}
}

// newest takes the recent offers, and returns the newest usable checkpoint among them. Its donors are all who made
// one, signed it or offer it in the usual way, so that a liar who passes on true signatures does not have the download to itself.
func (o *loneOffers) newest(usual transfer.Survey, usable func(unit.Height) bool) (certified, []unit.Validator) {
	o.mu.Lock()
	offers := o.offers
	o.offers = map[unit.Validator]loneOffer{}
	o.mu.Unlock()

	maps.DeleteFunc(offers, func(_ unit.Validator, offer loneOffer) bool { return time.Since(offer.at) >= transfer.OfferLife })
	for v, offer := range usual.Offers {
		for _, c := range offer.Checkpoints {
			if o.cfg.isRecorded(c) {
				offers[v] = loneOffer{all: append(offers[v].all, certified{Checkpoint: c})}
			}
		}
	}
	var best certified
	for v, offer := range offers {
		for _, c := range offer.all {
			switch {
			case c.Height <= best.Height || !usable(c.Height) || !o.cfg.isProven(&c):
			case o.tried[v] && time.Now().Before(o.restsUntil):
				o.lastPutOff = time.Now()
			default:
				best, o.chosen = c, v
			}
		}
	}
	if best.Height == 0 {
		return certified{}, nil
	}
	var donors []unit.Validator
	for v := range unit.Validator(len(o.cfg.Sitting())) {
		_, passedOn := offers[v]
		signed := slices.ContainsFunc(best.Signers, func(e block.Endorsement) bool { return e.Validator == v })
		holds := usual.Offers[v] != nil && slices.Contains(usual.Offers[v].Checkpoints, best.Checkpoint)
		if passedOn || signed || holds {
			donors = append(donors, v)
		}
	}
	return best, donors
}

// failed notes that the checkpoint which newest last gave could not be fetched.
func (o *loneOffers) failed() {
	o.tried[o.chosen] = true
	o.restsUntil = time.Now().Add(loneRest)
}

// hasPutOff reports whether a usable offer has lately been ignored. It may be an honest one, so no reset is due.
func (o *loneOffers) hasPutOff() bool { return time.Since(o.lastPutOff) < transfer.OfferLife }

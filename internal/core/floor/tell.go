package floor

// This file says what each peer is told. Claims are nearly all that validators send each other at a light load, so a
// peer gets only what it needs: each batch's claim once and in brief, and a risen floor only if the lane is its own.

import (
	"iter"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// hashesFor is how long a peer is asked for hashes after they were last needed. So a liar that forks or litters its
// lane can make the first pull of a batch miss only so often.
const hashesFor = 30 * Grace

// hashTerms say who gets whole hashes, between this validator and one peer.
type hashTerms struct {
	wantedUntil Instant // by this validator
	wasAsked    bool    // by the last frame to the peer
	wants       bool    // says the peer's last frame
	isOwedAll   bool    // since it began to
}

// AskForHashes has a peer name its batches in full for a while. It reports whether the peer has yet to be told.
func (t *Tally) AskForHashes(peer unit.Validator, now Instant) (isNews bool) {
	terms := &t.voices[peer].hashes
	terms.wantedUntil = now + hashesFor
	return !terms.wasAsked
}

// ownClaim has a zero tip if nothing is claimed in the lane.
func (t *Tally) ownClaim(origin unit.Validator) Claim {
	c := &t.chains[origin]
	return Claim{Origin: origin, Tip: c.tipAt(len(c.links)), Floor: c.tipAt(c.saved).Number}
}

// Frames yields one for each peer that has something to be told, which is good until the next. They have what no frame
// has had, or else all. The caller must take them all.
func (t *Tally) Frames(isWhole bool, salt Salt, now Instant) iter.Seq2[unit.Validator, *Frame] {
	return func(yield func(unit.Validator, *Frame) bool) {
		var all []Claim
		shared := Frame{Charter: t.terms.Newest, Salt: salt}
		var fresh []Claim
		floorRose := make([]*Claim, t.lanes())
		for origin := range t.lanes() {
			claim, told := t.ownClaim(origin), &t.toldClaims[origin]
			if c := &t.chains[origin]; c.isNewRun {
				c.isNewRun, c.newUntil = false, now+Grace
			}
			switch {
			case claim.Tip == (block.Tip{}):
				continue
			case isWhole || claim.Tip != told.Tip:
				fresh = append(fresh, claim)
				t.addTo(&shared, claim, now)
			case claim.Floor != told.Floor:
				floorRose[origin] = new(claim)
			}
			all, *told = append(all, claim), claim
		}
		if len(fresh) > 0 { // Only those can raise a floor, so the names go with them.
			shared.Names = t.takeNames(isWhole)
		}

		var f Frame
		for peer := range t.lanes() {
			terms := &t.voices[peer].hashes
			f = shared
			f.WantsHashes = now < terms.wantedUntil
			if terms.wants {
				f.Claims, f.Briefs = fresh, nil
			}
			switch own := floorRose[peer]; {
			case terms.isOwedAll:
				f.Claims, f.Briefs = all, nil
			case own != nil:
				t.addTo(&f, *own, now) // Each peer's overwrites the last one's, beyond the end of what they share.
			}
			hasNews := len(f.Claims)+len(f.Briefs) > 0 || f.WantsHashes != terms.wasAsked || f.WantsHashes && isWhole
			terms.wasAsked, terms.isOwedAll = f.WantsHashes, false
			if hasNews && peer != t.self && !yield(peer, &f) {
				return
			}
		}
	}
}

// addTo gives the whole tip of a run that has just been entered, since the peer's ledger may not have got so far.
func (t *Tally) addTo(f *Frame, claim Claim, now Instant) {
	if now < t.chains[claim.Origin].newUntil {
		f.Claims = append(f.Claims, claim)
	} else {
		f.Briefs = append(f.Briefs, claim.brief(f.Salt))
	}
}

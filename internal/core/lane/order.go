package lane

// This file orders the envelopes of one block.
//
// Nobody can check a stamp more closely than clocks and the network allow, which is longer than a block lasts. If
// the stamps decided, a liar would always be first. So lots are drawn for the order of the lanes, and the stamps only
// divide a backlog into slots.
//
// The stamps also keep each account's own envelopes in order, whichever lanes carried them. An account that is in several
// lanes therefore leaves them all, and draws one lot of its own. If its envelopes came forward to the first of those
// lanes, a liar could keep a place in each for an order that it backdates. If they went back to the last, a liar could
// push any account behind itself by replaying one of that account's envelopes.

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// slotLength is the span of stamps within which the lots decide. An ordinary block is one slot.
const slotLength = 500 * unit.Millisecond

// A draw orders the batches of one block.
type draw struct {
	// start is when the first slot begins. Every earlier stamp is in that slot too.
	start unit.Time
	seed  unit.Hash
}

// newDraw takes a block's batches by origin and then by number.
//
// The lots depend on every lane's last batch, so an origin cannot know its own when it seals one. The start is no
// earlier than some honest lane's first stamp, so liars cannot have a slot to themselves.
func newDraw(batches []Checked, sitting int) draw {
	var d draw
	var firstStamps []unit.Time
	var tips []byte
	for i, c := range batches {
		if i == 0 || batches[i-1].Origin != c.Origin {
			firstStamps = append(firstStamps, c.Stamp)
		}
		if i == len(batches)-1 || batches[i+1].Origin != c.Origin {
			tips = append(tips, c.Hash[:]...)
		}
	}
	if len(firstStamps) > 0 {
		slices.Sort(firstStamps)
		d.start = firstStamps[min(mostLiars(sitting), len(firstStamps)-1)]
	}
	d.seed = unit.Sum(tips)
	return d
}

func mostLiars(sitting int) int { return (sitting - 1) / 3 }

// slot is safe on any stamps: the difference of two cannot overflow as an unsigned number.
func (d draw) slot(stamp unit.Time) uint64 {
	return (uint64(max(stamp, d.start)) - uint64(d.start)) / uint64(slotLength)
}

// An entrant is what one lot is drawn for: a lane, or an account that is in several.
type entrant struct {
	lot       unit.Hash
	envelopes []*envelope.Envelope
	origins   []unit.Validator
}

// enter draws the lot for a lane's number or an account's address.
func (d draw) enter(name []byte) *entrant {
	return &entrant{lot: unit.Sum(append(d.seed[:], name...))}
}

// fill adds to a span the envelopes of a block's batches, which it takes in the order of their stamps.
func (d draw) fill(span *Span, batches []Checked) {
	for len(batches) > 0 {
		slot := d.slot(batches[0].Stamp)
		end := 1
		for end < len(batches) && d.slot(batches[end].Stamp) == slot {
			end++
		}
		for _, e := range d.entrants(batches[:end]) {
			span.Envelopes = append(span.Envelopes, e.envelopes...)
			span.Origins = append(span.Origins, e.origins...)
		}
		batches = batches[end:]
	}
}

// entrants divides one slot's envelopes, and returns the parts in the order of their lots.
func (d draw) entrants(batches []Checked) (all []*entrant) {
	accounts := map[unit.Address]*entrant{}
	for _, account := range inSeveralLanes(batches) {
		if accounts[account] == nil {
			accounts[account] = d.enter(account[:])
			all = append(all, accounts[account])
		}
	}
	lanes := map[unit.Validator]*entrant{}
	for _, c := range batches {
		if lanes[c.Origin] == nil {
			lanes[c.Origin] = d.enter(wire.AppendUint(nil, c.Origin))
			all = append(all, lanes[c.Origin])
		}
		own := lanes[c.Origin]
		own.envelopes = slices.Grow(own.envelopes, len(c.Contents.Envelopes))
		own.origins = slices.Grow(own.origins, len(c.Contents.Envelopes))
		for _, e := range c.Contents.Envelopes {
			to := cmp.Or(accounts[e.Account], own)
			to.envelopes = append(to.envelopes, e)
			to.origins = append(to.origins, c.Origin)
		}
	}
	slices.SortFunc(all, func(a, b *entrant) int { return bytes.Compare(a.lot[:], b.lot[:]) })
	return all
}

// inSeveralLanes lists the accounts whose envelopes are in the batches of more than one origin. It may repeat them.
func inSeveralLanes(batches []Checked) (accounts []unit.Address) {
	count := 0
	for _, c := range batches {
		count += len(c.Contents.Envelopes)
	}
	firstLane := make(map[unit.Address]unit.Validator, count/3) // Busy accounts send most of them.
	for _, c := range batches {
		for _, e := range c.Contents.Envelopes {
			prefetch.Of(e)
		}
		for _, e := range c.Contents.Envelopes {
			origin, seen := firstLane[e.Account]
			if !seen {
				firstLane[e.Account] = c.Origin
			} else if origin != c.Origin {
				accounts = append(accounts, e.Account)
			}
		}
	}
	return accounts
}

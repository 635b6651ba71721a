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
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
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

// Weights say how much each lane's first stamp counts towards the start of a block's first slot.
type Weights struct {
	powers []int64 // by lane, or nil if each counts for 1
	enough int64   // more than liars can have
}

// WeightsUnder are those of a charter. Before protocol 5 they count seats, of which small liars may have over a third.
func WeightsUnder(charters charter.History, n charter.Number) Weights {
	validators := charters.Terms(n).Validators
	isEven := validators.Power() == validators.Largest()*int64(validators.Sitting()) && validators.Sitting() == len(validators)
	if isEven || charters.Protocol(n) < genesis.Protocol5 {
		return evenWeights(validators.Sitting())
	}
	w := Weights{powers: make([]int64, len(validators)), enough: validators.OneHonest()}
	for v := range validators {
		w.powers[v] = validators[v].Power
	}
	return w
}

func evenWeights(sitting int) Weights { return Weights{enough: int64((sitting-1)/3 + 1)} }

func (w Weights) equal(other Weights) bool {
	return w.enough == other.enough && slices.Equal(w.powers, other.powers)
}

func (w Weights) of(origin unit.Validator) int64 {
	switch {
	case w.powers == nil:
		return 1
	case int(origin) < len(w.powers):
		return w.powers[origin]
	}
	return 0
}

// newDraw takes a block's batches by origin and then by number.
//
// The lots depend on every lane's last batch, so an origin cannot know its own when it seals one. The start is no
// earlier than some honest lane's first stamp, so liars cannot have a slot to themselves.
func newDraw(batches []Checked, weights Weights) draw {
	var d draw
	var firsts []*Batch
	var tips []byte
	for i, c := range batches {
		if i == 0 || batches[i-1].Origin != c.Origin {
			firsts = append(firsts, c.Batch)
		}
		if i == len(batches)-1 || batches[i+1].Origin != c.Origin {
			tips = append(tips, c.Hash[:]...)
		}
	}
	slices.SortFunc(firsts, func(a, b *Batch) int { return cmp.Compare(a.Stamp, b.Stamp) })
	var reached int64
	for _, first := range firsts {
		d.start = first.Stamp
		if reached += weights.of(first.Origin); reached >= weights.enough {
			break
		}
	}
	d.seed = unit.Sum(tips)
	return d
}

// slot is safe on any stamps: the difference of two cannot overflow as an unsigned number.
func (d draw) slot(stamp unit.Time) uint64 {
	return (uint64(max(stamp, d.start)) - uint64(d.start)) / uint64(slotLength)
}

// An entrant is what one lot is drawn for: a lane, or an account that is in several.
type entrant struct {
	lot       unit.Hash
	envelopes int // how many it has
	next      int // where in the span the next of them goes
}

// compare orders entrants by their lots. The first eight bytes nearly always decide.
func (e *entrant) compare(other *entrant) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(e.lot[:]), binary.BigEndian.Uint64(other.lot[:])); order != 0 {
		return order
	}
	return bytes.Compare(e.lot[:], other.lot[:])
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
		d.fillSlot(span, batches[:end])
		batches = batches[end:]
	}
}

// fillSlot adds one slot's envelopes, by the lots of their entrants.
func (d draw) fillSlot(span *Span, batches []Checked) {
	entrantOf, all := d.entrants(batches)
	slices.SortFunc(all, (*entrant).compare)
	end := len(span.Envelopes)
	for _, e := range all {
		e.next, end = end, end+e.envelopes
	}
	span.Envelopes, span.Origins = span.Envelopes[:end], span.Origins[:end]
	for i := range batches {
		for _, e := range batches[i].Contents.Envelopes {
			to := entrantOf[0]
			span.Envelopes[to.next], span.Origins[to.next] = e, batches[i].Origin
			to.next, entrantOf = to.next+1, entrantOf[1:]
		}
	}
}

// entrants returns the entrant of each envelope of one slot's batches, and a list of them all.
func (d draw) entrants(batches []Checked) (entrantOf, all []*entrant) {
	senders, shards := sendersOf(batches)
	entrantOf = make([]*entrant, len(senders))
	var accounts [shard.Count][]*entrant
	crewFor(len(senders)).Each(shard.Count, func(i int) { accounts[i] = d.enterAccounts(senders, placesOf(shards, byte(i)), entrantOf) })
	all = slices.Concat(accounts[:]...)

	lanes, rest := map[unit.Validator]*entrant{}, entrantOf
	for i := range batches {
		c := &batches[i]
		if lanes[c.Origin] == nil {
			lanes[c.Origin] = d.enter(wire.AppendUint(nil, c.Origin))
			all = append(all, lanes[c.Origin])
		}
		own := lanes[c.Origin]
		for j := range c.Contents.Envelopes {
			rest[j] = cmp.Or(rest[j], own)
			rest[j].envelopes++
		}
		rest = rest[len(c.Contents.Envelopes):]
	}
	return entrantOf, all
}

// A sender is an envelope's account, and the lane that has carried it.
type sender struct {
	account unit.Address
	origin  unit.Validator
}

// sendersOf lists those of some batches, and the shard of each. A match waits for this, and the envelopes have left the cache since they came.
func sendersOf(batches []Checked) (senders []sender, shards []byte) {
	firsts := make([]int, len(batches)+1)
	for i := range batches {
		firsts[i+1] = firsts[i] + len(batches[i].Contents.Envelopes)
	}
	senders, shards = make([]sender, firsts[len(batches)]), make([]byte, firsts[len(batches)])
	crewFor(len(senders)).Each(len(batches), func(i int) {
		for _, e := range batches[i].Contents.Envelopes {
			prefetch.Line(&e.Account)
			prefetch.Line(&e.Nonce)
		}
		for j, e := range batches[i].Contents.Envelopes {
			senders[firsts[i]+j], shards[firsts[i]+j] = sender{e.Account, batches[i].Origin}, byte(shard.Of(e.Account))
		}
	})
	return senders, shards
}

// placesOf lists where some bytes have one value.
func placesOf(all []byte, value byte) []int32 {
	places := make([]int32, bytes.Count(all, []byte{value}))
	at := 0
	for i := range places {
		at += bytes.IndexByte(all[at:], value)
		places[i], at = int32(at), at+1
	}
	return places
}

// enterAccounts takes the places of one shard's senders. It draws the lots of the accounts that are in several lanes, and sets the entrants of their envelopes.
func (d draw) enterAccounts(senders []sender, own []int32, entrantOf []*entrant) (entered []*entrant) {
	firstOf := make(map[unit.Address]int32, len(own)/3) // Busy accounts send most of them.
	firsts := make([]int32, len(own))                   // the place of the first envelope of each one's account
	for n, i := range own {
		prefetch.Line(&senders[own[min(n+sendersAhead, len(own)-1)]])
		s := &senders[i]
		first, isSeen := firstOf[s.account]
		if !isSeen {
			first, firstOf[s.account] = i, i
		}
		if firsts[n] = first; senders[first].origin != s.origin && entrantOf[first] == nil {
			entrantOf[first] = d.enter(s.account[:])
			entered = append(entered, entrantOf[first])
		}
	}
	for n, i := range own {
		if e := entrantOf[firsts[n]]; e != nil {
			entrantOf[i] = e
		}
	}
	return entered
}

const sendersAhead = 8

// crewFor is the crew that orders so many envelopes.
func crewFor(envelopes int) shard.Crew {
	const envelopesPerHelper, most = 2048, 8
	return shard.Crew(min(1+envelopes/envelopesPerHelper, cores.Count(), most))
}

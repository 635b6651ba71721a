package lane

// This file orders the envelopes of one block.
//
// Nobody can check a stamp more closely than clocks and the network allow, which is longer than a block lasts. If
// the stamps decided, a liar would always be first. So lots are drawn for the order of the lanes, and the stamps only
// divide a backlog into slots. They also keep each account's own envelopes in order, whichever lanes carried them.
// A liar can still use that for an account that keeps an envelope in every lane; see journal/bug-72-backdated-stamps.md.

import (
	"bytes"
	"cmp"
	"slices"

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
	lots  []unit.Hash // by lane
}

// newDraw takes a block's batches by origin and then by number.
//
// The lots depend on every lane's last batch, so an origin cannot know its own when it seals one. The start is no
// earlier than some honest lane's first stamp, so liars cannot have a slot to themselves.
func newDraw(batches []Checked, lanes int) draw {
	d := draw{lots: make([]unit.Hash, lanes)}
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
		mostLiars := (lanes - 1) / 3
		slices.Sort(firstStamps)
		d.start = firstStamps[min(mostLiars, len(firstStamps)-1)]
	}
	seed := unit.Sum(tips)
	for origin := range d.lots {
		d.lots[origin] = unit.Sum(wire.AppendUint(seed[:], uint64(origin)))
	}
	return d
}

// slot is safe on any stamps: the difference of two cannot overflow as an unsigned number.
func (d draw) slot(stamp unit.Time) uint64 {
	return (uint64(max(stamp, d.start)) - uint64(d.start)) / uint64(slotLength)
}

func (d draw) compare(a, b Checked) int {
	return cmp.Or(cmp.Compare(d.slot(a.Stamp), d.slot(b.Stamp)), bytes.Compare(d.lots[a.Origin][:], d.lots[b.Origin][:]))
}

// accountQueues gives out each account's envelopes in the order of their stamps.
//
// An envelope may so come before its place in the draw, but never after it. Anybody can put an account's old envelopes
// into a lane, and could otherwise push that account's new ones back.
type accountQueues struct {
	all    []queued
	starts []int                // the index in all of each batch's first envelope
	first  map[unit.Address]int // the index in all of each account's next
}

type queued struct {
	envelope *envelope.Envelope
	origin   unit.Validator
	next     int // the index of the same account's next, or the length of all
}

// newAccountQueues takes batches in the order of their stamps, which hold so many envelopes.
func newAccountQueues(batches []Checked, count int) accountQueues {
	q := accountQueues{all: make([]queued, count), starts: make([]int, len(batches)), first: make(map[unit.Address]int, count)}
	i := count
	for b, c := range slices.Backward(batches) {
		for _, e := range slices.Backward(c.Contents.Envelopes) {
			i--
			next, hasNext := q.first[e.Account]
			if !hasNext {
				next = count
			}
			q.all[i] = queued{e, c.Origin, next}
			q.first[e.Account] = i
		}
		q.starts[b] = i
	}
	return q
}

// takeThrough adds to a span the envelope with that index, after the earlier ones of its account. None is added twice.
func (q accountQueues) takeThrough(index int, span *Span) {
	account := q.all[index].envelope.Account
	i := q.first[account]
	for ; i <= index; i = q.all[i].next {
		span.Envelopes = append(span.Envelopes, q.all[i].envelope)
		span.Origins = append(span.Origins, q.all[i].origin)
	}
	q.first[account] = i
}

package lane

import (
	"cmp"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Span is what the lanes carry between two cuts: one block's input.
type Span struct {
	Reports   []block.Report       // the last of each lane that has one, by validator
	Votes     []block.SnapshotVote // likewise
	Envelopes []*envelope.Envelope // verified, in the order that order.go describes
	Origins   []unit.Validator     // of each envelope
	Work      []Work               // of each lane's batches, the void ones included
	Sound     []bool               // of each lane: none of its batches was void
	Oldest    charter.Number       // of those that the batches name, unless they are void

	batches []Checked // as Merge was given them
	weights Weights   // by which they were ordered
}

// Under is the span of a block that charter n governs, and reports whether that differs from s.
//
// The batches that name a later charter are void in it. Those that came before this node knew their charter
// are verified now. So a block's input is the same everywhere, whatever each node knew when its batches came.
func (s Span) Under(charters charter.History, n charter.Number) (Span, bool) {
	isEarly := func(c Checked) bool { return c.Contents != nil && c.Contents.Charter > n }
	isDecidable := func(c Checked) bool { return c.Undecided && c.Charter() <= n }
	weights := WeightsUnder(charters, n)
	isMisordered := !weights.equal(s.weights)
	if !slices.ContainsFunc(s.batches, func(c Checked) bool { return isMisordered || isEarly(c) || isDecidable(c) }) {
		return s, false
	}
	batches := slices.Clone(s.batches)
	var decidable []*Checked
	for i := range batches {
		if c := &batches[i]; isEarly(*c) {
			c.Verdict = Void
		} else if isDecidable(*c) {
			decidable = append(decidable, c)
		}
	}
	Verify(charters, nil, decidable)
	return MergeAmong(batches, len(s.Work), weights), true
}

// Merge makes a span of the batches that a Walk found, and keeps them. It touches no Store, so
// it needs no lock.
func Merge(batches []Checked, lanes int) Span { return MergeAmong(batches, lanes, evenWeights(lanes)) }

// MergeAmong is Merge where the lanes need not all have the same weight. Under corrects a wrong guess.
func MergeAmong(batches []Checked, lanes int, weights Weights) Span {
	span := Span{weights: weights, Work: make([]Work, lanes), Sound: slices.Repeat([]bool{true}, lanes), Oldest: math.MaxUint32}
	decodeMissing(batches)
	isVoid := func(c Checked) bool { return c.Contents == nil }
	for _, c := range batches {
		span.Work[c.Origin] += c.Work()
		if isVoid(c) {
			span.Sound[c.Origin] = false
		}
	}
	span.batches = batches
	batches = slices.DeleteFunc(slices.Clone(batches), isVoid)
	count := 0
	for i := range batches {
		c := &batches[i]
		span.Oldest = min(span.Oldest, c.Contents.Charter)
		count += len(c.Contents.Envelopes)
		span.addVote(c)
		if report := c.Contents.Report; report != nil {
			if last := len(span.Reports) - 1; last >= 0 && span.Reports[last].Validator == c.Origin {
				span.Reports = span.Reports[:last]
			}
			span.Reports = append(span.Reports, *report)
		}
	}
	draw := newDraw(batches, weights)
	slices.SortFunc(batches, func(a, b Checked) int {
		return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Number, b.Number))
	})
	span.Envelopes = make([]*envelope.Envelope, 0, count)
	span.Origins = make([]unit.Validator, 0, count)
	draw.fill(&span, batches)
	return span
}

// decoders is how many batches are decoded at once.
const decoders = 4

// decodeMissing gives their contents to the batches that were vouched for,
// and to sound ones whose contents were dropped to save memory.
func decodeMissing(batches []Checked) {
	var decoding errgroup.Group
	decoding.SetLimit(decoders)
	for i := range batches {
		c := &batches[i]
		if c.Verdict != Sound && c.Verdict != Vouched {
			c.Contents = nil
		} else if c.Contents == nil {
			decoding.Go(func() error {
				c.Contents = c.Decode()
				return nil
			})
		}
	}
	_ = decoding.Wait()
}

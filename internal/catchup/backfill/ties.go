package backfill

// This file decides whether a block with a good commit is of this node's chain.
//
// A commit cannot tell: blocks that a network has given up keep theirs, and retired keys can forge one. So a block or a
// receipt is stored only if it is *tied*: headers lead down to it from a block that the node trusts. Those are
//
//   - the node's own blocks, and the one that gave its ledger;
//   - one whose hash validators with over a third of the power vouch for;
//   - one whose hash the operator has imported.
//
// Any other is left where it is, and named in the status. Its height stays a gap.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxUntied bounds the blocks that the status names.
const maxUntied = 8

var errGivenUp = errors.New("the network has given it up")

// An untiedError says that no headers lead to a block. It is no evidence against the block or its sender.
type untiedError struct {
	record *archive.Record
	below  unit.Height // the highest block under it whose hash is trusted, or 0
}

func (untiedError) Error() string { return "no headers lead to it from a block of this chain" }

// nextToTry is the highest number under an untied item at which its source may have a tied one, or 0.
func (e untiedError) nextToTry(part archive.Part) uint64 {
	if part == archive.Receipts && e.below != 0 {
		return e.record.Withdrawals[0].Number - 1
	}
	return uint64(e.below)
}

// Retirements is what a seating.Record knows of the blocks that retired keys could have signed.
type Retirements interface {
	Reached() unit.Height
	IsOutlived(unit.Height) bool
	Lineage() *handover.Lineage
}

// An Untied is a block with a good commit that some source offers, and that only an operator can import.
type Untied struct {
	Height unit.Height
	Hash   unit.Hash
	Time   unit.Time

	offeredAt time.Time
}

// An ancestryCheck refuses a record with a good commit unless it is tied.
// It returns handover.ErrUntraced if it has run out of time, which is nobody's fault.
type ancestryCheck func(*archive.Record) error

// tracedBy is the check for one page of a source's, which is asked for the headers that the node lacks.
// keepsHeaders is for receipts, whose headers clients need too.
func (b *Backfill) tracedBy(ctx context.Context, source pageSource, keepsHeaders bool) ancestryCheck {
	t := &tracer{archive: b.archive, source: source, keepsHeaders: keepsHeaders}
	timelines := b.archive.Timelines(b.Genesis.ChainID)
	return func(record *archive.Record) error {
		if b.isRuledOut(timelines, record) { // even if an operator has imported it
			return errGivenUp
		}
		if t.lineage = b.lineageFor(record); t.lineage == nil {
			return untiedError{record: record}
		}
		err := t.tie(ctx, record)
		for _, affirm := range []func(context.Context, *handover.Lineage, *archive.Record){b.affirmOwn, b.affirmVouched, b.affirmImported} {
			if !errors.Is(err, errLacksHeaders) {
				break
			}
			began, nearest := time.Now(), t.lineage.Nearest(record.Height)
			if affirm(ctx, t.lineage, record); t.lineage.Nearest(record.Height) < nearest {
				err = t.tie(ctx, record)
			}
			t.spent += time.Since(began)
		}
		switch {
		case errors.Is(err, errLacksHeaders) && record.Empty() && b.Head.Load().State.RulesOut(record.Height, record.Time, true):
			return errGivenUp // So the operator is offered the block below, which may be true.
		case errors.Is(err, errLacksHeaders):
			b.noteUntied(record)
			return untiedError{record, b.trustedBelow(record.Height)}
		case errors.Is(err, handover.ErrNoAncestor):
			b.traced = nil // It may rest on an import that the operator has since withdrawn.
		case err == nil:
			b.untied = slices.DeleteFunc(b.untied, func(u Untied) bool { return u.Height == record.Height })
		}
		return err
	}
}

// lineageFor returns nil if the node has jumped to its newest block and lacks it, unless the record is of that block.
func (b *Backfill) lineageFor(record *archive.Record) *handover.Lineage {
	if b.retired != nil && b.retired.IsOutlived(record.Height) {
		return b.retired.Lineage()
	}
	if b.traced != nil && b.traced.Anchor() >= record.Height {
		return b.traced
	}
	if b.traced = b.ownLineage(); b.traced != nil {
		return b.traced
	}
	header, err := handover.ParseHeader(b.Genesis.ChainID, record.Commit)
	root, rootAfter := b.loaded.State.Root(), record.Header.Ledger[:]
	if record.Empty() { // It changes nothing.
		rootAfter = header.AppHash
	}
	if err != nil || record.Height != b.loaded.Height || !bytes.HasPrefix(rootAfter, root[:]) {
		return nil
	}
	b.traced = handover.NewLineage(header)
	return b.traced
}

// ownLineage returns nil if the node has jumped to its newest block, and lacks that one too.
func (b *Backfill) ownLineage() *handover.Lineage {
	record, err := b.archive.Block(b.archive.Height())
	if err != nil {
		return nil
	}
	header, err := handover.ParseHeader(b.Genesis.ChainID, record.Commit)
	if err != nil {
		return nil
	}
	return handover.NewLineage(header)
}

// isRuledOut is sure of its answer. Protocol 3 has no timelines, and its ledger's pauses stand in for them.
func (b *Backfill) isRuledOut(timelines timeline.List, record *archive.Record) bool {
	if !record.Empty() && b.Head.Load().State.RulesOut(record.Height, record.Time, false) {
		return true
	}
	if timelines.Count == 0 {
		return false
	}
	header, err := handover.ParseHeader(b.Genesis.ChainID, record.Commit)
	return err == nil && timelines.RulesOut(timeline.PlaceOf(&header, header.Hash()))
}

// affirmOwn trusts what the node holds below a hole: the record's own height, and the block above its gap.
func (b *Backfill) affirmOwn(ctx context.Context, l *handover.Lineage, record *archive.Record) {
	gap, _, _ := b.archive.GapUpTo(record.Height) // The archive reports its own damage.
	for _, h := range []unit.Height{record.Height, record.Height + 1, max(gap.To, record.Height) + 1} {
		if hash := b.archive.HashOf(ctx, b.Genesis.ChainID, h); hash != nil {
			l.Affirm(h, unit.Hash(hash))
			return
		}
	}
}

func (b *Backfill) affirmVouched(ctx context.Context, l *handover.Lineage, record *archive.Record) {
	if b.AskValidators == nil {
		return
	}
	if hash, _ := b.AskValidators(ctx, block.HashQuestion(record.Height)); len(hash) == len(unit.Hash{}) {
		l.Affirm(record.Height, unit.Hash(hash))
	}
}

func (b *Backfill) affirmImported(_ context.Context, l *handover.Lineage, record *archive.Record) {
	for h, hash := range b.imported() {
		if h >= record.Height {
			l.Affirm(h, hash)
		}
	}
}

func (b *Backfill) imported() map[unit.Height]unit.Hash {
	if b.Imported == nil {
		return nil
	}
	return b.Imported()
}

// trustedBelow is where a source may next have a tied block. Links reach across a hole, and so may an import.
func (b *Backfill) trustedBelow(height unit.Height) (below unit.Height) {
	if b.traced != nil {
		below = b.traced.HighestBelow(height)
	}
	if b.retired != nil && b.retired.IsOutlived(1) {
		below = max(below, b.retired.Lineage().HighestBelow(height))
	}
	for h := range b.imported() {
		if h < height {
			below = max(below, h)
		}
	}
	return below
}

// noteUntied keeps the highest that have been offered.
func (b *Backfill) noteUntied(record *archive.Record) {
	header, err := handover.ParseHeader(b.Genesis.ChainID, record.Commit)
	if err != nil {
		return
	}
	offer := Untied{record.Height, unit.Hash(header.Hash()), record.Time, time.Now()}
	b.untied = append(slices.DeleteFunc(b.untied, func(u Untied) bool { return u.Hash == offer.Hash }), offer)
	slices.SortStableFunc(b.untied, func(a, b Untied) int { return int(b.Height) - int(a.Height) })
	b.untied = b.untied[:min(len(b.untied), maxUntied)]
}

// stillUntied forgets the blocks that some rounds have not been offered again.
func (b *Backfill) stillUntied() []Untied {
	b.untied = slices.DeleteFunc(b.untied, func(u Untied) bool { return time.Since(u.offeredAt) > 10*askAgainAfter })
	return slices.Clone(b.untied)
}

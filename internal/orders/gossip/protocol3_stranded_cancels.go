package gossip

// A restart of a batch's origin strands its cancels: no witness insists on the batch any more, and a cut may pass over
// it. Nearly always the next block reads it all the same. This file has the holder take the cancels over if one does not.
// They then join those that its own restart would have left it; see protocol3_recalled_cancels.go.

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A liar can strand its own cancels at will, which costs each honest lane some room and may cost a round. So a lane's
// cancels are taken over takeoverBurst times, and then once in takeoverPause for each seat. That is once in 15 s for f liars together.
const (
	takeoverBurst = 3
	takeoverPause = 5 * time.Second
)

// takeOverOmitted takes over the old stranded cancels that a cut, which reads those batches, leaves out. It needs g.mu.
func (g *holdings) takeOverOmitted(from, to block.Cut, read []lane.Checked) {
	p := g.Publisher
	p.mu.Lock()
	defer p.mu.Unlock()
	var freshest unit.Time
	for _, b := range read {
		freshest = max(freshest, g.store.HeardOf(b.Batch))
	}
	p.takeOver(func(b *lane.Batch) bool {
		isRead := reads(from, b.Origin, b.Tip()) || reads(to, b.Origin, b.Tip())
		isOfEarlierRun := b.Origin == g.cfg.Self // however lately a peer has given it back
		isOverdue := freshest-g.store.DueSince(b) > lane.LevelTolerance
		return !isRead && (isOfEarlierRun || isOverdue && (g.store.IsStranded(b) || waitsBehindRestart(from, to, b)))
	})
}

// waitsBehindRestart reports whether a cut reads an earlier incarnation of a batch's lane, and so cannot read the batch.
// If its origin carries saved cancels in it, it gives no word for that cut until another lane has them.
func waitsBehindRestart(from, to block.Cut, b *lane.Batch) bool {
	reached := tipOf(to, b.Origin)
	return reached != tipOf(from, b.Origin) && reached.Incarnation < b.Incarnation
}

// takeOverPassed takes over the cancels that a committed cut has passed over. It needs the lock.
func (p *Publisher) takeOverPassed(cut block.Cut) {
	p.takeOver(func(b *lane.Batch) bool { return tipOf(cut, b.Origin).Incarnation > b.Incarnation })
}

// takeOver makes this validator answer for each unsettled batch that is left out, and for the rest of its lane's
// incarnation after it. The Writer sees to this run's own. It needs the lock.
func (p *Publisher) takeOver(isLeftOut func(*lane.Batch) bool) {
	firsts := map[unit.Validator]block.Tip{}
	for _, b := range p.unsettled.batches {
		first, found := firsts[b.Origin]
		if !b.isOwn && (!found || b.Tip().Before(first)) && isLeftOut(b.Batch) {
			firsts[b.Origin] = b.Tip()
		}
	}
	for origin, first := range firsts {
		if !p.mayTakeOver(origin) {
			continue
		}
		p.unsettled.batches = slices.DeleteFunc(p.unsettled.batches, func(b *unsettledBatch) bool {
			isTaken := b.Origin == origin && b.Incarnation == first.Incarnation && b.Number >= first.Number
			if isTaken {
				envelopes, _ := b.Unverified() // It is known to be sound.
				p.recalled.add(p.entryWith(b, envelopes), b)
			}
			return isTaken
		})
		p.recalled.at = 0
		p.cfg.Logger.Info("carrying the cancels of a lane that has restarted, since a cut left them out", "lane", origin)
	}
}

func (p *Publisher) mayTakeOver(origin unit.Validator) bool {
	if p.takeovers[origin] == nil {
		pause := time.Duration(p.seats().Sitting()) * takeoverPause
		p.takeovers[origin] = rate.NewLimiter(rate.Every(pause), takeoverBurst)
	}
	return p.takeovers[origin].Allow()
}

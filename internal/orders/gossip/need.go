package gossip

// This file tells package detour when this validator needs its orders by another way.

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// heldUpAfter is longer than a few lost turns take, and leaves a detour time to prevent a halt.
const heldUpAfter = 2500 * time.Millisecond

// Lags reports whether this validator lacks batches that their origins named two adverts ago, in more lanes than liars have.
// Unlike Behind, that is also so if hardly any other validator has them either.
func (g *holdings) Lags() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	validators := g.seats()
	var lacking int64
	for origin := range unit.Validator(len(validators)) {
		named := g.peers[origin].earlier
		if head, _ := g.store.Head(origin); len(named) > 0 && g.isHeard(origin) && head.Before(named[origin].tip()) {
			lacking += validators[origin].Power
		}
	}
	return lacking >= validators.OneHonest()
}

// IsHeldUp reports whether cuts have stopped, or wait for laggards. Blocks that are merely slow do not count.
func (p *Publisher) IsHeldUp() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	unread := p.writer.Pending()
	leftBehind := unread != 0 && p.terms.CutTime-unread > budget.FreshReportAge
	return leftBehind || time.Since(p.cutCame) > heldUpAfter
}

// PowerOf is a validator's voting power, or 0 if it has no seat.
func (g *holdings) PowerOf(peer int) int64 { return g.seats().PowerOf(unit.Validator(peer)) }

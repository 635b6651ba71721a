package node

// This file decides what a restore takes from a backup, and which of the node's own stores it sets aside.
//
// It never splices: the stores that stay in use lie on one chain with the ledger from which the node goes on.

import (
	"context"
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// ErrOtherChain refuses to take a backup's ledger into stores that may be of another chain of blocks.
var ErrOtherChain = errors.New("nothing was restored")

// A Scope is how much of a backup a node takes.
type Scope uint8

// The scopes.
const (
	Whole      Scope = iota // Every store is replaced.
	OnlyLedger              // The node keeps its own stores, goes on from the backup's ledger if that is later, and takes its blocks.
	OnlyPast                // It only takes the blocks that it lacks. It may be running.
)

// A Plan is what a restore would do.
type Plan struct {
	Outlook
	Scope     Scope
	TakesBook bool

	// Own is the node's newest block, and Relation how its stores stand to the backup's. Both are unknown while it runs.
	Own      timeline.Place
	Relation timeline.Relation
	// IsGivenUp says that the node's newest block rules the backup's out, and IsOwnGivenUp says the reverse.
	IsGivenUp, IsOwnGivenUp bool
	// SetsBlocksAside says that the node's engine and archive leave, although the scope is OnlyLedger.
	SetsBlocksAside bool
}

// plan inspects a backup. It gives a validator no more than the ledger of an observer's, and the other way round.
func (c *Config) plan(ctx context.Context, brought unpacked, scope Scope, readsPast bool) (p Plan, err error) {
	if p.Scope = scope; scope == Whole && brought.folder.Has(engineDir) == c.Settings.IsObserver() {
		p.Scope = OnlyLedger
	}
	if p.Outlook, err = c.inspect(ctx, brought, p.Scope, readsPast); err != nil {
		return p, err
	}
	if p.Scope == OnlyLedger && p.LedgerFault != nil {
		return p, fmt.Errorf("%w: its archive: %w", backup.ErrBad, p.LedgerFault)
	}
	p.TakesBook = p.Scope == Whole
	if p.NeedsUpgrade || p.Scope == OnlyPast {
		return p, nil
	}
	isStopped, isOwnUnread := c.data().CheckStopped() == nil, false
	if isStopped {
		isOwnUnread = p.compare(c, brought)
	}
	if p.Scope == Whole {
		return p, nil
	}
	switch p.Relation {
	case timeline.Same, timeline.Before, timeline.After:
		p.SetsBlocksAside = c.Settings.IsObserver() // It has no engine to replay the blocks that it keeps.
	case timeline.Forked, timeline.Unknown:
		p.SetsBlocksAside = !p.IsGivenUp && (p.IsOwnGivenUp || isOwnUnread || c.Settings.IsObserver())
		if isStopped && !p.SetsBlocksAside {
			return p, p.refusal()
		}
	}
	// Even a book that fails its check has the batches without which no older one can follow the backup's blocks.
	// A validator that sets its blocks aside goes back to the backup's ledger, and its book may not reach that far back.
	isOwnBookOfNoUse := p.Own.Height < p.LedgerHeight || p.Relation == timeline.Forked || p.SetsBlocksAside && !c.Settings.IsObserver()
	p.TakesBook = isOwnBookOfNoUse && brought.folder.Has(bookDir)
	return p, nil
}

// compare reports whether some store of the node's cannot be read.
func (p *Plan) compare(c *Config, brought unpacked) (isOwnUnread bool) {
	own, closeOwn := c.data().ReadTips(nil, c.Genesis.ChainID)
	defer closeOwn()
	tips, closeBrought := brought.folder.ReadTips(brought.disk, c.Genesis.ChainID)
	defer closeBrought()
	newest := tips.Archive
	if p.Scope == Whole && p.EngineFault == nil {
		newest = tips.Highest()
	}
	p.Own, p.Relation = own.Highest().Place, own.Against(newest)
	if p.Relation == timeline.Forked {
		p.IsGivenUp, p.IsOwnGivenUp = !newest.MayOpen && p.Own.GivesUp(newest.Place), !p.Own.MayOpen && newest.GivesUp(p.Own)
	}
	return own.Unread() != nil
}

func (p *Plan) refusal() error {
	if p.IsGivenUp {
		return fmt.Errorf("%w: THIS BACKUP'S NEWEST BLOCKS WERE GIVEN UP. This disk has a later timeline, up to block %d: keep that, or restore a backup of it",
			ErrOtherChain, p.Own.Height)
	}
	return fmt.Errorf("%w: this disk's block %d and the backup's block %d are not known to be of one chain (they compare as %v). "+
		"If the network has given this disk's blocks up, move data/ away, and restore again", ErrOtherChain, p.Own.Height, p.LedgerHeight, p.Relation)
}

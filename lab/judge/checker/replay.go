package checker

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// logLead is how far the log is read past a block's commit before that block is replayed.
	// All that is in a block was sent before its commit, so this is room for clocks that differ.
	logLead = 5 * unit.Second
	// memoryBlocks is how long an order that has ended is remembered at least, for better evidence.
	memoryBlocks = 48
)

// A replay runs every committed block through the models, in order.
type replay struct {
	*checker
	money  *accounts
	orders *orders

	cancelOnly cancelOnlyTime
	lots       lots

	// watched are the open orders that have a trigger or are reduce-only, each with its first outcome.
	watched []report
	next    func() (*contents, error, bool)
	height  unit.Height // of the last block replayed
	stuck   bool        // no validator served the next
}

// replay reads the clients' log, and the chain a little behind it.
func (c *checker) replay(ctx context.Context) error {
	money, err := newAccounts(c)
	if err != nil {
		return err
	}
	served := make([]*committed, c.chain.last())
	for i := range served {
		served[i] = c.chain.at(unit.Height(i + 1))
	}
	next, stop := iter.Pull2(inOrder(served, c.load))
	defer stop()
	r := &replay{checker: c, money: money, orders: newOrders(c), next: next}

	var commits []*record.Commit // not yet replayed
	for entry, err := range c.Entries() {
		if err == nil {
			err = c.addEntry(entry)
		}
		if e, ok := entry.(*record.Commit); ok {
			for commits = append(commits, e); err == nil && commits[0].At+logLead < e.At; commits = commits[1:] {
				err = r.advance(ctx, commits[0].Height)
			}
		}
		if err != nil {
			return err
		}
	}
	if err := r.advance(ctx, c.chain.last()); err != nil {
		return err
	}
	if r.stuck {
		c.broke(SameChain, r.height+1, "no validator served this block, so it and the %d after it are unchecked", c.chain.last()-r.height-1)
	} else {
		money.finish()
		money.checkDecreesTookEffect(r.height)
	}
	r.lots.check(c.Verdict, r.height)
	return nil
}

func (r *replay) advance(ctx context.Context, through unit.Height) error {
	if err := r.fileSent(); err != nil {
		return err
	}
	for r.height < min(through, r.chain.last()) && !r.stuck {
		b, err, _ := r.next()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if b != nil {
			r.take(&b.Verdict)
		}
		if r.stuck = b == nil || !b.whole; !r.stuck {
			r.apply(b)
		}
	}
	return nil
}

func (r *replay) apply(b *contents) {
	r.height = b.height
	r.learnTruth(b)
	if b.Block != nil {
		r.checkBody(b)
		r.orders.apply(b)
		reopening := r.cancelOnly.followReopening(&b.Header, r.Genesis.Rules.HaltGap)
		r.money.staysNearIndex = reopening && r.money.charters.ProtocolAt(b.height) >= genesis.Protocol5
		r.money.apply(b, r.orders.book)
		r.followHolds(b, reopening)
		r.money.checkDrops(b, r.orders.reported, r.orders.book, r.orders.floor)
		r.checkTerms(b, reopening)
		r.checkLongGap(b.Block, r.money.charters.TermsAt(b.height).Validators)
		r.findSuspects(b)
		r.checkCancelOnly(&b.Header)
		r.noteLots(b)
		r.Fills += len(b.fills)
	}
	r.money.compare(b.height)
	if b.height%memoryBlocks == 0 && b.Block != nil {
		traders := slices.Collect(maps.Values(r.traders))
		inParts(func(part int) {
			for _, t := range share(traders, part) {
				t.forget(b.height-memoryBlocks, b.Header.Time-logLead)
			}
		})
	}
}

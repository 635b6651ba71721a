package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (c *Config) historyOptions() history.Options {
	return history.Options{
		Keep: c.Settings.HistoryKeep(c.Genesis), KeepUnfilled: c.Settings.History.KeepUnfilled.Duration,
		Store: c.coldStore, Local: c.localSpan(), Logger: c.Logger,
	}
}

func (n *node) openHistory() (err error) {
	options := n.historyOptions()
	options.OpenOrders = n.replica.UnfinishedOrders
	options.AwaitLedger = n.awaitLedger
	options.IsFetching = func() bool { return n.backfill.Status().IsGaining(0) }
	options.AreOutcomesGone = func(h unit.Height) bool { return n.backfill.Status().AreOutcomesGone(h) }
	options.OrdersCanWait = n.ordersCanWait
	options.AskPeers = n.askValidators
	if n.observer != nil {
		options.SaveArchive = n.saver.SaveThrough // It has no engine to replay the rest.
	}
	if n.history, err = history.Open(n.data().Path(historyDir), n.Genesis, n.archive, options); err == nil {
		n.opened = append(n.opened, n.history.Close)
	}
	return err
}

// ordersCanWait leaves the cores to a book that is far behind. Until that has caught up, a search for an order trails anyway.
func (n *node) ordersCanWait(height unit.Height) bool {
	return n.replica.IsCatchingUp() && height+n.mostUnindexed() > n.archive.Height()
}

// mostUnindexed is for how many blocks orders may wait. It is far fewer than would let a block or its outcomes be pruned meanwhile.
func (c *Config) mostUnindexed() unit.Height {
	const usualBlocks, partOfKept = 1024, 8
	rules := &c.Genesis.Rules
	kept := unit.Height(c.Settings.KeepOutcomes.Duration / rules.BlockInterval.Duration())
	if c.Settings.KeepBlocks > 0 {
		kept = min(kept, unit.Height(c.Settings.KeepBlocks))
	}
	return min(rules.Blocks(usualBlocks), kept/partOfKept)
}

// runHistory lets the book's replay go first, for a while. After a crash the index has up to a minute to read again,
// which would take a quarter of the cores that trading is waiting for.
func (n *node) runHistory(ctx context.Context) error {
	const mostDelay = 10 * time.Second
	awhile, cancel := context.WithTimeout(ctx, mostDelay)
	_ = n.replica.AwaitReplay(awhile) // Run sees whether ctx has ended.
	cancel()
	return n.history.Run(ctx)
}

func (n *node) answerOfHistory(ctx context.Context, question []byte) []byte {
	if n.running.Load() == nil {
		return nil
	}
	if digests := backfill.AnswerDigests(ctx, n.Genesis, n.archive, question); digests != nil {
		return digests
	}
	return n.history.Answer(ctx, question)
}

func (n *node) awaitLedger(ctx context.Context, atLeast unit.Height) (*ledger.State, unit.Height, error) {
	head, err := n.voter.Head.Await(ctx, func(head voter.Head) bool { return head.Height >= atLeast })
	return head.State, head.Height, err
}

// Reindex builds anew the part of a stopped validator's history that its archive holds, and
// returns the height that it reached. It needs no key.
func Reindex(ctx context.Context, cfg Config) (height unit.Height, err error) {
	if err := cmp.Or(cfg.checkCommand(), cfg.openColdStore()); err != nil {
		return 0, err
	}
	data := cfg.data()
	if _, err := os.Stat(data.Path(archiveDir)); err != nil {
		return 0, fmt.Errorf("there is no archive to index: %w", err)
	}
	if !data.IsSettled() {
		return 0, errors.New("a restore is unfinished: start the node once, which finishes it")
	}
	a, err := archive.Open(data.Path(archiveDir), cfg.archiveOptions())
	if err != nil {
		return 0, fmt.Errorf("%w (is the validator still running?)", err)
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	if _, height, err = a.LoadLedger(cfg.Genesis); err != nil { // which also checks the genesis
		return 0, err
	}
	return height, history.Rebuild(ctx, data.Path(historyDir), cfg.Genesis, a, cfg.historyOptions())
}

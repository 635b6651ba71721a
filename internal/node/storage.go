package node

// This file connects the archive, the history and the engine to the cold store, and reports on the disk.

import (
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// openColdStore leaves c.coldStore nil if the settings name none.
func (c *Config) openColdStore() error {
	backend, err := c.Settings.Store.Backend()
	if backend == nil {
		return err
	}
	c.coldStore = coldstore.New(backend, c.Logger)
	_, err = c.expectStore()
	return err
}

func (c *Config) archiveOptions() archive.Options {
	return archive.Options{
		KeepOutcomes: c.Settings.KeepOutcomes.Duration, KeepBlocks: c.Settings.KeepBlocks, Store: c.coldStore, Logger: c.Logger,
		Pace: c.Genesis.Rules.Pace(),
	}
}

// localSpan is how long the local blocks last at the chain's pace.
func (c *Config) localSpan() time.Duration {
	return time.Duration(c.Settings.Store.LocalBlocks) * c.Genesis.Rules.BlockInterval.Duration()
}

// offload returns nil at once if there is no store. consensus is nil in an observer.
func (n *node) offload(ctx context.Context, consensus *engine.Engine) error {
	if n.coldStore == nil {
		return nil
	}
	return n.archive.Offload(ctx, n.Settings.Store.LocalBlocks, func(height unit.Height) ([][]byte, error) {
		if consensus == nil {
			return nil, nil
		}
		d, err := consensus.Block(uint64(height))
		if errors.Is(err, engine.ErrNoBlock) {
			return nil, ctx.Err() // An engine that is stopping may seem to lack any block.
		}
		return d.Txs, err
	})
}

// A survey of the cold store is repeated daily, and sooner while the store is down or lacks files.
const (
	surveyEvery      = 24 * time.Hour
	surveyAgainAfter = 5 * time.Second
)

// A surveyResult says how far the node knows what its cold store holds.
type surveyResult = int32

const (
	notSurveyed surveyResult = iota
	storeWasDown
	surveyed
)

// surveyStore looks for files that the cold store has lost. It returns nil at once if there is no store.
func (n *node) surveyStore(ctx context.Context) error {
	for n.coldStore != nil {
		began := time.Now()
		result := n.surveyOnce(func() bool { return n.archive.SurveyStore(ctx) == nil && n.history.SurveyStore(ctx) == nil })
		least := time.Since(began)
		if result == surveyed {
			least *= 20
		}
		if err := awaitNextSurvey(ctx, least, n.mayLackFiles); err != nil {
			return err
		}
	}
	return nil
}

// surveyOnce notes how a survey ends, unless another store has been adopted since the last. That one has yet to be surveyed.
func (n *node) surveyOnce(storeAnswers func() bool) int32 {
	before, result := n.survey.Load(), surveyed
	if !storeAnswers() {
		result = storeWasDown
	}
	n.survey.CompareAndSwap(before, result)
	return result
}

// mayLackFiles reports whether a survey is due before its day.
func (n *node) mayLackFiles() bool {
	mayBeAnotherStore := n.survey.Load() == notSurveyed || n.wrongStore.Load() != nil
	hasFailed := n.coldStore.Status().ReadError != nil || n.archive.DoubtsStore() || n.history.DoubtsStore()
	return mayBeAnotherStore || hasFailed || n.describeVolumes().LacksFiles()
}

// awaitNextSurvey keeps asking, since a read may find a loss at any time, and only a survey may take that back.
func awaitNextSurvey(ctx context.Context, least time.Duration, lacksFiles func() bool) error {
	due := time.Now().Add(surveyEvery)
	err := watch.Sleep(ctx, max(surveyAgainAfter, least))
	for err == nil && !lacksFiles() && time.Now().Before(due) {
		err = watch.Sleep(ctx, surveyAgainAfter)
	}
	return err
}

// fillPast runs the backfill, which waits for the store if it needs a block from there.
func (n *node) fillPast(ctx context.Context, verify backfill.Verify) error {
	return coldstore.Persist(ctx, func() error { return n.backfill.Fill(ctx, verify) })
}

// describeVolumes is the part of describeStorage that reads no file.
func (n *node) describeVolumes() health.Storage {
	blocks, index := n.archive.Usage(), n.history.Usage()
	all := blocks.Plus(index)
	return health.Storage{
		HasStore: n.coldStore != nil, LocalBytes: all.Local, StoredBytes: all.Stored, ArchiveWritten: blocks.Written, HistoryWritten: index.Written,
		LostFiles: all.Lost, Unchecked: n.survey.Load() == storeWasDown, Surveyed: n.survey.Load() == surveyed,
	}
}

// describeStorage needs a node that has started.
func (n *node) describeStorage() health.Storage {
	s := n.describeVolumes()
	s.ProcessWritten = processIO().WriteBytes
	if n.coldStore == nil {
		return s
	}
	status := n.coldStore.Status()
	s.Failures, s.SavedBytes, s.ReadBytes = status.Failures, status.SavedBytes, status.ReadBytes
	if status.SaveError != nil {
		s.SaveError = status.SaveError.Error()
	}
	if err := n.wrongStore.Load(); err != nil {
		s.WrongStore = (*err).Error()
	}
	if status.ReadError != nil {
		s.ReadError = status.ReadError.Error()
	}
	return s
}

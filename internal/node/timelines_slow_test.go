package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (n *comebackNetwork) ledgerOf(v int) health.Ledger {
	r, _ := health.Fetch(n.t.Context(), n.configs[v].Settings.Listen.Admin) // It may not listen yet.
	return r.Ledger
}

func (n *comebackNetwork) reader(verifier *client.Verifier, validators ...int) *client.Client {
	config := client.Config{Genesis: n.configs[0].Genesis, Verifier: verifier}
	for _, v := range validators {
		config.Endpoints = append(config.Endpoints, n.url(v))
	}
	c, err := client.New(config)
	require.NoError(n.t, err)
	n.t.Cleanup(c.Close)
	return c
}

// followFills streams every fill from the first block, and gives the error that ends the stream.
func followFills(ctx context.Context, c *client.Client) <-chan error {
	ended := make(chan error, 1)
	go func() {
		for _, err := range c.Fills(ctx, client.Subscription{From: client.Cursor{Height: 1}}) {
			if err != nil {
				ended <- err
			}
		}
	}()
	return ended
}

// cutPower stops validators, which then cannot trust their records.
func (n *comebackNetwork) cutPower(validators ...int) {
	n.stop(validators...)
	for _, v := range validators {
		require.NoError(n.t, os.RemoveAll(filepath.Join(filepath.Dir(n.configs[v].RecordPath()), os.Getenv(signrecord.RuntimeDirVariable))))
	}
}

// restartChain has those validators' operators give go-aheads that give up any blocks that they are shown.
func (n *comebackNetwork) restartChain(validators ...int) {
	n.t.Helper()
	for _, v := range validators {
		var l health.Ledger
		n.setUp("a go-ahead to be taken", func() bool {
			l = n.ledgerOf(v)
			isAsked := l.Age > 4*time.Second && (l.AllInDoubt || l.Shown > 0 || len(l.Unheard) > 0)
			return isAsked && n.configs[v].Operator().Give(n.t.Context(), restart.GoAhead{Height: l.Height, Root: l.Root, GivenUpTo: l.Shown}) == nil
		})
	}
	n.ready(validators...)
}

// backUpAll returns what puts validators back to the present, with records that are copies.
func (n *comebackNetwork) backUpAll() (kept unit.Height, restore func(validators ...int)) {
	n.stop(n.all()...)
	var backups []string
	for v := range n.configs {
		backups = append(backups, n.backUp(v))
	}
	n.start(n.all()...)
	n.ready(n.all()...)
	return n.ledgerOf(0).Height, func(validators ...int) {
		for _, v := range validators {
			n.configs[v].Dir = filepath.Join(n.t.TempDir(), "data")
			require.NoError(n.t, os.CopyFS(n.configs[v].Dir, os.DirFS(backups[v])))
		}
	}
}

func TestAPowerCutOfAllBeginsATimelineThatStopsNoClient(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.start(everyValidator...)
		n.ready(everyValidator...)
		ended := followFills(t.Context(), n.reader(nil, everyValidator...))
		for cuts := range uint32(3) {
			before := n.fill(0)
			time.Sleep(time.Duration(cuts) * 37 * time.Millisecond)
			n.cutPower(everyValidator...)
			n.start(everyValidator...)
			n.restartChain(0, 1, 2)
			n.ready(3)
			require.Equal(t, cuts+1, n.ledgerOf(3).Timelines.Count)
			require.GreaterOrEqual(t, n.ledgerOf(3).Timelines.Last().Kept, unit.Height(before.Block.Height))
		}
		n.fill(3)
		require.Empty(t, ended)
	})
}

// Validator 3 is away while the others go back, and returns with the blocks that they have given up. An observer has them too.
func TestARollbackIsToldToClientsAndEndsAtEveryNode(t *testing.T) {
	for name, returnsAfter := range map[string]uint64{"it returns ahead of the chain": 0, "it returns behind": 400} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				n := newSimulatedComeback(t)
				observer := n.observerOf(0)
				n.start(everyValidator...)
				observed, _ := launch(t, observer)
				n.ready(everyValidator...)
				kept := n.fill(0).Block.Height
				_, restore := n.backUpAll()
				n.pass(0, 300)
				lost := n.fill(0)
				verifier := client.NewVerifier(n.configs[0].Genesis)
				ended := followFills(t.Context(), n.reader(verifier, 0))
				n.setUp("the client to prove the fill", func() bool { return uint64(verifier.Place().Height) >= lost.Block.Height })
				saved := verifier.Place()
				proved, err := comebackAsk(n.apis[0].GetBlock, &pb.GetBlockRequest{Height: lost.Block.Height, Format: pb.Format_FORMAT_PROVED})
				require.NoError(t, err)

				n.stop(everyValidator...)
				restore(0, 1, 2)
				n.start(0, 1, 2)
				n.restartChain(0, 1, 2)
				start := n.ledgerOf(0).Timelines.Last()
				require.True(t, uint64(start.Kept) >= kept && uint64(start.Kept) < lost.Block.Height)
				n.setUp("the stream to end", func() bool { return len(ended) > 0 })
				rollback, isTold := errors.AsType[*client.RollbackError](<-ended)
				require.True(t, isTold)
				require.Equal(t, start.Kept-1, rollback.Kept)
				require.Less(t, n.ledgerOf(0).Height, saved.Height, "it was told only when the chain had come back to its height")

				nextRun, newcomer := client.NewVerifier(n.configs[0].Genesis), client.NewVerifier(n.configs[0].Genesis)
				nextRun.Recall(saved)
				_, err = n.reader(nextRun, 1).Head(t.Context())
				require.ErrorIs(t, err, client.ErrRolledBack)
				_, err = n.reader(newcomer, 1).Head(t.Context())
				require.NoError(t, err)
				_, err = newcomer.Block(proved.Block.Proof)
				require.ErrorContains(t, err, "given up")

				n.pass(0, returnsAfter)
				n.start(3)
				n.setUp("validator 3 to join the timeline", func() bool { return n.ledgerOf(3).Timelines.Count == 1 })
				n.ready(3)
				again := n.fill(3).Block.Height
				n.pass(0, 5)
				for _, api := range append(n.apis, observed) {
					var fills *pb.ListAccountFillsResponse
					n.setUp("the history of the new timeline", func() bool {
						fills, _ = comebackAsk(api.ListAccountFills, &pb.AccountHistoryRequest{Account: testkit.Address("bo").String()})
						return len(fills.GetFills()) == 2 && fills.Fills[0].Height == again
					})
					require.Equal(t, kept, fills.Fills[1].Height)
				}
				for v := range n.configs {
					require.NoError(t, n.exited(v))
				}
			})
		})
	}
}

// Neither timeline lists the other. The node that is left on the first must give way, and must move nobody.
func TestASecondRollbackToBeforeTheFirstWins(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.start(everyValidator...)
		n.ready(everyValidator...)
		_, restore := n.backUpAll()
		n.stop(everyValidator...)
		restore(everyValidator...)
		n.start(everyValidator...)
		n.restartChain(0, 1, 2)
		n.ready(3)
		n.pass(3, 50)
		first := n.ledgerOf(3).Timelines
		ended := followFills(t.Context(), n.reader(nil, 0, 1))
		time.Sleep(time.Second)

		n.stop(everyValidator...)
		restore(0, 1, 2)
		n.start(0, 1, 2)
		n.restartChain(0, 1, 2)
		second := n.ledgerOf(0).Timelines
		require.True(t, second.Count == 1 && second.Newest() != first.Newest())
		n.start(3)
		n.setUp("validator 3 to give way", func() bool { return n.ledgerOf(3).Timelines.Newest() == second.Newest() })
		for v := range 3 {
			m, err := n.configs[v].data().Manifest()
			require.NoError(t, err)
			require.False(t, m.HasLostChain())
		}
		require.ErrorIs(t, <-ended, client.ErrRolledBack)
	})
}

// One validator is gone and another has lost its disk. The two that are intact vote for the opening block.
func TestOneGoAheadBesideIntactValidatorsBeginsATimeline(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.start(everyValidator...)
		n.ready(everyValidator...)
		n.stop(2, 3)
		n.wipe(2)
		n.start(2)
		n.restartChain(2)
		require.EqualValues(t, 1, n.ledgerOf(0).Timelines.Count)
		n.fill(0)
	})
}

func newNetworkWithSecondMarks(t *testing.T) *comebackNetwork {
	n := newSimulatedComeback(t)
	for v := range n.configs {
		n.configs[v].Settings.SecondMark = t.TempDir()
	}
	n.start(everyValidator...)
	n.ready(everyValidator...)
	return n
}

func TestValidatorsWithSecondMarksResumeByThemselvesAfterAPowerCutOfAll(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newNetworkWithSecondMarks(t)
		ended := followFills(t.Context(), n.reader(nil, everyValidator...))
		for _, returning := range [][]int{everyValidator, {0, 1, 2}} {
			n.fill(0)
			n.cutPower(everyValidator...)
			n.start(returning...)
			n.ready(returning...)
		}
		n.fill(0)
		require.Zero(t, n.ledgerOf(0).Timelines.Count)
		require.Empty(t, ended)
	})
}

// image returns what puts a stopped validator's volume back to the present, with the record's own inode.
func (n *comebackNetwork) image(v int) (restore func()) {
	cfg, sameFile := n.configs[v], filepath.Join(n.t.TempDir(), "record")
	volume := n.backUp(v)
	require.NoError(n.t, os.Link(cfg.RecordPath(), sameFile))
	return func() {
		engine := filepath.Dir(cfg.RecordPath()) // It must stay the same folder.
		for _, dir := range []string{cfg.Dir, engine} {
			entries, err := os.ReadDir(dir)
			require.NoError(n.t, err)
			for _, entry := range entries {
				if path := filepath.Join(dir, entry.Name()); path != engine {
					require.NoError(n.t, os.RemoveAll(path))
				}
			}
		}
		require.NoError(n.t, os.CopyFS(cfg.Dir, os.DirFS(volume)))
		require.NoError(n.t, os.Rename(sameFile, cfg.RecordPath()))
	}
}

// The last case is the one of which the setting warns.
func TestWhatARestoreDoesToValidatorsWithSecondMarks(t *testing.T) {
	for name, c := range map[string]struct {
		restored          []int
		withMarks, isLost bool
	}{
		"every volume, so the chain waits":                  {everyValidator, false, false},
		"both devices of one, which its peers expose":       {[]int{3}, true, false},
		"both devices of all, and fills go with no warning": {everyValidator, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				n := newNetworkWithSecondMarks(t)
				n.stop(everyValidator...)
				var restores []func()
				for _, v := range c.restored {
					marks := t.TempDir()
					require.NoError(t, os.CopyFS(marks, os.DirFS(n.configs[v].Settings.SecondMark)))
					if restores = append(restores, n.image(v)); c.withMarks {
						restores = append(restores, func() { n.configs[v].Settings.SecondMark = marks })
					}
				}
				n.start(everyValidator...)
				n.ready(everyValidator...)
				n.pass(0, 20)
				fill := n.fill(0).Block.Height
				n.stop(everyValidator...)
				for _, restore := range restores {
					restore()
				}
				n.cutPower(everyValidator...)
				n.start(everyValidator...)

				if !c.withMarks {
					time.Sleep(time.Minute)
					require.True(t, n.ledgerOf(0).AllInDoubt)
					return
				}
				n.ready(everyValidator...)
				n.pass(3, 50)
				b, err := comebackAsk(n.apis[3].GetBlock, &pb.GetBlockRequest{Height: fill})
				require.NoError(t, err)
				require.Equal(t, c.isLost, len(b.Fills) == 0)
				require.Zero(t, n.ledgerOf(3).Timelines.Count)
			})
		})
	}
}

// A precommitSieve keeps a validator from hearing the precommits of a height, and notes their block.
type precommitSieve struct {
	p2p.Reactor
	height *atomic.Int64
	locked *atomic.Pointer[[]byte]
}

func (s precommitSieve) Receive(e p2p.Envelope) {
	if m, isVote := e.Message.(*cmtcons.Vote); isVote && m.Vote.Type == cmtproto.PrecommitType && m.Vote.Height == s.height.Load() {
		if len(m.Vote.BlockID.Hash) > 0 {
			s.locked.Store(&m.Vote.BlockID.Hash)
		}
		return
	}
	s.Reactor.Receive(e)
}

// All four have precommitted a block, so a client may have its commit. One is then gone for good, and two lose their disks.
func TestARestartKeepsTheBlockOnWhichOneValidatorIsLocked(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		var height atomic.Int64
		var locked atomic.Pointer[[]byte]
		for v := range n.configs {
			n.configs[v].Taps.Consensus = func(r p2p.Reactor) p2p.Reactor { return precommitSieve{r, &height, &locked} }
		}
		n.start(everyValidator...)
		n.ready(everyValidator...)
		open := n.ledgerOf(0).Height + 3
		height.Store(int64(open))
		n.setUp("the locks", func() bool { return locked.Load() != nil })
		time.Sleep(time.Second)
		n.cutPower(everyValidator...)
		height.Store(0)

		n.wipe(1, 2)
		n.start(0, 1, 2)
		n.setUp("the blocks to be fetched", func() bool { return n.ledgerOf(1).Height == open-1 && n.ledgerOf(2).Height == open-1 })
		n.restartChain(0, 1, 2)
		start := n.ledgerOf(1).Timelines.Last()
		require.Equal(t, open, start.Kept)
		require.Equal(t, (*locked.Load())[:len(start.KeptHash)], start.KeptHash[:])
	})
}

func TestAClientTracesABlockFromBeforeTheTimelinesThatAreListed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		n.start(0)
		n.ready(0)
		fill := unit.Height(n.fill(0).Block.Height)
		for range timeline.MaxListed + 2 {
			n.cutPower(0)
			n.start(0)
			n.restartChain(0)
		}
		require.EqualValues(t, timeline.MaxListed+2, n.status(0).Timelines)
		verifier := client.NewVerifier(n.configs[0].Genesis)
		reader := n.reader(verifier, 0)
		_, err := reader.Head(t.Context())
		require.NoError(t, err)
		require.True(t, verifier.IsOutlived(fill))
		b, err := reader.Block(t.Context(), fill)
		require.NoError(t, err)
		require.EqualValues(t, 1, b.Header.Fills.Count)
	})
}

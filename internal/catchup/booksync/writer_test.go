package booksync

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A holder is one validator of four that has the book. Its replica sees only empty blocks, and its ledger only votes.
type holder struct {
	mesh.Network
	*Service
	cfg      Config
	abstains atomic.Bool
	asking   bool // two peers are

	mu    sync.Mutex
	votes []block.Snapshot
}

func (*holder) Handle(mesh.Kind, func(int, []byte)) {}
func (*holder) Broadcast(mesh.Kind, []byte)         {}
func (*holder) Send(int, mesh.Kind, []byte) bool    { return true }

func newHolder(t *testing.T, protocol genesis.Protocol) *holder {
	g, h := testkit.Genesis(4, 1), new(holder)
	g.Upgrade.Founding = protocol
	state := ledger.New(g)
	folder, err := OpenFolder(t.TempDir(), cutlogtest.Empty())
	require.NoError(t, err)
	publish := func(unit.Height, *match.Result) {}
	h.cfg = Config{
		Node: peering.Node{
			Genesis: g, Key: testkit.ValidatorKey(0), Control: h, Orders: h, Head: watch.New(voter.Head{State: state}), Logger: quiet,
			Replica: replica.New(replica.Config{Lanes: siegeLanes{}, Publish: publish, Logger: quiet}, 0, state),
		},
		Snapshots: folder, Past: new(chain), Abstain: h.abstains.Store,
		Vote: func(s block.Snapshot) { h.mu.Lock(); defer h.mu.Unlock(); h.votes = append(h.votes, s) },
	}
	h.Service = New(h.cfg)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() { _ = h.cfg.Replica.Follow(ctx) })
	running.Go(func() { _ = h.Run(ctx, func() bool { return false }) })
	synctest.Wait()
	return h
}

// commit adds a block, in which those validators vote as the holder last did.
func (h *holder) commit(voters ...unit.Validator) {
	head := h.cfg.Head.Load()
	var votes []block.SnapshotVote
	for _, v := range voters {
		votes = append(votes, block.SnapshotVote{Validator: v, Snapshot: h.votes[len(h.votes)-1]})
	}
	d := head.State.Begin(head.Height+1, head.State.Time()+unit.Second, head.State.NextCut())
	d.Open(nil, nil)
	d.CountVotes(votes)
	head = voter.Head{Height: head.Height + 1, State: d.Seal().State}
	h.cfg.Head.Store(head)
	h.cfg.Replica.Committed(head.Height, 0, nil, head.State)
	for v := unit.Validator(1); h.asking && v <= 2; v++ {
		h.onWant(v, &transfer.Want{Replays: true})
	}
	time.Sleep(repeatVoteAfter / 4)
	synctest.Wait()
}

func (h *holder) reach(height unit.Height) {
	for h.cfg.Head.Load().Height < height {
		h.commit()
	}
}

func TestTheLastSnapshotIsKeptUntilTheNextIsRecorded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHolder(t, genesis.Protocol4)
		h.reach(leastPeriod + 6)
		require.Len(t, h.votes, 2, "a vote is repeated until the ledger has it")
		h.commit(0)
		unrecorded := h.cfg.Head.Load()
		h.reach(leastPeriod + 20)
		require.Len(t, h.votes, 2)
		require.Zero(t, h.cfg.ownSnapshot().Height)

		h.commit(1)
		require.EqualValues(t, leastPeriod, h.cfg.ownSnapshot().Height)
		require.NotNil(t, h.shelf.Chunk(&transfer.Get{OfLedger: true}), "a download of the last one could not go on")
		h.cfg.Head.Store(unrecorded)
		require.Zero(t, h.cfg.ownSnapshot().Height, "after a restore of an older ledger")
	})
}

// Liars trade with the holder as their one honest witness, and vote for nothing.
func TestAStaleSnapshotIsGivenUpUnlessFPlusOneWantIt(t *testing.T) {
	for _, asking := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			h := newHolder(t, genesis.Protocol4)
			h.asking = asking
			h.reach(leastPeriod + 100)
			require.False(t, h.abstains.Load())
			h.reach(3*leastPeriod + 10)
			require.Equal(t, asking, h.cfg.ownSnapshot() != nil)
			require.Equal(t, asking, h.abstains.Load())
			time.Sleep(3 * transfer.OfferLife)
			require.False(t, h.abstains.Load(), "nobody asks any more")
		})
	}
}

func TestASnapshotOfProtocol3GathersEverySignature(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHolder(t, genesis.Protocol3)
		h.reach(leastPeriod + 1)
		require.Zero(t, h.cfg.ownSnapshot().Height)
		name := h.signatures.heard[asAnchor][0][0].Name
		for _, e := range (&donor{listing: transfer.Listing{Name: name}}).signedBy(asAnchor, 1, 3).certificate.Signers {
			h.signatures.note(asAnchor, e.Validator, attestations{{Name: name, Signature: e.Signature}})
			h.commit()
			h.commit()
			require.Len(t, h.cfg.ownSnapshot().Signers, int(e.Validator)+1)
		}
		require.Empty(t, h.votes)
	})
}

func TestASnapshotIsKeptAndOfferedWhileAPeerUsesItButNotForEver(t *testing.T) {
	for name, c := range map[string]struct{ usedTo, keptTo unit.Height }{
		"by nobody":   {0, 2 * leastPeriod},
		"for a while": {3 * leastPeriod, 4 * leastPeriod},
		"by a liar":   {2 * longestLoan, longestLoan + leastPeriod},
	} {
		bubble.Test(t, func(t *testing.T) {
			h := newHolder(t, genesis.Protocol4)
			for height := unit.Height(64); height <= c.keptTo; height += 64 {
				h.reach(height)
				if height%leastPeriod == 0 {
					h.commit(0, 1)
				}
				if height > leastPeriod && height < min(c.usedTo, c.keptTo) {
					offered := h.offerFor(&transfer.Want{Using: []unit.Height{0}}).Listings
					require.Len(t, offered, 2, "%s, at %d", name, height)
					require.Zero(t, offered[0].Height)
				}
				_, err := os.Stat(h.cfg.Snapshots.path(0, ledgerSuffix))
				require.Equal(t, height < c.keptTo, err == nil, "%s, at %d", name, height)
			}
		})
	}
}

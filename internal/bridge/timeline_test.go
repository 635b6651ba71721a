package bridge

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A timelineNode has withdrawal n in the block at height 10n. The newest of those is its head.
type timelineNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	receipts []*pb.GetWithdrawalResponse
}

// restartedAt15 is a timeline that keeps withdrawal 1, and gives up any later one.
var restartedAt15 = timeline.List{Count: 1, Starts: []timeline.Start{{Kept: 15, ID: timeline.ID{7}, Began: unit.TimeOf(testkit.Start) + 100*unit.Second}}}

func newTimelineNode(withdrawals int, timelines timeline.List) (n timelineNode) {
	for number := uint64(1); number <= uint64(withdrawals); number++ {
		height, date, appHash := unit.Height(10*number), unit.TimeOf(testkit.Start), make([]byte, 32+handover.LinksBytes+1)
		if timelines.Count > 0 && height > timelines.Last().Kept {
			date, appHash = timelines.Last().Began, timelines.Append(appHash)
		}
		list := []block.Withdrawal{{Number: number, Amount: unit.USD}}
		made := block.Block{Header: block.Header{Height: height, Time: date, Body: unit.Sum(new(block.Body).Append(nil)), Withdrawals: block.ListOf(merkle.Of(list))}}
		txs := cmt.ToTxs(made.Txs())
		header := cmt.Header{ChainID: testkit.ChainID, Height: int64(height), Time: date.Clock(), DataHash: txs.Hash(), AppHash: appHash}
		proof := &pb.BlockProof{SignedHeader: handovertest.Of(0).Sign(header, handovertest.Of(0)), Header: txs[0], CertificateHash: txs[2].Hash()}
		n.receipts = append(n.receipts, &pb.GetWithdrawalResponse{Block: &pb.Block{Proof: proof}, Leaf: &pb.Leaf{Item: list[0].Append(nil)}})
	}
	return n
}

func (n timelineNode) GetWithdrawal(_ context.Context, r *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	if r.Msg.Number > uint64(len(n.receipts)) {
		return nil, connect.NewError(connect.CodeNotFound, refusal.Errorf(refusal.NotKept, "there is none"))
	}
	return connect.NewResponse(n.receipts[r.Msg.Number-1]), nil
}

func (n timelineNode) GetBlock(context.Context, *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	return connect.NewResponse(&pb.GetBlockResponse{Block: n.receipts[len(n.receipts)-1].Block}), nil
}

// wouldPay starts a program whose contract has taken so many withdrawals, and reports whether it takes up the next.
func wouldPay(t *testing.T, c Custodian, taken uint64, nodes ...timelineNode) bool {
	config := client.Config{Genesis: testkit.Genesis(1, 1)}
	config.Genesis.Validators[0].Key = handovertest.Of(0).Members()[0].Key
	for _, n := range nodes {
		config.Endpoints = append(config.Endpoints, serve(t, n))
	}
	ledger, err := NewLedger(config)
	require.NoError(t, err)
	defer ledger.Close()
	c.Log = slog.New(slog.DiscardHandler)
	p, state := &program{Custodian: c, ledger: ledger}, &chainState{latest: new(contract.View)}
	state.latest.LastWithdrawal = taken
	p.chain.Store(state)
	p.loadTimelines()
	t.Log(p.followReceipts(t.Context()))
	return len(p.receipts.runFrom(taken, 1)) == 1
}

func TestTheBridgeGoesOnWithARestartedLedgerAndIsNeverLedBack(t *testing.T) {
	restarted, givenUp := newTimelineNode(4, restartedAt15), newTimelineNode(3, timeline.List{})
	require.True(t, wouldPay(t, Custodian{}, 2, givenUp), "before any restart")
	require.True(t, wouldPay(t, Custodian{Folder: t.TempDir()}, 3, restarted), "others have paid on that timeline before it came")
	require.True(t, wouldPay(t, Custodian{Folder: filepath.Join(t.TempDir(), "missing")}, 1, restarted), "it cannot write to its folder")

	c := Custodian{Folder: t.TempDir()}
	require.True(t, wouldPay(t, c, 1, restarted))
	require.True(t, wouldPay(t, c, 3, restarted), "it has seen that timeline")
	require.False(t, wouldPay(t, c, 1, givenUp), "a liar has led it back")
	require.False(t, wouldPay(t, Custodian{}, 1, givenUp, restarted), "a liar has given it a given-up receipt before any other answered")
}

func TestEachRelationToTheSavedPlaceHasItsAnswer(t *testing.T) {
	began := restartedAt15.Last().Began
	later := timeline.Start{Kept: 12, ID: timeline.ID{8}, Began: began + 100*unit.Second}
	unreaching := later
	unreaching.Kept = 50
	place := func(height unit.Height, date unit.Time, count uint32, starts ...timeline.Start) timeline.Place {
		return timeline.Place{Height: height, Hash: unit.Hash{1}, Time: date, Timelines: timeline.List{Count: count, Starts: starts}}
	}
	saved := place(20, began, 1, restartedAt15.Last())
	for _, c := range []struct {
		present  timeline.Place
		relation timeline.Relation
		isOnward bool
	}{
		{saved, timeline.Same, true},
		{place(30, began+1, 1, restartedAt15.Last()), timeline.Before, true},
		{place(19, began, 1, restartedAt15.Last()), timeline.After, true},
		{place(10, began-1, 0), timeline.After, false},
		{place(30, later.Began, 1, later), timeline.Forked, true},
		{place(18, began-1, 0), timeline.Forked, false},
		{place(60, later.Began, 30, unreaching), timeline.Unknown, true},
		{timeline.Place{Height: 30}, timeline.Unknown, false},
	} {
		require.Equal(t, c.relation, timeline.Compare(saved, c.present), "%+v", c.present)
		require.Equal(t, c.isOnward, checkPlace(c.present, saved) == nil, "%+v", c.present)
	}
}

// A rollingNode is a timelineNode whose operators restart the chain.
type rollingNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	present *atomic.Pointer[timelineNode]
}

func (n rollingNode) GetWithdrawal(ctx context.Context, r *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	return n.present.Load().GetWithdrawal(ctx, r)
}

func (n rollingNode) GetBlock(ctx context.Context, r *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	return n.present.Load().GetBlock(ctx, r)
}

// Bug 2723. Until it hears, it would sign a batch of the given-up withdrawals that it has proved.
func TestTheBridgeHearsOfARollbackThoughNobodyWithdrawsAfterIt(t *testing.T) {
	node := rollingNode{present: new(atomic.Pointer[timelineNode])}
	node.present.Store(new(newTimelineNode(3, timeline.List{})))
	config := client.Config{Genesis: testkit.Genesis(1, 1), Endpoints: []string{serve(t, node)}}
	config.Genesis.Validators[0].Key = handovertest.Of(0).Members()[0].Key
	ledger, err := NewLedger(config)
	require.NoError(t, err)
	defer ledger.Close()
	p := &program{Custodian: Custodian{Log: slog.New(slog.DiscardHandler)}, ledger: ledger}
	p.chain.Store(&chainState{latest: new(contract.View)})
	p.loadTimelines()
	t.Log(p.followReceipts(t.Context()))
	require.Len(t, p.receipts.runFrom(0, maxReceipts), 3)

	node.present.Store(new(newTimelineNode(2, restartedAt15)))
	require.ErrorIs(t, p.followReceipts(t.Context()), client.ErrRolledBack)
}

func TestTheBridgeKnowsTheTimelineThatRelease030Accepted(t *testing.T) {
	const saved = `{"count":1,"starts":[{"kept":15,"kept_hash":[0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0],"id":"0700000000000000","began":1735689700000000}]}`
	p := &program{Custodian: Custodian{Folder: t.TempDir()}}
	require.NoError(t, os.WriteFile(filepath.Join(p.Folder, "timeline.json"), []byte(saved), 0o644))
	p.loadTimelines()
	require.Equal(t, restartedAt15, p.place.Load().Timelines)
	require.False(t, wouldPay(t, p.Custodian, 1, newTimelineNode(3, timeline.List{})), "a liar has led it back")

	// What that timeline displaced has been paid by hand, and must not be given back too.
	next := timeline.List{Count: 2, Starts: []timeline.Start{restartedAt15.Last(), {Kept: 40, ID: timeline.ID{8}}}}
	require.Greater(t, p.byHandBelow(restartedAt15), unit.Height(1<<60))
	require.EqualValues(t, 40, p.byHandBelow(next))
	p = new(program)
	require.Zero(t, p.byHandBelow(next))
	p.Timeline = restartedAt15.Newest()
	require.EqualValues(t, 40, p.byHandBelow(next))
}

// Bug 4284.
func TestWhatIsDisplacedAfterTheUpgradeFrom030IsNotLeftToBePaidByHand(t *testing.T) {
	// Its blocks are dated ahead, so that they are fresh however slowly the test runs.
	accepted := timeline.List{Count: 1, Starts: []timeline.Start{{Kept: 15, ID: timeline.ID{7}, Began: unit.TimeOf(time.Now().Add(time.Hour))}}}
	p := &program{Custodian: Custodian{Folder: t.TempDir()}}
	saved, err := json.Marshal(accepted)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(p.Folder, "timeline.json"), saved, 0o644))
	for _, withdrawals := range []int{2, 4} { // A later start does not move the mark.
		require.True(t, wouldPay(t, p.Custodian, 1, newTimelineNode(withdrawals, accepted)))
		p.loadTimelines()
		require.EqualValues(t, 21, p.byHandBelow(accepted))
	}
	p.Timeline = accepted.Newest()
	require.Greater(t, p.byHandBelow(accepted), unit.Height(1<<60), "the setting speaks for the whole timeline")
}

// A statusNode gives its height, and first does whatever is to happen meanwhile.
type statusNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	height    uint64
	meanwhile func()
}

func (n statusNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	n.meanwhile()
	return connect.NewResponse(&pb.GetStatusResponse{Height: n.height}), nil
}

func TestAReceiptIsDroppedOnlyIfMostValidatorsAnswerAndNoneHasItsBlock(t *testing.T) {
	const silent = 0
	for name, c := range map[string]struct {
		heights []uint64
		isKept  bool
	}{
		"all are restored":  {[]uint64{10, 10, 10, silent}, false},
		"one has the block": {[]uint64{10, 10, 10, 20}, true},
		"two may be liars":  {[]uint64{10, 10, silent, silent}, true},
	} {
		p := &program{Custodian: Custodian{Log: slog.New(slog.DiscardHandler)}}
		p.receipts.put(1, contract.Withdrawal{}, 20)
		for _, height := range c.heights {
			var node halyardv1connect.ExchangeHandler = halyardv1connect.UnimplementedExchangeHandler{}
			if height != silent {
				node = statusNode{height: height, meanwhile: func() { p.receipts.put(2, contract.Withdrawal{}, 30) }}
			}
			validator, err := NewLedger(client.Config{Genesis: testkit.Genesis(4, 1), Endpoints: []string{serve(t, node)}, Patience: time.Minute})
			require.NoError(t, err)
			t.Cleanup(validator.Close)
			p.ledger, p.validators = validator, append(p.validators, validator)
		}
		require.NoError(t, p.watchRestores(t.Context()))
		_, isKept := p.receipts.get(1)
		require.Equal(t, c.isKept, isKept, name)
		_, isKept = p.receipts.get(2)
		require.True(t, isKept, "%s: its block is newer than the answers", name)
	}
}

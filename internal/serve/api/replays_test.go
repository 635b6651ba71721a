package api

import (
	"context"
	"net/http"
	"testing"
	"time"
	"unsafe"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The test counts the whole process's bytes, and so is not parallel.
func TestSessionsThatResumeTogetherDecodeEachBlockOnce(t *testing.T) {
	const sessions, outcomes = 40, 5000
	var x *exchange
	v := start(t, func(served *exchange, _ *http.Server) { x, served.replayWait = served, time.Hour })
	for range 3 * stretchHeights {
		v.invent(nil, []block.Statement{{Account: account(2), Outcomes: make([]block.Outcome, outcomes)}, {Account: account(3), First: outcomes, Outcomes: []block.Outcome{{ID: 1}}}}, nil)
	}
	v.restart()
	require.True(t, x.replays.running.TryAcquire(maxReplays))
	var all []testSession
	for range sessions {
		all = append(all, v.openSession(t, "account=%v&from=1", account(3)))
	}
	require.Eventually(t, func() bool { return len(x.sharedReplays.tasksOf(stretchHeights)) == sessions }, time.Minute, time.Millisecond)

	before := allocatedBytes()
	x.replays.running.Release(maxReplays)
	for _, s := range all {
		for statements := 0; statements < 3*stretchHeights; {
			update := s.next()
			require.Nil(t, update.End)
			statements += len(update.Statements)
		}
	}
	// To read, decode and hash a block takes a few times the memory of its outcomes.
	copies := (allocatedBytes() - before) / (3 * stretchHeights * outcomes * uint64(unsafe.Sizeof(block.Outcome{})))
	require.Less(t, copies, uint64(sessions/2))
}

func TestOneTurnServesAllWhoWaitForItsStretch(t *testing.T) {
	var shared sharedTurns
	among, waiter := NewTurns(2), callFrom(t, "192.0.2.1")
	among.run(waiter, func() { // so that address gets no other turn
		ended := make(chan bool)
		go func() { ended <- shared.run(waiter, among, 16, func() {}) }()
		require.Eventually(t, func() bool { return len(shared.tasksOf(16)) == 1 }, time.Minute, time.Millisecond)
		require.True(t, shared.run(t.Context(), among, 32, func() {}))
		require.Len(t, shared.tasksOf(16), 1)
		require.True(t, shared.run(t.Context(), among, 16, func() {}))
		require.True(t, <-ended)
	})
	require.Empty(t, shared.waiting)
}

func TestAReplayThatGetsNoTurnIsEnded(t *testing.T) {
	v := start(t, func(x *exchange, _ *http.Server) { x.replays, x.replayWait = NewTurns(0), time.Millisecond })
	for range 1 + recentHeights {
		v.Apply(nil)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	stream := must(v.client().StreamFills(ctx, connect.NewRequest(&pb.FillsRequest{From: &pb.Cursor{Height: 1}})))
	require.False(t, stream.Receive())
	require.Equal(t, "catching_up", refusalIn(stream.Err()).GetCode())
	equal(t, "the session's end", v.openSession(t, "account=%v&from=1", account(5)).end(), "catching_up")
}

func TestOnlyWhatIsInTheStoreWaitsForItsTurns(t *testing.T) {
	var x *exchange
	v, backend := start(t, func(served *exchange, _ *http.Server) { x = served }), new(coldtest.Memory)
	v.Store = backend.Store()
	v.restart()
	withdrawal := envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 12_500_000, Destination: "bank"}}
	equal(t, "the withdrawal", submit(t, v.client(), v.sign("ana", withdrawal).Raw), "received")
	for range 2 * recentHeights {
		v.Commit()
	}
	v.restart() // which seals the volume
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- v.Archive.Offload(ctx, 0, func(unit.Height) ([][]byte, error) { return nil, nil }) }()
	require.Eventually(t, func() bool { // Small volumes with no record in them may move first.
		usage := v.Archive.Usage()
		return usage.Stored > usage.Local
	}, time.Minute, time.Millisecond)
	cancel()
	require.ErrorIs(t, <-ended, context.Canceled)

	// While readers of a slow store hold all of its turns, nothing may read it in another turn.
	require.True(t, x.storeReads.running.TryAcquire(maxStoreReads))
	c, first := v.client(), &pb.Cursor{Height: 1}
	ofThePast := []func() error{
		func() error { return failure(t, c.ListFills, &pb.FillsRequest{From: first}) },
		func() error { return failure(t, c.GetBlock, &pb.GetBlockRequest{Height: 2}) },
		func() error { return failure(t, c.GetIndex, &pb.GetIndexRequest{Height: 3}) },
		func() error {
			stream := must(c.StreamFills(t.Context(), connect.NewRequest(&pb.FillsRequest{From: first})))
			stream.Receive()
			return stream.Err()
		},
	}
	for _, ask := range ofThePast {
		go func() { ended <- ask() }()
	}
	time.Sleep(100 * time.Millisecond)
	call(t, c.GetAccount, &pb.GetAccountRequest{Account: testkit.Address("ana").String()})
	call(t, c.GetWithdrawal, &pb.GetWithdrawalRequest{Number: 1})
	equal(t, "bytes read from the store", v.Store.Status().ReadBytes, 0)

	x.storeReads.running.Release(maxStoreReads)
	for range ofThePast {
		require.NoError(t, <-ended)
	}
	require.NotZero(t, v.Store.Status().ReadBytes)
}

package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// awayFromHome has a Client leave the near validator for the far one. It is too patient to go back by itself.
func awayFromHome(t *testing.T, near, far *validator) *Client {
	c := connectTo(t, patient, near, far)
	c.demote(0, ErrStalled)
	require.NoError(t, c.Connect(deadline(t)))
	require.Eventually(t, func() bool { return far.sessions.Load() == 1 }, time.Minute, time.Millisecond)
	return c
}

func (c *Client) goHome() {
	c.updateOutbox(func(now time.Time) { c.goBack(1, 0, now, now) })
}

func TestAClientGoesBackOnceItsValidatorIsReady(t *testing.T) {
	chain := ordinaryChain()
	var isWell atomic.Bool
	var asked atomic.Int64
	near := &validator{chain: chain}
	near.tamper = func(context.Context, *showing) error {
		if !isWell.Load() {
			return errors.New("it is down")
		}
		return nil
	}
	near.status = func() *pb.GetStatusResponse {
		isWell.Store(asked.Add(1) > 1)
		return &pb.GetStatusResponse{HasBook: isWell.Load(), BookHeight: 1}
	}
	c := connectTo(t, hasty, near, &validator{chain: chain})
	askedByReturn := make(chan int64, 100)
	c.config.Trace.Moved = func(_, to int, reason error) {
		if errors.Is(reason, ErrNearerIsReady) && to == 0 {
			askedByReturn <- asked.Load()
		}
	}
	require.NoError(t, c.Connect(deadline(t)))
	chain.commit(contents{})
	select {
	case count := <-askedByReturn:
		require.Greater(t, count, int64(1), "it went back to a validator with no book")
	case <-deadline(t).Done():
		t.Fatal("it never went back")
	}
}

func TestGoingBackKeepsEnvelopesInOrderAndLosesNoOutcome(t *testing.T) {
	chain := ordinaryChain()
	near, far := &validator{chain: chain}, &validator{chain: chain}
	c := awayFromHome(t, near, far)
	var failures atomic.Int64
	c.config.Trace.Failed = func(int, error) { failures.Add(1) }
	settled := send(t, c, Place(bid))
	chain.commit(contents{statements: among(settled.opening(block.Outcome{Status: block.Filled}))})
	expect(t, settled.Wait, ending{height: 2, status: block.Filled})

	tickets := []*Ticket{send(t, c, Place(bid)), send(t, c, Place(bid))}
	c.goHome()
	for range 20 {
		later, err := c.SendAsync(deadline(t), Place(bid))
		require.NoError(t, err)
		tickets = append(tickets, later...)
	}
	var outcomes []block.Outcome
	for _, ticket := range tickets {
		require.Equal(t, ticket.ID, (<-near.received).Nonce)
		outcomes = append(outcomes, ticket.opening(block.Outcome{Status: block.Filled}))
	}
	chain.commit(contents{statements: among(outcomes...)})
	for _, ticket := range tickets {
		expect(t, ticket.Wait, ending{height: 3, status: block.Filled})
	}
	require.Zero(t, failures.Load())
	require.Equal(t, []int64{1, 1, 0}, []int64{near.sessions.Load(), far.sessions.Load(), near.calls.Load()})
}

func TestACancelThatAwaitsItsReceiptGoesBackWithTheClient(t *testing.T) {
	chain := ordinaryChain()
	near, far := &validator{chain: chain}, &validator{chain: chain, cancelsAssured: make(chan struct{})}
	c := awayFromHome(t, near, far)
	tickets, err := c.SendAsync(deadline(t), Cancel(1))
	require.NoError(t, err)
	<-far.received
	c.goHome()
	require.Equal(t, envelope.Cancel, (<-near.received).Actions[0].Kind)
	require.NoError(t, tickets[0].Received(deadline(t)))
	require.Zero(t, c.preferred.Load())
}

func TestAClientThatGoesBackToADeadValidatorLeavesAgain(t *testing.T) {
	chain := ordinaryChain()
	near, far := &validator{chain: chain}, &validator{chain: chain}
	c := awayFromHome(t, near, far)
	near.stop()
	c.goHome()
	order := send(t, c, Place(bid))
	chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Filled}))})
	expect(t, order.Wait, ending{height: 2, status: block.Filled})
	require.EqualValues(t, 1, c.preferred.Load())
}

func TestOnlyAFalseProofCountsAsALie(t *testing.T) {
	for reason, want := range map[error]homing.Fault{
		errors.Join(ErrStalled, badProof("forged")): homing.Lied,
		errDoubted: homing.Mishandled, ErrNoOutcome: homing.Mishandled, ErrSlow: homing.Failed, ErrStalled: homing.Failed,
	} {
		require.Equal(t, want, faultOf(reason), reason)
	}
}

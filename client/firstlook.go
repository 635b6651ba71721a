package client

// A given-up block keeps its true commit, and a node that has missed the rollback still serves it. Only a later header
// shows that. So a Client whose first block is not recent hears all its nodes before it believes that block.

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A firstLook is made once in a Client's life, if at all.
type firstLook struct {
	once sync.Once
	done chan struct{}
}

// isTooNewToBeGivenUp judges by our own clock. No restart is quicker than that.
func isTooNewToBeGivenUp(at unit.Time) bool {
	return time.Since(at.Clock()) <= genesis.EpochGap.Duration()
}

// lookBeforeBelieving comes before the check of a header.
func (c *Client) lookBeforeBelieving(ctx context.Context, signedHeader []byte) error {
	if c.head.Load() > 0 || isTooNewToBeGivenUp(c.config.Verifier.Place().Time) {
		return nil
	}
	shown, isWellFormed := c.claimedPlace(signedHeader)
	if !isWellFormed || isTooNewToBeGivenUp(shown.Time) {
		return nil
	}
	look := &c.firstLook
	look.once.Do(func() {
		look.done = make(chan struct{})
		go func() {
			defer close(look.done)
			c.hearLaterTimelines(shown)
		}()
	})
	select {
	case <-look.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// hearLaterTimelines asks all nodes at once for their newest blocks, and proves those that may give a block up. The node that
// has shown the old block is among them, since that block says nothing of later restarts. It waits for no more once one is recent.
// It takes half the patience at most, so that the call that waits for it can still succeed.
func (c *Client) hearLaterTimelines(shown timeline.Place) {
	ctx, cancel := context.WithTimeout(c.life, c.config.Patience/2)
	defer cancel()
	var asking sync.WaitGroup
	for _, conn := range c.conns {
		asking.Go(func() {
			proof := conn.newestProof(ctx)
			newest, isWellFormed := c.claimedPlace(proof.GetSignedHeader())
			isRecent := isTooNewToBeGivenUp(newest.Time)
			if !isWellFormed || !isRecent && !newest.Follows(shown) {
				return
			}
			if _, err := conn.checkRun(ctx, []*halyardv1.BlockProof{proof}, 0); err == nil && isRecent {
				cancel()
			}
		})
	}
	asking.Wait()
}

// claimedPlace checks no signature.
func (c *Client) claimedPlace(signedHeader []byte) (_ timeline.Place, isWellFormed bool) {
	header, err := handover.ParseHeader(c.config.Genesis.ChainID, signedHeader)
	if err != nil {
		return timeline.Place{}, false
	}
	return timeline.PlaceOf(&header, header.Hash()), true
}

// newestProof is the unchecked proof of the node's newest block, even in a halt. It is nil if the node gives none.
func (c *Conn) newestProof(ctx context.Context) *halyardv1.BlockProof {
	status, err := c.API().GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{}))
	if err != nil {
		return nil
	}
	request := &halyardv1.GetBlockRequest{Height: status.Msg.Height, Format: halyardv1.Format_FORMAT_PROVED, HeaderOnly: true}
	response, err := c.API().GetBlock(ctx, connect.NewRequest(request))
	if err != nil {
		return nil
	}
	return response.Msg.Block.GetProof()
}

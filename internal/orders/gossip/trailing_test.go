package gossip

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// trail leaves one validator's book behind until it parks what is pushed to it.
func (net *network) trail(laggard int, others ...int) {
	for range 2 {
		net.block(others[0], others...)
		net.follow(others...)
		time.Sleep(parkAfter.Duration() * 2 / 3)
	}
	net.block(others[0], others...)
	net.follow(others...)
	net.awaitHeld(laggard)
}

// awaitHeld waits until a validator has all the batches of the committed blocks.
func (net *network) awaitHeld(i int) {
	for height := 1; height < len(net.cuts); height++ {
		net.read(i, net.cuts[height-1], net.cuts[height], i)
	}
}

func TestTrailingBookVerifiesNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	laggard := net.nodes[3]
	net.trail(3, 0, 1, 2)

	before := laggard.Stats()
	for range 5 {
		net.block(0, 0, 1, 2)
		net.follow(0, 1, 2)
	}
	net.awaitHeld(3)
	after := laggard.Stats()
	if kept, vouched := after.Kept-before.Kept, after.Vouched-before.Vouched; kept != 15 || vouched != 15 {
		t.Errorf("it kept %d batches and took %d of them unverified, want 15 of 15", kept, vouched)
	}
	err := laggard.Judge(net.cuts[net.height()-1], net.cut(), nil)
	if !errors.Is(err, lane.ErrUnverified) {
		t.Errorf("its judgement of a cut that it has not verified is %v", err)
	}

	parked := net.publish(0, 1, 2)
	meshtest.Eventually(t, "the batches have come", func() bool { return laggard.Stats().Received >= after.Received+3 })
	net.follow(3)
	if err := laggard.Judge(net.cut(), net.choose(3, parked...), nil); err != nil {
		t.Errorf("with its book current, it cannot judge a cut: %v", err)
	}
}

// Bug 2400.
func TestABookThatIsOneSlowBlockBehindStillVerifies(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.block(0, 0, 1, 2)
	net.follow(0, 1, 2)
	time.Sleep(parkAfter.Duration() * 4 / 3)
	net.block(0, 0, 1, 2)
	net.follow(0, 1, 2)
	net.awaitHeld(3)

	before := net.nodes[3].Stats().Kept
	net.publish(0, 1, 2)
	meshtest.Eventually(t, "the new batches are verified", func() bool { return net.nodes[3].Stats().Kept >= before+3 })
}

// Bug 109. A validator with no book reads a block's batches in order to save them, before any block has vouched for them.
func TestAParkedBatchCanBePulledFromItsOrigin(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.trail(3, 0, 1, 2)
	net.nodes[1].stop()
	net.nodes[2].stop()

	received := net.nodes[3].Stats().Received
	parked := net.publish(0)
	meshtest.Eventually(t, "the batch has come", func() bool { return net.nodes[3].Stats().Received > received })
	if got := net.read(3, net.cut(), net.choose(0, parked...), 3); !slices.Equal(got, parked) {
		t.Errorf("it read %v, not %v", got, parked)
	}
}

func TestTrailingBookStillFindsAVoidBatch(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.nodes[2].stop()
	net.trail(3, 0, 1)

	liar := net.liar(2)
	net.hand(liar.Next(1, lanetest.Orders(100, 1)), 0, 1, 3)
	net.hand(liar.Next(2, lanetest.Tampered(101)), 0, 1, 3)
	meshtest.Eventually(t, "the void batch is held", func() bool { return net.nodes[0].Stats().Void == 1 })
	from := net.cut()
	net.commit(0, net.choose(0, 100))
	if net.cut()[2] != liar.Tip {
		t.Fatal("the block does not read the void batch")
	}
	if got := net.read(3, from, net.cut(), 0); !slices.Equal(got, []unit.ID{100}) {
		t.Errorf("the trailing book read %v, want only the envelope that was signed", got)
	}
}

func TestAParkedBatchIsDecodedOnce(t *testing.T) {
	net := newNetwork(t, 4, nil)
	node, batch := net.nodes[0], net.liar(1).Next(1, lanetest.Cancels(1, 3))
	node.mu.Lock()
	node.parking = true
	node.mu.Unlock()
	net.hand(batch, 0)
	node.mu.Lock()
	overheard := node.inbox.find(batch.Hash).checked.Contents.Envelopes[0]
	node.mu.Unlock()

	from, to := net.cut(), block.Cut{1: batch.Tip(), 3: {}}
	node.Committed(1, net.ledger.at(to), []block.Usage{1: {Sound: true}, 3: {}}, 0)
	if span := net.span(0, from, to, 0); span.Envelopes[0] != overheard {
		t.Error("the book is given another decoding of it")
	}
}

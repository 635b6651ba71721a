package gossip

import (
	"crypto/ed25519"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A lonePublisher is validator 0 of 60. The test plays its peers and its blocks.
type lonePublisher struct {
	*Publisher
	t     *testing.T
	nonce unit.ID
}

// Of loneAmong validators, the origin and loneHolders peers must hold a cancel. That leaves the f+1 that may lag.
const loneAmong, loneHolders = 60, 39

// underProtocol3 has a validator's network founded with that protocol.
func underProtocol3(cfg *Config) {
	g := *cfg.Genesis
	g.Upgrade.Founding = genesis.Protocol3
	cfg.Genesis = &g
}

func newLonePublisher(t *testing.T) *lonePublisher {
	keys := make([]ed25519.PrivateKey, loneAmong)
	for i := range keys {
		keys[i] = testkit.Key(strconv.Itoa(i))
	}
	cfg := &Config{Genesis: genesisOf(keys), Key: keys[0], DirectRate: DefaultDirectRate}
	underProtocol3(cfg)
	p := &lonePublisher{Publisher: newPublisher(cfg, time.Now()), t: t, nonce: unit.ID(unit.TimeOf(time.Now()))}
	p.commit(block.Tip{})
	return p
}

func (p *lonePublisher) commit(tip block.Tip) {
	ledger := ampleLedger(loneAmong)
	ledger.cut[0] = tip
	p.committed(1, ledger, nil, 0, 0)
}

// cancel seals an envelope of so many cancels into a batch of its own.
func (p *lonePublisher) cancel(count int) (*envelope.Envelope, block.Tip) {
	return p.seal(lanetest.Cancels(p.nonce, count))
}

func (p *lonePublisher) seal(e *envelope.Envelope) (*envelope.Envelope, block.Tip) {
	p.nonce += unit.ID(len(e.Actions))
	require.NoError(p.t, p.Publish(e))
	batches, _ := p.sealWaiting(true)
	require.Len(p.t, batches, 1)
	return e, batches[0].Tip()
}

// spread has peers 1 to last advertise the lane up to tip.
func (p *lonePublisher) spread(last unit.Validator, tip block.Tip) {
	for peer := range last {
		p.heldBy(peer+1, place{tip.Incarnation, tip.Number})
	}
}

func (p *lonePublisher) require(want admission.Standing, e *envelope.Envelope, when string) {
	p.t.Helper()
	got, _ := p.Standing(e.Fingerprint)
	require.Equal(p.t, want, got, when)
}

// pastItsStart has a block read the first batch of this run.
func (p *lonePublisher) pastItsStart() *lonePublisher {
	_, tip := p.cancel(1)
	p.commit(tip)
	return p
}

func TestACancelIsAssuredOnceMoreHoldItThanCanFail(t *testing.T) {
	p := newLonePublisher(t).pastItsStart()
	first, tip := p.cancel(1)
	second, _ := p.cancel(1)
	p.spread(loneHolders-1, tip)
	p.require(admission.Pending, first, "f+2 lack it")

	p.heldBy(1, place{})
	p.heldBy(loneHolders, place{tip.Incarnation, tip.Number})
	p.heldBy(loneHolders+1, place{tip.Incarnation - 1, tip.Number})
	p.require(admission.Pending, first, "one more holds it, one has lost it, and one has only an earlier run")

	_, changed := p.Standing(first.Fingerprint)
	p.spread(loneHolders, tip)
	p.require(admission.Assured, first, "f+1 lack it")
	p.require(admission.Pending, second, "they hold only the batch before")
	<-changed
}

func TestAReplacementOfAGuardIsAssuredOnlyByABlockThatHeedsIt(t *testing.T) {
	p := newLonePublisher(t).pastItsStart()
	timely, _ := p.seal(lanetest.ReplacementOfAGuard(p.nonce))
	late, tip := p.seal(lanetest.ReplacementOfAGuard(p.nonce))
	p.spread(loneAmong-1, tip)
	p.commit(tip)
	p.require(admission.Pending, timely, "the book has yet to follow its block")

	_, changed := p.Standing(timely.Fingerprint)
	p.Unheeded([]*envelope.Envelope{late})
	p.Took(p.nonce.Time(), []*envelope.Envelope{timely, late}, nil, nil)
	for len(p.bookNews) > 0 {
		(<-p.bookNews)()
	}
	p.require(admission.Assured, timely, "the block has heeded it")
	p.require(admission.Doubtful, late, "the block has not")
	<-changed
}

func TestACancelBeyondTheQuotaIsAssuredOnlyOnceBlocksHaveMadeRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newLonePublisher(t).pastItsStart()
		first, firstTip := p.cancel(100)
		last, tip := p.cancel(100)
		for p.writer.WithinQuota() {
			time.Sleep(time.Millisecond)
			last, tip = p.cancel(100)
		}
		p.spread(loneAmong-1, tip)
		p.require(admission.Assured, first, "within the quota")
		p.require(admission.Pending, last, "beyond it")
		p.commit(firstTip)
		p.require(admission.Assured, last, "a block has read the first batch")
	})
}

func TestNoCancelIsAssuredUntilABlockHasReadThisRun(t *testing.T) {
	p := newLonePublisher(t)
	first, firstTip := p.cancel(1)
	second, tip := p.cancel(1)
	p.spread(loneAmong-1, tip)
	p.require(admission.Pending, first, "batches of earlier runs may come first")
	p.commit(firstTip)
	p.require(admission.Assured, second, "a block has read this run")
}

func TestALaneIsLateWhileACancelHasWaitedInVain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newLonePublisher(t).pastItsStart()
		e, tip := p.cancel(1)
		time.Sleep(admission.AssuranceWait)
		require.False(t, p.LaneIsLate())
		time.Sleep(time.Millisecond)
		require.True(t, p.LaneIsLate())
		p.commit(tip)
		require.False(t, p.LaneIsLate())
		p.require(admission.Assured, e, "it has committed, though no advert came")
	})
}

func TestAdvertsAssureACancelWhileNoBlockCommits(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, underProtocol3)
	net.block(1, 0)
	net.nodes[2].stop()
	net.nodes[3].stop()
	e := lanetest.Cancels(net.nonce+1, 1)
	require.NoError(t, net.nodes[0].Publish(e))
	meshtest.Eventually(t, "the cancel is assured", func() bool {
		standing, _ := net.nodes[0].Standing(e.Fingerprint)
		return standing == admission.Assured
	})
}

func TestNoCancelIsAssuredWhileThoseWhoLackItGoOnCommitting(t *testing.T) {
	p := newLonePublisher(t)
	_, before := p.cancel(1)
	p.spread(loneAmong-1, before)
	p.commit(before)
	e, tip := p.cancel(1)
	p.commit(before)
	const f = 19
	p.spread(f, tip)
	p.require(admission.Pending, e, "f+1 hold it, and the rest can witness a block without it")
}

func TestEveryBlockNeedsAHolderAndFailuresLeaveEnough(t *testing.T) {
	for n := 1; n <= 150; n++ {
		validators := slices.Repeat(genesis.Validators{{Power: 1}}, n)
		holders, f := enoughHolders(validators), validators.OneHonest()-1
		require.Less(t, int64(n)-holders, validators.TwoHonest(), "of %d", n)
		require.Greater(t, holders, f, "of %d", n)
		require.LessOrEqual(t, holders, int64(n)-f, "of %d", n)
	}
}

func TestAHolderObjectsOnlyToTheOmissionOfAnOldBatchThatMayBeAssured(t *testing.T) {
	const among = 7 // of which four must hold it
	for name, c := range map[string]struct {
		peers   unit.Validator
		age     unit.Time
		objects bool
	}{
		"it is old and assured": {3, tooLong, true},
		"too few hold it":       {2, tooLong, false},
		"it is recent":          {3, lane.LevelTolerance, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			nodes := steppedWith(among, underProtocol3)
			holder := nodes[0]
			pushNew(t, nodes[honestLane], lanetest.Cancels)
			holder.verifyRound(1, roundWork)
			for peer := range c.peers {
				holder.onAdvert(peer+1, new(holder.ownAdvert()))
			}
			time.Sleep(c.age.Duration())
			pushNew(t, nodes[lyingLane], lanetest.Orders)
			holder.verifyRound(1, roundWork)
			from := make(block.Cut, among)
			cut := holder.Choose(from, nil, lane.MaxBlockWork)
			require.False(t, holder.PassesAssured(from, cut, nil), "%s, and the cut reads it", name)
			cut[honestLane] = from[honestLane]
			require.Equal(t, c.objects, holder.PassesAssured(from, cut, nil), name)
		})
	}
}

func TestACancelThatABlockTookTooSoonIsDoubtedAndCarriedAgain(t *testing.T) {
	p := newLonePublisher(t).pastItsStart()
	e, tip := p.cancel(1)
	ledger := datedLedger{ampleLedger(loneAmong), e.Nonce.Time() - p.cfg.Genesis.Rules.NonceAhead - 1}
	ledger.cut[0] = tip
	p.committed(2, ledger, nil, 0, 0)
	p.Took(ledger.time, []*envelope.Envelope{e}, nil, nil)
	(<-p.bookNews)()
	p.tick(0, 0, false)
	p.require(admission.Doubtful, e, "no block can heed it yet")

	ledger.time++
	p.committed(3, ledger, nil, 0, 0)
	p.tick(0, 0, false)
	batches, _ := p.sealWaiting(true)
	require.Len(t, batches, 1)
	require.Equal(t, e.Fingerprint, batches[0].Contents.Envelopes[0].Fingerprint)
}

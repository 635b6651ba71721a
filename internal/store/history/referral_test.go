package history

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// twiceAway is a node that keeps 10 blocks. It joined late, and was later away for longer than that.
func twiceAway(peer *validator, options Options) *validator {
	c, usual := peer.chain, referralPatience
	referralPatience = time.Hour // however slow the machine
	c.t.Cleanup(func() { referralPatience = usual })
	v := c.validator(options)
	v.keepBlocks = 10
	for range 2 {
		c.grow(30)
		v.jumpWith(options).Store(true)
		v.causeOfGapOnceItIsTooOld()
	}
	peer.follow()
	return v
}

func listsAlike[S, T any](t *testing.T, got, want func(context.Context, S, Page) (List[T], error), subject S, p Page) {
	t.Helper()
	truth, _ := all(t, want, subject, p)
	own, gaps := all(t, got, subject, p)
	require.Less(t, len(own), len(truth))
	require.Equal(t, []Cause{Missed}, causes(gaps))
	p.AsksPeers = true
	items, gaps := all(t, got, subject, p)
	require.Empty(t, gaps)
	require.Equal(t, truth, items)
}

func TestThePeersMakeAListWholeAcrossGapsThatWillNotBeMended(t *testing.T) {
	peer := newChain(t, 9, minute).validator(forever).run()
	v := twiceAway(peer, peer.askedBy(forever))
	for _, p := range []Page{{Limit: MaxLimit}, {Limit: 13}, {Limit: 13, Oldest: true}} {
		listsAlike(t, v.Fills, peer.Fills, ana, p)
		listsAlike(t, v.Trades, peer.Trades, 0, p)
		listsAlike(t, v.Orders, peer.Orders, ana, p)
		listsAlike(t, v.Transfers, peer.Transfers, ana, p)
		listsAlike(t, v.FundingPayments, peer.FundingPayments, ana, p)
	}
	fills, gaps := all(t, v.Fills, unit.Address{1}, Page{AsksPeers: true})
	require.Empty(t, fills)
	require.Empty(t, gaps, "an account that never traded")
}

func TestAGapStaysUntilThePeersVouchForIt(t *testing.T) {
	c, options := newChain(t, 9, minute), forever
	peer := c.validator(forever).run()
	var isHeard atomic.Bool
	options.AskPeers = func(ctx context.Context, question []byte) ([]byte, bool) {
		if !isHeard.Load() {
			return nil, false
		}
		return peer.Answer(ctx, question), true
	}
	v := twiceAway(peer, options)
	gaps := func() []Gap { return must(v.Fills(t.Context(), ana, Page{Limit: MaxLimit, AsksPeers: true})).Gaps }
	require.Len(t, gaps(), 2)
	isHeard.Store(true)
	hurried, mustWait := coldstore.Forbid(t.Context())
	require.Len(t, must(v.Fills(hurried, ana, Page{Limit: MaxLimit, AsksPeers: true})).Gaps, 2)
	require.True(t, mustWait(), "a query that others wait for is to be run again")
	require.Empty(t, gaps())
	isHeard.Store(false)
	require.Empty(t, gaps(), "the answers are remembered")

	ask := func(of *validator, k kind, to unit.Time) []byte {
		q := referral{series{k, ana}, Page{From: 1, To: to, Limit: MaxLimit}}
		return of.Answer(t.Context(), q.Append([]byte{block.AboutEntries}))
	}
	now := c.state.Time()
	require.NotNil(t, ask(peer, accountFills, now))
	require.Nil(t, ask(v, accountFills, now), "a node vouches for its own gap")
	require.Nil(t, ask(peer, accountFills, now+1), "it vouches for a time to come")
	require.Nil(t, ask(peer, 200, now))
	peer.stopRun()
	peer.check(peer.prune(now + unit.Time(forever.Keep.Microseconds()) + day))
	require.Nil(t, ask(peer, accountFills, now), "it vouches for what it has pruned")
}

func TestAPeerDoesNotVouchForUnfilledOrdersThatItHasPruned(t *testing.T) {
	c, brief := newChain(t, 9, minute), forever
	brief.KeepUnfilled = 24 * time.Hour
	peer := c.validator(brief).run()
	v := twiceAway(peer, peer.askedBy(forever))
	peer.stopRun()
	peer.check(peer.prune(c.state.Time() + 2*day))

	p := Page{Limit: MaxLimit, AsksPeers: true}
	require.Empty(t, must(v.Fills(t.Context(), ana, p)).Gaps)
	require.Equal(t, []Cause{Missed}, causes(must(v.Orders(t.Context(), ana, p)).Gaps))
}

func TestThePeersMakeAListWholeAcrossDamage(t *testing.T) {
	peer := newChain(t, 9, minute).validator(forever).run()
	v := twiceAway(peer, peer.askedBy(forever))
	p := Page{Limit: MaxLimit, AsksPeers: true}
	whole := must(v.Fills(t.Context(), ana, p))
	require.Empty(t, whole.Gaps)

	v.stopRun()
	s := v.fills
	s.progress = s.damagedIn([]hole{{Gap: Gap{truncate(s.first, lasting.epoch), s.time, Missed}}})
	got := must(v.run().Fills(t.Context(), ana, p))
	require.Empty(t, got.Gaps, "the damage stays a gap")
	require.Equal(t, whole, got)
}

func TestSmallPagesAcrossDamageAreNotCutShort(t *testing.T) {
	peer := newChain(t, 9, minute).validator(forever).run()
	v := twiceAway(peer, peer.askedBy(forever))
	peer.chain.grow(8)
	peer.follow()
	v.follow().stopRun()
	for _, s := range v.streams() {
		s.progress = s.damagedIn([]hole{{Gap: Gap{truncate(s.first, lasting.epoch), s.time, Missed}}})
	}
	v.run()
	listsAlike(t, v.Fills, peer.Fills, ana, Page{Limit: 7})
	listsAlike(t, v.Orders, peer.Orders, ana, Page{Limit: 13, Oldest: true})
}

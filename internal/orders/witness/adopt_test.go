package witness

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// allAreOwed is gossip with a floor beyond any cut.
type allAreOwed struct{ Lanes }

func (allAreOwed) FloorsAt(floor.Instant) block.Cut { return block.Cut{{Incarnation: 1 << 62}} }

func TestWhenRoundOneNamesTheOpenersCutAgain(t *testing.T) {
	t.Parallel()
	type setting struct {
		protocol   genesis.Protocol
		outlook    Outlook
		age, match time.Duration
	}
	for name, c := range map[string]struct {
		set    func(*setting)
		change func(*validator)
		want   bool
	}{
		"its match was long":      {want: true},
		"its match was short":     {set: func(s *setting) { s.match = longMatch / 2 }},
		"it is old":               {set: func(s *setting) { s.age = openersCutLife }},
		"voters may be older":     {set: func(s *setting) { s.protocol = genesis.Protocol4 }},
		"other turns were wasted": {set: func(s *setting) { s.outlook.FollowsOpener = false }},
		"it is below the floors":  {change: func(v *validator) { v.Lanes = allAreOwed{v.Lanes} }},
		"it has not spread":       {change: func(v *validator) { v.Lanes = nothingHasSpread{v.Lanes} }},
		"own cuts have been lost": {change: func(v *validator) { v.ownCuts.lostAt[1] = time.Now() }},
		"the opener asked again":  {change: func(v *validator) { v.desks[0].hear(&Request{slot: slotAfter(v.Head.Load())}) }},
	} {
		s := setting{
			protocol: genesis.Protocol5, match: longMatch,
			outlook: Outlook{FailedRounds: 1, MustBeCareful: true, FollowsOpener: true, Proposers: []int{0, 1, 2, 3}},
		}
		if c.set != nil {
			c.set(&s)
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetworkOf(t, s.protocol)
			opener, v := n.validators[0], n.validators[1]
			head := opener.Head.Load()
			q := Request{slot: slotAfter(head), Cut: opener.cutAfter(head), Time: unit.TimeOf(time.Now().Add(-s.age))}
			if err := n.ask(q, time.Minute); err != nil {
				t.Fatal(err)
			}
			matched := *v.desks[0].of(1).firstMatch.Load()
			matched.began = matched.ended.Add(-s.match)
			v.desks[0].of(1).firstMatch.Store(&matched)
			v.outlook.Store(s.outlook)
			if v.Lanes = (allHasSpread{v.Lanes}); c.change != nil {
				c.change(v)
			}
			got, _ := v.nextRequest(head)
			if isTooSlowToTell := s.age == 0 && time.Since(q.Time.Clock()) >= openersCutLife; got.isSameAs(&q) != c.want && !isTooSlowToTell {
				t.Errorf("that it is named again is %v", !c.want)
			}
		})
	}
}

func TestACutThatIsNamedAgainKeepsTheTimeOfItsMatch(t *testing.T) {
	n := newNetwork(t)
	v, now := n.validators[2], time.Now()
	named := func(proposer int, cutTime unit.Time, took time.Duration) {
		v.desks[proposer].of(1).firstMatch.Store(&timedMatch{1, now.Add(-took), now, &Request{slot: n.first(), Time: cutTime}})
	}
	named(0, 7, time.Second)
	named(1, 7, 0)
	named(3, 8, 0)
	if again, other := v.MatchTime(1, 1), v.MatchTime(3, 1); again != time.Second || other != 0 {
		t.Errorf("the same cut earns %v, and another %v", again, other)
	}
}

func TestOnlyRoundOneMayUseWhenTheOpenersCutWasHeard(t *testing.T) {
	proposers := []int{3, 1, 2, 0}
	for _, c := range []struct {
		announcer int
		round     int32
		isFair    bool
	}{{3, 1, true}, {3, 2, false}, {2, 1, false}} {
		g := testkit.Genesis(4, 1)
		state, lanes := ledger.New(g), &oneFloor{tip: block.Tip{Number: 5}}
		outlook := func(unit.Height) Outlook { return Outlook{Proposers: slices.Clone(proposers)} }
		s := New(Config{Genesis: g, Lanes: lanes, Control: deafMesh{}, Head: watch.New(voter.Head{State: state}), Outlook: outlook})
		q := Request{slot: slot{1, state.Root()}, Time: unit.TimeOf(time.Now().Add(-time.Hour)), Cut: block.Cut{{Number: 4}, {}, {}, {}}}
		s.desks[c.announcer].hear(&q)
		lanes.now = 10 * floor.Grace
		txs := block.Txs(&block.Header{Height: 1, Parent: q.Parent, Time: q.Time}, (&block.Body{Cut: q.Cut}).Append(nil), nil)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if s.AwaitFair(ended, 1, c.round, proposers[c.round], txs) != c.isFair {
			t.Errorf("that the cut of validator %d is fair in round %d is %v", c.announcer, c.round, !c.isFair)
		}
	}
}

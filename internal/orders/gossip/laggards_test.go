package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// holdingTwoEach returns validator 0 of 7, which has two batches of each other lane. They came three hours and one hour ago.
// The peers advertise so many of them, or are not heard if that is negative.
func holdingTwoEach(t *testing.T, advertised [6]int) *Gossip {
	const size, hour = 7, 3600 * unit.Second
	g := told(t)
	for v := 1; v < size; v++ {
		origin := lanetest.Origin{Self: unit.Validator(v), Key: testkit.ValidatorKey(v), Tip: block.Tip{Incarnation: 1}}
		for _, age := range []unit.Time{3 * hour, hour} {
			g.store.Add(lane.Checked{Batch: origin.Next(0), Verdict: lane.Sound}, lane.Direct, g.now()-age)
		}
		peer, count := &g.peers[v], advertised[v-1]
		peer.advertised = 0
		if count >= 0 {
			peer.heads = slices.Repeat([]place{{1, uint64(count)}}, size)
			peer.heads[v] = place{1, 2}      // It has all of its own lane.
			peer.advertised = g.now() + hour // however slow the machine
		}
	}
	return g
}

// Two of seven may lie, and a block needs four validators to save it.
func TestACutCanStopAtWhatEnoughValidatorsHold(t *testing.T) {
	const ever = 24 * time.Hour
	for name, c := range map[string]struct {
		advertised [6]int
		longest    time.Duration
		read       uint64 // of every lane
		silent     []int  // those that do not vote, or nil if that is not known
	}{
		"nobody lags":                     {[6]int{2, 2, 2, 2, 2, 2}, ever, 2, nil},
		"one lags":                        {[6]int{2, 2, 2, 2, 2, 0}, ever, 2, nil},
		"two are down":                    {[6]int{2, 2, 2, 2, -1, -1}, ever, 2, nil},
		"two lag, and two others may lie": {[6]int{2, 2, 2, 2, 1, 0}, ever, 1, nil},
		"two lag, and two are down":       {[6]int{2, 2, 1, 1, -1, -1}, ever, 1, nil},
		"liars advertise nothing":         {[6]int{2, 2, 2, 2, 0, 0}, 2 * time.Hour, 1, nil},
		"liars only pretend to lag":       {[6]int{2, 2, 2, 2, 0, 0}, ever, 2, []int{}},
		"two lag, and one does not vote":  {[6]int{2, 2, 2, 2, 1, 0}, ever, 2, []int{1}},
		"two lag, and two do not vote":    {[6]int{2, 2, 2, 2, 1, 0}, ever, 1, []int{1, 2}},
		"too few are known to vote":       {[6]int{2, 2, 2, 2, 2, 2}, ever, 2, []int{1, 2, 3, 4, 5, 6}},
	} {
		g := holdingTwoEach(t, c.advertised)
		from := make(block.Cut, len(g.peers))
		var voters []bool
		for v := 0; c.silent != nil && v < len(from); v++ {
			voters = append(voters, !slices.Contains(c.silent, v))
		}
		credits := g.OnlyHeld(from, slices.Repeat(lane.Credits{lane.MaxBlockWork}, len(from)), voters, c.longest)
		cut := g.Choose(from, credits, lane.MaxBlockWork)
		if slices.ContainsFunc(cut[1:], func(tip block.Tip) bool { return tip.Number != c.read }) {
			t.Errorf("if %s, the cut is %v; want %d batches of each lane", name, cut, c.read)
		}
		if err := g.Judge(from, cut, nil); err != nil {
			t.Errorf("if %s: %v", name, err)
		}
	}
}

// With a third down and a third lagging, no lane is held by most validators. A busy honest lane that had once
// come late was then left out of every cut for two minutes, and all the witnesses refused those cuts.
func TestAHeldBackLaneIsReadIfMostWitnessesWouldInsistOnIt(t *testing.T) {
	for name, c := range map[string]struct {
		advertised [6]int
		isRead     bool
	}{
		"two lag, and two are down":       {[6]int{5, 5, 0, 0, -1, -1}, true},
		"two liars and one other have it": {[6]int{5, 5, 1, 1, 1, 1}, false},
	} {
		g := holdingTwoEach(t, c.advertised)
		from := g.Choose(make(block.Cut, len(g.peers)), slices.Repeat(lane.Credits{12}, len(g.peers)), lane.MaxBlockWork)
		if from[1].Number != 1 {
			t.Fatalf("the parent's cut is %v, and should read one batch of each lane", from)
		}
		head, _ := g.store.Head(1)
		busy := lanetest.Origin{Self: 1, Key: testkit.ValidatorKey(1), Tip: head}
		for range 3 {
			full := busy.Next(0, slices.Repeat([]*envelope.Envelope{lanetest.Cancels(1, 128)}, 14)...)
			g.store.Add(lane.Checked{Batch: full, Verdict: lane.Sound}, lane.Direct, g.now()-60*unit.Second)
		}
		g.peers[0].advert = g.ownAdvert()
		g.peers[1].heads[1] = place{1, busy.Tip.Number}
		g.noteWithheld([]unit.Validator{1}, slowPull)
		cut := g.Choose(from, slices.Repeat(lane.Credits{lane.MaxBlockWork}, len(from)), lane.MaxBlockWork)
		if got := cut[1] == busy.Tip; got != c.isRead {
			t.Errorf("if %s, that the lane's old batches are read is %v", name, got)
		}
	}
}

func TestWhileAThirdLagsALaneThatMostAreGettingIsNotHeldBack(t *testing.T) {
	for lagging, advertised := range map[int][6]int{2: {2, 2, 2, 2, 0, 0}, 3: {2, 2, 2, 0, 0, 0}} {
		g := holdingTwoEach(t, advertised)
		head, _ := g.store.Head(1)
		origin := lanetest.Origin{Self: 1, Key: testkit.ValidatorKey(1), Tip: head}
		g.store.Add(lane.Checked{Batch: origin.Next(0), Verdict: lane.Sound}, lane.Direct, g.now()+3600*unit.Second)
		g.peers[0].advert = g.ownAdvert()
		g.noteWithheld([]unit.Validator{1}, slowPull)
		cut := g.Choose(make(block.Cut, 7), slices.Repeat(lane.Credits{lane.MaxBlockWork}, 7), lane.MaxBlockWork)
		if isRead := cut[1] == origin.Tip; isRead != (lagging == 3) {
			t.Errorf("with %d of 7 lagging, that a batch which has not spread is read is %v", lagging, isRead)
		}
	}
}

func TestOnlyALaneThatSpoilsASecondCutIsHeldBackForLong(t *testing.T) {
	g := told(t)
	for i, want := range []unit.Time{firstHold, withheldMemory} {
		before := g.now()
		g.noteWithheld([]unit.Validator{1}, slowPull)
		if until := g.peers[1].withholdsUntil; until < before+want || until > g.now()+want {
			t.Errorf("after cut %d it is held back for %v", i+1, (until - before).Duration())
		}
		g.peers[1].withholdsUntil = g.now() - unit.Second
	}
}

// BenchmarkCarefulCutAfterAHalt is what a proposer does before it can ask for witnesses, among 60 validators whose lanes
// have grown for 85 s. The others wait 350 ms for that and the match.
func BenchmarkCarefulCutAfterAHalt(b *testing.B) {
	const size, batches = 60, 85 * 25
	g := &Gossip{holdings: &holdings{cfg: Config{Genesis: &genesis.Genesis{}}, started: time.Now(), store: lane.NewStore(size), peers: newPeers(size)}, puller: new(puller)}
	g.puller.holdings = g.holdings
	for v := range size {
		g.cfg.Genesis.Validators = append(g.cfg.Genesis.Validators, genesis.Validator{Power: 1})
		origin := lanetest.Origin{Self: unit.Validator(v), Key: testkit.ValidatorKey(v), Tip: block.Tip{Incarnation: 1}}
		for range batches {
			g.store.Add(lane.Checked{Batch: origin.Next(0), Verdict: lane.Sound}, lane.Direct, g.now()-60*unit.Second)
		}
		g.peers[v].heads, g.peers[v].advertised = slices.Repeat([]place{{1, batches}}, size), g.now()+3600*unit.Second
	}
	from, credits := make(block.Cut, size), slices.Repeat(lane.Credits{lane.MaxBlockWork}, size)
	for b.Loop() {
		g.OnlySpread(from, g.OnlyHeld(from, credits, nil, time.Second))
	}
}

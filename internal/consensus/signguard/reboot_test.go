package signguard

import (
	"slices"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

var rebootedRecord = signrecord.Record{ForgotTo: signrecord.Unknown, Rebooted: true}

func TestWhomARebootedValidatorWaitsFor(t *testing.T) {
	for name, c := range map[string]struct {
		n, intact, doubted int
		signs              bool
	}{
		"one of 60, beside 19 that are down":   {60, 40, 0, true},
		"two of 60, beside 19 that are down":   {60, 39, 1, true},
		"three of 60, beside 19 that are down": {60, 38, 2, false},
		"20 of 60, beside one that is down":    {60, 39, 19, true},
		"all of 60":                            {60, 0, 59, true},
		"all of 60, and one stays down":        {60, 0, 58, false},
		"one of 5, beside one that is down":    {5, 3, 0, true},
		"one of 4, beside one that is down":    {4, 2, 0, false},
		"one of 7, which can sit out":          {7, 5, 0, false},
	} {
		g := guardWith(c.n, 10, rebootedRecord)
		hearFrom(g, c.intact, c.doubted, Doubted)
		if signs := signsAnything(g); signs != c.signs || signs != (len(g.Unheard()) == 0) {
			t.Errorf("%s: it signs: %v, and waits for %v", name, signs, g.Unheard())
		}
	}
}

func TestARebootThatProvesToBeARollbackWaitsForEveryPeer(t *testing.T) {
	g := guardWith(60, 10, rebootedRecord)
	hearFrom(g, 40, 0, Doubted)
	g.Hear(1, Answer{Open: 10, SignsFrom: unknown, Votes: []*cmtproto.Vote{voteBy(0, cmtproto.PrevoteType, 0, 'a')}})
	g.Review(muchLater)
	if signsAnything(g) || g.Learnt().Rebooted || len(g.Unheard()) != 19 {
		t.Errorf("it goes on, or would after a restart; it waits for %v", g.Unheard())
	}
}

func TestARebootedValidatorTakesItsWitnessesLock(t *testing.T) {
	g := guardWith(60, 10, rebootedRecord)
	lock := voteBy(39, cmtproto.PrecommitType, 0, 'a')
	g.Hear(39, Answer{Open: 10, SignsFrom: unknown, Lock: lock})
	hearFrom(g, 38, 0, Doubted)
	if !g.SittingOut() {
		t.Error("it counts a peer whose lock is not proven")
	}
	g.ProveLock(39)
	g.Review(muchLater)
	if g.SittingOut() || g.Lock() != lock {
		t.Errorf("it sits out: %v, with the lock %v", g.SittingOut(), g.Lock())
	}
}

// Every set of validators is tried as the witnesses, the quorum and the liars. With equal powers the bounds are exact.
func TestTheBoundsOfRuleSixAgainstEverySet(t *testing.T) {
	networks := [][]int64{{1, 2, 3, 4, 5}, {2, 2, 4, 4, 6, 6}, {1, 1, 1, 1, 2}}
	unequal := len(networks)
	for n := 1; n <= 8; n++ {
		networks = append(networks, slices.Repeat([]int64{10}, n))
	}
	for i, powers := range networks {
		p := NewPeerPowers(powers, 0)
		var quorums, liars []int
		for set := range 1 << len(powers) {
			var power int64
			for v := range powers {
				power += powers[v] * int64(set>>v&1)
			}
			if 3*power > 2*p.total {
				quorums = append(quorums, set)
			} else if 3*power < p.total {
				liars = append(liars, set)
			}
		}
		meetsEveryQuorum := func(set int) bool { // in an honest peer
			return !slices.ContainsFunc(quorums, func(quorum int) bool {
				return slices.ContainsFunc(liars, func(lying int) bool { return set&quorum&^lying&^1 == 0 })
			})
		}
		check := func(what string, got, truth bool) {
			if got && !truth || i >= unequal && got != truth {
				t.Errorf("%v: %s is %v", powers, what, got)
			}
		}
		for set := range 1 << len(powers) {
			check("WitnessEveryQuorum", p.WitnessEveryQuorum(func(v int) bool { return set>>v&1 == 1 }), meetsEveryQuorum(set))
		}
		check("ToleratesSelfAsLiar", p.ToleratesSelfAsLiar(), !slices.ContainsFunc(quorums, func(q int) bool { return !meetsEveryQuorum(q) }))
	}
}

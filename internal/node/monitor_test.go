package node

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func hostedMonitor(t *testing.T, n int) monitor {
	t.Helper()
	links := meshtest.New(t, n)
	v, err := Host(localNetwork(t, n)[0], 0, links.Listen(0), links.Listen(1), links.Listen(2), vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { v.Close() })
	return monitor{v.node}
}

func TestRoundsOfCaughtLiarsAreNotBlamedOnCuts(t *testing.T) {
	m := hostedMonitor(t, 7)
	r := m.turn().Rota
	m.Expect(engine.Turn{Rota: r, Height: 1, Round: 3, Excused: 1})
	for round, want := range []int{2, 2, 1} {
		if o := m.outlook(1); o.Unexplained != want || !o.MustBeCareful {
			t.Errorf("with %d proposers caught, the outlook is %+v", round, o)
		}
		m.Caught(conduct.Lie{Validator: unit.Validator(r.Proposer(int32(round)))})
	}
}

func TestAProposerDoesNotCountOnACaughtLiarToSaveItsBatches(t *testing.T) {
	m := hostedMonitor(t, 4)
	m.Expect(engine.Turn{Rota: m.turn().Rota, Height: 1, Voters: []bool{true, true, true, false}})
	m.Caught(conduct.Lie{Validator: 1})
	if voters := m.outlook(1).Voters; !slices.Equal(voters, []bool{true, false, true, false}) {
		t.Errorf("it counts on %v", voters)
	}
}

func TestOnlyAFewCaughtLiarsAreShunnedBeforeAHalt(t *testing.T) {
	m := hostedMonitor(t, 4)
	rules := &m.voter.Head.Load().State.Genesis().Rules
	rules.HaltGap = 100 * 365 * 86400 * unit.Second // since the genesis
	if m.Caught(conduct.Lie{Validator: 1}); m.shuns(1) {
		t.Error("it shuns a liar though no halt is near")
	}
	rules.HaltGap = unit.Millisecond
	meshtest.Eventually(t, "the liar is shunned", func() bool { return m.shuns(1) })
	if m.shuns(2) {
		t.Error("it shuns an honest validator")
	}
	if m.Caught(conduct.Lie{Validator: 2}); m.shuns(1) || m.shuns(2) {
		t.Error("it shuns more than there can be liars")
	}
}

func TestGossipHurriesOnlyBeforeACarefulCut(t *testing.T) {
	const n = 7
	m := hostedMonitor(t, n)
	r := m.turn().Rota
	if m.wary() || m.outlook(1).MustBeCareful {
		t.Error("it takes care while all is well")
	}
	failed := r.Opener(0)
	if m.Expect(engine.Turn{Rota: r, Height: 1, Round: 1, Excused: 1}); m.wary() || m.outlook(1).MustBeCareful {
		t.Error("it takes care after a round whose proposer was down")
	}
	if m.Expect(engine.Turn{Rota: r, Height: 1, Round: 2, Excused: 1}); !m.wary() || !m.outlook(1).MustBeCareful {
		t.Error("it takes no care after a failed round")
	}
	if m.outlook(2).MustBeCareful {
		t.Error("it takes care for the cut after the one that ends the trouble")
	}
	r = r.After(rota.Block{Height: 1, Maker: r.Proposer(1)})
	for height := uint64(2); height < 2*n; height++ {
		m.Expect(engine.Turn{Rota: r, Height: height})
		isNear := r.Opener(0) == failed || r.Opener(1) == failed || r.Opener(2) == failed
		if m.wary() != isNear {
			t.Errorf("at height %d, that gossip hurries is %v", height, m.wary())
		}
		r = r.After(rota.Block{Height: unit.Height(height), Maker: r.Opener(0)})
	}
}

// afterOwnStrike has the monitor's validator fail its next turn.
func afterOwnStrike(m monitor) {
	r, height := m.turn().Rota, unit.Height(1)
	for ; r.Opener(0) != int(m.self); height++ {
		r = r.After(rota.Block{Height: height, Maker: r.Opener(0)})
	}
	m.Expect(engine.Turn{Rota: r.After(rota.Block{Height: height, Maker: r.Proposer(1)}), Height: uint64(height + 1)})
}

// Bug 4323.
func TestAStrikeAloneCallsForNoCarefulCut(t *testing.T) {
	m := hostedMonitor(t, 4)
	afterOwnStrike(m)
	if turn := m.turn(); !turn.Rota.MustBeCareful(int(m.self)) || m.outlook(unit.Height(turn.Height)).MustBeCareful {
		t.Error("it takes care, though no cut of its own has been lost")
	}
}

// Bug 4321.
func TestAValidatorOwnsUpOnlyToAStrikeForItsOwnSlowness(t *testing.T) {
	m := hostedMonitor(t, 4)
	if m.noteSlowTurn(); m.ownsUp() {
		t.Error("it owns up to a turn that did not fail")
	}
	if afterOwnStrike(m); !m.ownsUp() || !m.reportsUnready() {
		t.Error("it does not own up")
	}
	if m.slowTurn.Store(new(time.Now().Add(-slowTurnMemory))); m.ownsUp() {
		t.Error("it owns up to a turn in which it was prompt")
	}
}

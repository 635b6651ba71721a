package rota

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// sixteen equal validators of a protocol have each had a prompt turn.
func sixteen(t *testing.T, protocol genesis.Protocol) *chain {
	c := newChain(t, slices.Repeat([]int64{1}, 16)...)
	c.ledger.Protocol = protocol
	c.run(16, allPrompt)
	return c
}

// runFor is run, for a time.
func (c *chain) runFor(length unit.Time, plays func(v int) play) (failed int) {
	for end := c.now + length; c.now < end; {
		_, rounds := c.commit(plays)
		failed += rounds
	}
	return failed
}

// failOnce plays the open height, whose opener fails.
func (c *chain) failOnce() (opener int) {
	opener = c.Opener(0)
	c.commit(only([]int{opener}, play{fails: true}))
	return opener
}

// beUnready has a validator say so in the reports of one block.
func (c *chain) beUnready(v int, plays func(v int) play) {
	c.lagging = []int{v}
	c.commit(plays)
	c.lagging = nil
}

func TestValidatorsThatDoNotVoteGetNoTurnsAndTakeNoPlacesForResting(t *testing.T) {
	for protocol, want := range map[genesis.Protocol]bool{genesis.Protocol4: false, genesis.Protocol5: true} {
		c := sixteen(t, protocol)
		c.ledger.Silent = c.network.Draw[8:13]
		slow := c.network.Draw[13:]
		c.strained = slow
		made, failed := c.run(64, only(c.ledger.Silent, play{fails: true}))
		if got := failed == 0; got != want || (sum(made, slow) == 0) != want {
			t.Errorf("in protocol %d they failed %d rounds, and slow hosts made %d blocks", protocol, failed, sum(made, slow))
		}
		silent := c.ledger.Silent
		c.ledger.Silent = nil
		if made, _ := c.run(32, allPrompt); want && sum(made, silent) < len(silent) {
			t.Errorf("voting again, they made %d blocks", sum(made, silent))
		}
	}
}

// Bug 4321. The five liars fill every place for resting.
func TestAFailedTurnThatIsOwnedUpToBringsNoLiarBack(t *testing.T) {
	c := sixteen(t, genesis.Protocol5)
	liars := only(c.network.Draw[:5], play{fails: true})
	c.runFor(20*unit.Second, liars)
	honest := c.failOnce()
	if !c.AwaitsExcuse(honest) {
		t.Fatal("it is not asked for an excuse")
	}
	c.beUnready(honest, liars)
	// One liar may have been given a turn before the excuse came.
	if failed := c.runFor(100*unit.Second, liars); failed > 1 || c.AwaitsExcuse(honest) || c.Strikes(honest) != 1 {
		t.Errorf("the liars failed %d more rounds, and it has %d strikes", failed, c.Strikes(honest))
	}
}

// Bug 4322.
func TestOnlyAPromptExcuseShortensARestAndOnlyOnce(t *testing.T) {
	c := sixteen(t, genesis.Protocol5)
	opensWithin := func(v int, length unit.Time) bool {
		for end := c.now + length; c.now < end && c.Opener(0) != v; {
			c.commit(allPrompt)
		}
		return c.Opener(0) == v
	}
	late := c.failOnce()
	c.runFor(excuseWithin+2*unit.Second, allPrompt)
	if c.beUnready(late, allPrompt); opensWithin(late, 200*unit.Second) {
		t.Error("a later moment of lag ends a rest")
	}
	prompt := c.failOnce()
	c.beUnready(prompt, allPrompt)
	if opensWithin(prompt, excusedRest-2*unit.Second) || !opensWithin(prompt, 15*unit.Second) {
		t.Fatalf("an excuse does not leave a rest of %v", excusedRest.Duration())
	}
	c.failOnce()
	if c.beUnready(prompt, allPrompt); opensWithin(prompt, 200*unit.Second) {
		t.Error("a second strike is excused")
	}
}

func TestACrashIsAnExcuseEvenIfAStallHidesIt(t *testing.T) {
	for _, stall := range []unit.Time{0, 20 * unit.Second} {
		c := sixteen(t, genesis.Protocol5)
		crashed := c.Opener(0)
		c.down = []int{crashed}
		c.commit(func(int) play { return play{isEmpty: stall > 0, late: stall} })
		c.runFor(excusedRest+excuseWithin, allPrompt)
		c.down = nil
		if made, _ := c.run(32, allPrompt); made[crashed] == 0 {
			t.Errorf("after a stall of %v it still rests", stall.Duration())
		}
	}
}

// Bug 4244.
func TestAfterAnEmptyBlockNobodyIsUnreadyForTheAgeOfItsReportAlone(t *testing.T) {
	for protocol, want := range map[genesis.Protocol]bool{genesis.Protocol4: false, genesis.Protocol5: true} {
		c := sixteen(t, protocol)
		const slowClock, dead, laggard = 1, 2, 3
		c.down, c.lagging, c.ledger.Silent = []int{slowClock, dead}, []int{laggard}, []int{dead}
		c.runFor(2*readyFor, allPrompt)
		if c.isReady(slowClock) {
			t.Fatal("an old report counts while cuts commit")
		}
		c.commit(func(int) play { return play{isEmpty: true} })
		if c.isReady(slowClock) != want || c.isReady(dead) || c.isReady(laggard) {
			t.Errorf("in protocol %d, %v are ready", protocol, c.those(c.isReady))
		}
	}
}

// Bug 4324. Heavy blocks have given more validators a long rest than there are places.
func TestSlowTurnsLeaveAPlaceForAHostThatWouldFailItsOwn(t *testing.T) {
	c := sixteen(t, genesis.Protocol5)
	heavy := only(c.network.Draw[:6], play{late: unit.Second})
	c.run(16, heavy)
	excused := c.failOnce()
	c.beUnready(excused, heavy)
	strained := c.those(func(v int) bool { return c.seats[v].rest == 0 })[0]
	c.strained = []int{strained}
	c.run(Lookahead, heavy)
	if made, _ := c.run(32, heavy); made[excused] > 0 || made[strained] > 0 {
		t.Errorf("the excused host made %d blocks, and the strained one %d", made[excused], made[strained])
	}
}

func TestSlowHostsTakeNoPlaceFromAStrike(t *testing.T) {
	c := sixteen(t, genesis.Protocol5)
	liars := only(c.network.Draw[:5], play{fails: true})
	c.runFor(20*unit.Second, liars)
	c.strained = c.network.Draw[5:10]
	if failed := c.runFor(90*unit.Second, liars); failed > 0 {
		t.Errorf("the liars failed %d more rounds", failed)
	}
}

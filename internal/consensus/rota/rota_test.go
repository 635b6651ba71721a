package rota

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	ms = unit.Millisecond
	// usualTurn is how long a prompt block takes, and how old its cut is when it commits.
	usualTurn = 330 * ms
	// crossing is one journey across the network.
	crossing = 100 * ms
	// A chain checks that its first checkedHeights rotas survive their encoding.
	checkedHeights = 300
)

// A chain commits blocks as a test tells it to.
type chain struct {
	*Rota
	t      *testing.T
	height unit.Height
	now    unit.Time
	ledger Ledger
	random *rand.Rand

	down, lagging, unsettled, strained []int
}

func newChain(t *testing.T, powers ...int64) *chain {
	network := Network{Draw: rand.New(rand.NewPCG(1, 2)).Perm(len(powers))}
	for _, power := range powers {
		network.Validators = append(network.Validators, genesis.Validator{Power: power})
	}
	return &chain{
		Rota: First(network, 1), t: t, height: 1, now: 250_000 * strikeLife,
		random: rand.New(rand.NewPCG(5, 6)), ledger: Ledger{Reports: make([]*block.Report, len(powers))},
	}
}

func (c *chain) upTo(most unit.Time) unit.Time { return unit.Time(c.random.Int64N(int64(most))) }

// sixty equal validators have each had a prompt turn.
func sixty(t *testing.T) *chain {
	c := newChain(t, slices.Repeat([]int64{1}, 60)...)
	c.run(60, allPrompt)
	return c
}

// A play is what a proposer does with its turn. The zero value is a prompt block.
type play struct {
	fails, isEmpty, readsNothing bool
	late, postdated              unit.Time
}

func allPrompt(int) play { return play{} }

func only(those []int, p play) func(int) play {
	return func(v int) play {
		if slices.Contains(those, v) {
			return p
		}
		return play{}
	}
}

// clock is a validator's as a round begins, with the engine's default limits.
func (c *chain) clock(round int32) *Wait {
	const limit = 3 * time.Second
	return &Wait{Least: c.Timeout(round), Most: limit + time.Duration(round)*250*time.Millisecond, MaxUnable: limit}
}

// commit plays one height, and returns its maker and how many rounds failed first.
func (c *chain) commit(plays func(v int) play) (maker, failed int) {
	b := Block{Height: c.height, Time: c.now}
	var p play
	for ; ; failed++ {
		b.Maker = c.Proposer(int32(failed))
		if p = plays(b.Maker); !p.fails && !slices.Contains(c.down, b.Maker) {
			break
		}
		c.now += unit.Time(c.Timeout(int32(failed)).Microseconds()) + 3*crossing
	}
	c.now += p.late
	if b.IsEmpty = p.isEmpty; !p.isEmpty {
		c.ledger.CutTime = c.now + p.postdated
		c.ledger.Earliest = c.ledger.CutTime + 250*ms
	}
	for v := range c.ledger.Reports {
		if !p.isEmpty && !p.readsNothing && !slices.Contains(c.down, v) {
			load := block.Load{Capacity: 1000, Unsettled: slices.Contains(c.unsettled, v)}
			if slices.Contains(c.strained, v) {
				load.SetStrain(8)
			}
			load.SetUnready(slices.Contains(c.lagging, v))
			c.ledger.Reports[v] = &block.Report{Validator: unit.Validator(v), Time: c.now - 2*crossing, Load: load}
		}
	}
	c.now = max(c.now+usualTurn, c.ledger.Earliest)
	c.height++
	b.Ledger = c.ledger
	c.Rota = c.After(b)

	if c.height < checkedHeights {
		decoded, err := Decode(c.network, c.height, c.Append(nil))
		if err != nil || !reflect.DeepEqual(decoded, c.Rota) {
			c.t.Fatalf("the rota of height %d does not survive its encoding: %v", c.height, err)
		}
	}
	return b.Maker, failed
}

// run commits so many blocks, and returns how many each validator made and how many rounds failed.
func (c *chain) run(blocks int, plays func(v int) play) (made []int, failed int) {
	made = make([]int, len(c.seats))
	for range blocks {
		maker, rounds := c.commit(plays)
		made[maker]++
		failed += rounds
	}
	return made, failed
}

func sum(made, those []int) (blocks int) {
	for _, v := range those {
		blocks += made[v]
	}
	return blocks
}

func TestAHealthyNetworkTakesTurnsInTheOrderOfTheDraw(t *testing.T) {
	c := sixty(t)
	for _, want := range slices.Repeat(c.network.Draw, 2) {
		if got, _ := c.commit(allPrompt); got != want {
			t.Fatalf("validator %d made block %d, and not %d", got, c.height-1, want)
		}
	}
	if got := c.Timeout(0); got != 350*time.Millisecond || len(c.Append(nil)) > 230 {
		t.Errorf("the timeout is %v, and the rota has %d bytes", got, len(c.Append(nil)))
	}
}

func TestTurnsGoByPower(t *testing.T) {
	made, _ := newChain(t, 5, 3, 1, 1).run(1000, allPrompt)
	if !slices.Equal(made, []int{500, 300, 100, 100}) {
		t.Errorf("they made %v blocks", made)
	}
}

// The sixteen have 29% of the power, and are neighbours in the draw.
func TestSmallValidatorsDoNotAllHaveTheirTurnsInOneLap(t *testing.T) {
	const large, rounds = 4, 10
	c := newChain(t, slices.Repeat([]int64{1}, 20)...)
	for _, v := range c.network.Draw[:large] {
		c.network.Validators[v].Power = 10
	}
	c.ledger.Protocol = genesis.Protocol5
	c.Rota = First(c.network, 1)
	made, inARow := make([]int64, len(c.seats)), 0
	for range rounds * c.network.Validators.Power() {
		maker, _ := c.commit(allPrompt)
		made[maker]++
		if inARow++; c.power(maker) > 1 {
			inARow = 0
		} else if inARow > 2 {
			t.Fatalf("%d small validators have turns in a row", inARow)
		}
	}
	for v := range made {
		if made[v] != rounds*c.power(v) {
			t.Errorf("validator %d has a power of %d, and made %d blocks", v, c.power(v), made[v])
		}
	}
}

func TestAnOpenerIsNeverChangedOnceItIsNamed(t *testing.T) {
	c := sixty(t)
	for range 200 {
		named := [2]int{c.Opener(1), c.Opener(2)}
		c.commit(func(int) play { return play{fails: c.random.IntN(4) == 0, isEmpty: c.random.IntN(4) == 0} })
		if named != [2]int{c.Proposer(0), c.Opener(1)} {
			t.Fatalf("height %d is not opened as was said", c.height)
		}
	}
}

// If par and the places for resting counted the unready, nobody would be left to propose.
func TestTheDeadAndTheLaggingGetNoTurnsUntilTheyAreBack(t *testing.T) {
	c := sixty(t)
	c.down, c.lagging = c.network.Draw[20:39], c.network.Draw[39:59]
	away := slices.Concat(c.down, c.lagging)
	c.run(15, allPrompt)
	made, failed := c.run(500, func(int) play { return play{late: c.upTo(600 * ms)} })
	if failed > 0 || sum(made, away) > 0 || c.QuorumIsReady() || !c.IsPassedOver(away[0]) {
		t.Errorf("%d rounds failed, and the absent made %d blocks", failed, sum(made, away))
	}
	if last := c.order[21:]; len(last) != 39 || slices.ContainsFunc(last, c.isReady) {
		t.Errorf("the unready do not have the last rounds: %v", c.order)
	}
	c.down, c.lagging = nil, nil
	if made, _ := c.run(64, allPrompt); sum(made, away) < len(away) {
		t.Errorf("back again, they made %d blocks", sum(made, away))
	}
}

func TestLiarsCannotMakeOthersUnreadyByTheirOwnReports(t *testing.T) {
	c := sixty(t)
	for _, liar := range c.network.Draw[:19] {
		c.ledger.Reports[liar].Time += 3600 * unit.Second
	}
	c.commit(func(int) play { return play{readsNothing: true} })
	if ready := c.those(c.isReady); len(ready) != 60 {
		t.Errorf("%d are ready", len(ready))
	}
	c.lagging = c.network.Draw[19:]
	c.commit(allPrompt)
	if ready := c.those(c.isReady); len(ready) != 60 {
		t.Errorf("%d, who may all be liars, have all the turns", len(ready))
	}
}

// turnsPerRest is one turn for each of 19 liars, and half as many again that the lots of later rounds give them.
const turnsPerRest = 19 * 3 / 2

func TestLiarsThatWasteEveryTurnGetAboutOneAnHour(t *testing.T) {
	for name, waste := range map[string]play{"no block": {fails: true}, "an empty block": {isEmpty: true}} {
		c := sixty(t)
		liars, turns := c.network.Draw[:19], 0
		count := func(length unit.Time) int {
			turns = 0
			for end := c.now + length; c.now < end; {
				c.commit(func(v int) play {
					p := only(liars, waste)(v)
					if p == waste {
						turns++
					}
					return p
				})
			}
			return turns
		}
		if onset, rest := count(40*unit.Second), count(180*unit.Second); onset > turnsPerRest || rest > 0 {
			t.Errorf("with %s, they had %d turns at first and %d in the next three minutes", name, onset, rest)
		}
		if count(1500 * unit.Second); count(3600*unit.Second) > turnsPerRest {
			t.Errorf("with %s, they had %d turns in a later hour", name, turns)
		}
	}
}

func TestASlowTurnEarnsItsOwnMakerARest(t *testing.T) {
	for name, p := range map[string]play{"late": {late: 350 * ms}, "backdated": {postdated: -350 * ms}, "postdated": {postdated: 500 * ms}} {
		c := sixty(t)
		liars := c.network.Draw[5:24]
		c.run(60, only(liars, p))
		resting := c.those(func(v int) bool { return c.seats[v].rest > 0 })
		if made, _ := c.run(200, only(liars, p)); !slices.Equal(resting, liars) || sum(made, liars) > 0 {
			t.Errorf("after %s cuts by %v, %v rest", name, liars, resting)
		}
		if got := c.Timeout(0); got != 350*time.Millisecond {
			t.Errorf("their %s cuts made the timeout %v", name, got)
		}
	}
}

func TestAHostThatIsSlowForAQuickNetworkRests(t *testing.T) {
	for pace, rests := range map[int]bool{1: false, 5: true} {
		c := sixty(t)
		c.network.Pace = pace
		for v := range c.seats {
			c.seats[v].setCost(120 * ms)
		}
		c.charge(turn{maker: 7, began: c.now, cutTime: c.now + 100*ms}, c.now+200*ms)
		if got := c.seats[7].rest; got > 0 != rests || c.Timeout(0) != 350*time.Millisecond {
			t.Errorf("at the pace %d, a turn that cost 300 ms earned %v of rest, and the timeout is %v", pace, got.Duration(), c.Timeout(0))
		}
	}
}

func TestAStaleCutEarnsARestAndDoesNotEndAnAttack(t *testing.T) {
	c := sixty(t)
	liars := c.network.Draw[:8]
	c.run(len(liars), only(liars, play{readsNothing: true}))
	if !c.MayBeUnderAttack(0) || c.seats[liars[7]].rest == 0 {
		t.Error("cuts that read nothing pass for fresh ones")
	}
	if c.commit(allPrompt); c.MayBeUnderAttack(0) {
		t.Error("a fresh cut does not end the attack")
	}
	if !c.MayBeUnderAttack(1) || !c.MayBeUnderAttack(20) || c.MayBeUnderAttack(21) {
		t.Error("failed rounds are not put down to liars for just as long as they could be theirs")
	}
}

// The liars are whoever has the next 19 turns, from the first lap on, and each wastes its own in any way.
func TestNineteenLiarsInARowStopTradingForUnderFifteenSeconds(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newChain(t, slices.Repeat([]int64{1}, 60)...)
		c.run(1+random.IntN(70), allPrompt)
		var liars []int
		began, failRate := c.now, random.Float64()
		for c.ledger.CutTime < began {
			c.commit(func(v int) play {
				if len(liars) < 19 && !slices.Contains(liars, v) {
					liars = append(liars, v)
				}
				lastMoment := unit.Time(c.Timeout(0).Microseconds()) + 3*crossing - usualTurn
				return only(liars, play{fails: random.Float64() < failRate, isEmpty: true, late: lastMoment})(v)
			})
		}
		if stall := (c.now - began).Duration(); stall >= 15*time.Second {
			t.Errorf("seed %d: trading stopped for %v", seed, stall)
		}
	}
}

// An honest turn that liars spoil brings the doubling of the timeout forward. Liars that seem unready must not.
func TestLiarsCannotLengthenARowByPlayingDeadOrSpoilingATurn(t *testing.T) {
	for name, waste := range map[string]play{"no block": {fails: true}, "an empty block": {isEmpty: true}, "a stale cut": {readsNothing: true}} {
		for dead := range 19 {
			for spoiled := range 2 {
				c := sixty(t)
				c.lagging = c.network.Draw[60-dead:]
				c.run(1+Lookahead, allPrompt)
				began, turns := c.now, 0
				for isOver := false; !isOver; {
					c.commit(func(int) play {
						p := waste
						if turns++; turns <= spoiled {
							return play{fails: true}
						} else if isOver = turns > spoiled+19-dead; isOver {
							return play{}
						}
						round := int32(0)
						if !waste.fails && turns == spoiled+1 {
							round = int32(spoiled)
						}
						p.late = unit.Time(c.Timeout(round).Microseconds()) + 3*crossing - usualTurn
						return p
					})
				}
				if stall := (c.now - began).Duration(); stall >= 15*time.Second {
					t.Errorf("with %s, %d playing dead and %d spoiled, nothing trades for %v", name, dead, spoiled, stall)
				}
			}
		}
	}
}

// The short timeout that bounds a row of liars must give way when nobody is lying.
func TestASlowHonestNetworkOfAnySizeSoonGetsTwentySeconds(t *testing.T) {
	for _, size := range []int{4, 5, 7, 10, 28, 60} {
		f := (size - 1) / 3
		for lagging := range size - f {
			for _, commitsEmpty := range []bool{false, true} {
				c := newChain(t, slices.Repeat([]int64{1}, size)...)
				c.lagging = c.network.Draw[size-lagging:]
				c.run(1+Lookahead, allPrompt)
				turns := 1
				for round := int32(0); c.Timeout(round) < 20*time.Second && turns < 10*size; turns++ {
					if commitsEmpty {
						c.commit(func(int) play { return play{isEmpty: true} })
					} else {
						round++
					}
				}
				if turns > f+7 {
					t.Errorf("%d validators, of which %d lag, need %d turns (empty blocks: %v)", size, lagging, turns, commitsEmpty)
				}
			}
		}
	}
}

func TestTheTimeoutDoublesOnlyOnceLiarsCannotExplainTheFailures(t *testing.T) {
	const liars = 19
	for _, unready := range []int{0, 10, 19, 39} {
		c := sixty(t)
		c.lagging = c.network.Draw[:unready]
		c.commit(allPrompt)
		usual := c.Timeout(0)
		if c.Timeout(liars) != usual || c.Timeout(liars+1) != 2*usual || c.Timeout(liars+2) != 4*usual || c.Timeout(1<<30) < usual {
			t.Errorf("with %d unready, it does not double after round %d", unready, liars)
		}
	}
}

func TestEveryLaggardMayDeclineButAnEmptyBlockComesAtLast(t *testing.T) {
	if c := sixty(t); !c.MayDecline(19) || c.MayDecline(20) {
		t.Error("the limit is not twenty turns")
	}
	if c := newChain(t, slices.Repeat([]int64{1}, 16)...); !c.MayDecline(4) || c.MayDecline(5) {
		t.Error("among sixteen it is not five turns")
	}
}

func TestASlowHonestNetworkGetsItsTimeAndGivesItBack(t *testing.T) {
	c := sixty(t)
	c.run(60, func(int) play { return play{late: 2 * unit.Second} })
	if got := c.Timeout(0); got < 1300*time.Millisecond {
		t.Errorf("while blocks take 2.3 s, the timeout is %v", got)
	}
	if c.run(60, allPrompt); c.Timeout(0) != 350*time.Millisecond {
		t.Errorf("a lap later it is still %v", c.Timeout(0))
	}
}

func TestLiarsThatFrameTheHonestMakeUnderHalfOfTheBlocks(t *testing.T) {
	for name, framed := range map[string]func(c *chain) play{
		"a little slow": func(c *chain) play { return play{late: c.upTo(250 * ms)} },
		"slow":          func(c *chain) play { return play{late: c.upTo(unit.Second)} },
		"spoiled":       func(c *chain) play { return play{fails: c.random.IntN(2) == 0} },
	} {
		for _, n := range []int{4, 7, 10, 60} {
			c := newChain(t, slices.Repeat([]int64{1}, n)...)
			liars := c.network.Draw[:(n-1)/3]
			const blocks = 3000
			opened := 0
			for range blocks {
				if slices.Contains(liars, c.Opener(0)) {
					opened++
				}
				c.commit(func(v int) play { return only(c.network.Draw[len(liars):], framed(c))(v) })
			}
			made, _ := c.run(blocks, func(v int) play {
				if slices.Contains(liars, v) || c.MustBeCareful(v) || v != c.Opener(0) {
					return play{} // A careful cut cannot be spoiled.
				}
				return framed(c)
			})
			t.Logf("%s, among %d: the liars open %d%% of the heights and make %d%% of the blocks", name, n, 100*opened/blocks, 100*sum(made, liars)/blocks)
			if 2*opened >= blocks || 2*sum(made, liars) >= blocks {
				t.Error("that is not under half")
			}
		}
	}
}

func TestHonestRestsOnNoisyHostsDoNotBringLiarsBack(t *testing.T) {
	c := sixty(t)
	liars := c.network.Draw[:19]
	noisy := func(v int) play { return play{fails: slices.Contains(liars, v), late: c.upTo(700 * ms)} }
	failed := 0
	for end := c.now + 2*3600*unit.Second; c.now < end; {
		_, rounds := c.commit(noisy)
		failed += rounds
	}
	if failed > 4*turnsPerRest {
		t.Errorf("they failed %d rounds in two hours", failed)
	}
}

func TestLiarsCannotLineUpForTheLaterRounds(t *testing.T) {
	c := sixty(t)
	liars, seconds := c.network.Draw[:19], 0
	const heights = 1000
	for range heights {
		if slices.Contains(liars, c.Proposer(1)) {
			seconds++
		}
		c.commit(func(v int) play { return play{fails: v == c.Opener(0) && !slices.Contains(liars, v)} })
	}
	if seconds > heights*2/5 {
		t.Errorf("they had the second round of %d heights in %d", seconds, heights)
	}
}

func TestCaughtLiarsDoNotComeAgainInLaterRounds(t *testing.T) {
	for seed := range uint64(20) {
		c := sixty(t)
		liars := rand.New(rand.NewPCG(seed, 0)).Perm(60)[:19]
		c.run(100, func(v int) play {
			if v != c.Opener(0) && c.Strikes(v) > 0 {
				t.Fatalf("seed %d: liar %d has a later round of height %d", seed, v, c.height)
			}
			return play{fails: slices.Contains(liars, v)}
		})
	}
}

func TestASecondStrikeCallsForCarefulCutsAndStrikesWearOff(t *testing.T) {
	c := sixty(t)
	victim := c.Opener(0)
	c.commit(only([]int{victim}, play{fails: true}))
	if !c.MustBeCareful(victim) || c.IsPassedOver(victim) {
		t.Error("one failure calls for care, and for no alarm")
	}
	if c.run(400, allPrompt); c.MustBeCareful(victim) {
		t.Error("it is still careful after two minutes")
	}
	for c.Strikes(victim) < 2 {
		c.commit(only([]int{victim}, play{fails: true}))
	}
	if !c.MustBeCareful(victim) || !c.IsPassedOver(victim) {
		t.Error("a second failure goes unnoticed")
	}
	c.now += 2 * strikeLife
	if made, _ := c.run(64, allPrompt); c.Strikes(victim) > 0 || made[victim] == 0 {
		t.Error("it is never forgiven")
	}
}

func TestOnlyTheFirstCrashCostsNoRest(t *testing.T) {
	c := sixty(t)
	victim := c.Opener(0)
	for crash, rests := range []bool{false, true} {
		for c.Opener(0) != victim {
			c.commit(allPrompt)
		}
		c.down = []int{victim}
		c.run(20, allPrompt)
		c.down = nil
		if made, _ := c.run(64, allPrompt); (made[victim] == 0) != rests {
			t.Errorf("after crash %d it made %d blocks", crash+1, made[victim])
		}
	}
}

func TestFailuresAreForgivenOnlyIfAThirdHasRestarted(t *testing.T) {
	for unsettled, strikes := range map[int]int{19: 1, 20: 0} {
		c := sixty(t)
		c.unsettled = c.network.Draw[:unsettled]
		victim := c.Opener(0)
		if c.commit(only([]int{victim}, play{fails: true})); c.Strikes(victim) != strikes {
			t.Errorf("with %d unsettled, it has %d strikes", unsettled, c.Strikes(victim))
		}
	}
}

func TestSeatsCanBeAddedAndRetired(t *testing.T) {
	c := newChain(t, 1, 1, 1, 1)
	c.run(8, allPrompt)
	retired := c.network.Draw[3]
	grown := Network{Validators: append(slices.Clone(c.network.Validators), genesis.Validator{Power: 1}), Draw: append(c.network.Draw, 4)}
	grown.Validators[retired].Power = 0
	var err error
	if c.Rota, err = Decode(grown, c.height, c.Append(nil)); err != nil {
		t.Fatal(err)
	}
	c.ledger.Reports = append(c.ledger.Reports, nil)
	if made, _ := c.run(20, allPrompt); made[retired] > 0 || made[4] == 0 {
		t.Errorf("they made %v blocks", made)
	}
}

func TestACutShortEncodingIsRefused(t *testing.T) {
	c := sixty(t)
	encoded := c.Append(nil)
	for size := range encoded {
		if _, err := Decode(c.network, c.height, encoded[:size]); err == nil {
			t.Fatalf("%d bytes of %d pass", size, len(encoded))
		}
	}
}

// Validators that disagreed on these bytes would refuse each other's blocks. To change them takes a new protocol.
func TestTheRotaOfProtocol2IsPinned(t *testing.T) {
	c, random := newChain(t, 5, 3, 3, 2, 2, 1, 1), rand.New(rand.NewPCG(3, 4))
	var all bytes.Buffer
	for range 2000 {
		c.lagging, c.unsettled = random.Perm(7)[:random.IntN(3)], random.Perm(7)[:random.IntN(3)]
		c.now += unit.Time(random.IntN(100)/99) * 900 * unit.Second
		c.commit(func(int) play {
			kind := random.IntN(60)
			return play{fails: kind == 0, isEmpty: kind == 1, readsNothing: kind > 40, late: unit.Time(random.IntN(500)) * ms}
		})
		all.Write(c.Append(nil))
	}
	if got := unit.Sum(all.Bytes()).String(); got != "48af2664252e299aac851b8713c45e5771db36b5537e1ad09849fe6b7cfd3ce6" {
		t.Errorf("the rotas hash to %s", got)
	}
}

package floor

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestThresholds(t *testing.T) {
	for n, want := range map[int]Thresholds{1: {1, 1, 1, 1}, 4: {2, 3, 3, 3}, 7: {3, 5, 5, 5}, 60: {20, 40, 40, 40}, 150: {50, 100, 100, 100}} {
		require.Equal(t, want, ThresholdsOf(equalSeats(n)), "among %d", n)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		powers := make([]int64, 1+random.IntN(12))
		for i := range powers {
			powers[i] = 1 + random.Int64N(1<<random.IntN(8))
		}
		validators := seats(powers...)
		th, all, faulty := ThresholdsOf(validators), validators.Power(), (validators.Power()-1)/3
		require.Greater(t, th.Receipt+th.Waiver-all, faulty, "%v: a receipt and a waiver share no honest validator", powers)
		require.LessOrEqual(t, max(th.Floor, th.Receipt, th.Waiver), validators.Quorum(), "%v: a quorum is not enough", powers)
		require.Greater(t, th.Pull, faulty, "%v: liars can have a batch pulled", powers)
		require.GreaterOrEqual(t, th.Floor-faulty, th.Pull, "%v: a floor's honest holders cannot have it pulled", powers)
	}
}

func TestACaughtLiarsClaimsRaiseNoFloor(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	batches := net.stretch(0, 2, 100)
	net.validators[0].Distrust([]unit.Validator{2})
	net.give(batches, 0, 1, 2)
	net.exchange(upTo(4)...)
	require.Zero(t, net.validators[0].FloorsAt(net.now)[0], "while an honest validator lags")
	require.Equal(t, last(batches), net.validators[1].FloorsAt(net.now)[0], "where the liar has not been caught")

	net.give(batches, 3)
	net.exchange(upTo(4)...)
	require.Equal(t, last(batches), net.validators[0].FloorsAt(net.now)[0], "once every honest validator claims")
}

func TestAReceiptTakesFortyFloorsOfSixty(t *testing.T) {
	net := newNetwork(t, equalSeats(60))
	batches := net.stretch(0, 2, 100)
	net.give(batches, upTo(39)...)
	net.exchange(upTo(60)...)
	require.Zero(t, net.validators[0].FloorsAt(net.now)[0], "with 39 claims")
	require.Equal(t, last(batches), net.validators[1].Claimed(39)[0])

	net.give(batches, 39)
	net.validators[39].Review(net.now)
	for v := range 39 {
		net.validators[v].Hear(39, net.frame(39), net.now)
	}
	net.exchange(upTo(39)...)
	require.Equal(t, last(batches), net.validators[0].FloorsAt(net.now)[0])
	require.Zero(t, net.validators[0].Received(), "with 39 floors")
	net.exchange(upTo(40)...)
	require.Equal(t, last(batches), net.validators[0].Received())
}

func TestOneValidatorGivesItsOwnReceiptOnceItHasSaved(t *testing.T) {
	net := newNetwork(t, equalSeats(1))
	v, batches := net.validators[0], net.stretch(0, 1, 8)
	net.give(batches, 0)
	v.Review(5)
	require.Equal(t, last(batches), v.FloorsAt(5)[0], "a floor binds from memory")
	require.Zero(t, v.FloorsAt(4)[0])
	require.Zero(t, v.Received())
	net.save(0)
	require.Equal(t, last(batches), v.Received())
}

func TestReceiptsCountPower(t *testing.T) {
	net := newNetwork(t, seats(1, 1, 1, 1, 1, 4, 4))
	batches := net.stretch(0, 1, 8)
	net.give(batches, upTo(7)...)
	net.exchange(upTo(5)...)
	require.Zero(t, net.validators[0].Received(), "five of seven, with 5 of 13")
	net.exchange(0, 5, 6)
	require.Equal(t, last(batches), net.validators[0].Received(), "three of seven, with 9 of 13")
}

func TestAReceiptNeedsBothSetsWhileSeatsChange(t *testing.T) {
	net := newNetwork(t, equalSeats(6))
	net.terms.Seats, net.terms.NewestSeats, net.terms.Newest = equalSeats(4), seats(1, 1, 0, 0, 1, 1), 1
	net.commit(0, net.terms.Cut[0])
	batches := net.stretch(0, 1, 8)
	net.give(batches, upTo(6)...)
	net.exchange(0, 1, 4, 5)
	require.Zero(t, net.validators[0].Received(), "the coming set alone")
	net.exchange(upTo(4)...)
	require.Zero(t, net.validators[0].Received(), "the sitting set alone")
	net.exchange(upTo(5)...)
	require.Equal(t, last(batches), net.validators[0].Received())
}

func TestAnOriginThatHasMissedADecreeCountsNoFloorOfThoseWhoKnowIt(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	later := net.terms
	later.Newest++
	net.validators[2].Committed(later)
	net.give(net.stretch(0, 1, 8), upTo(3)...)
	net.exchange(upTo(3)...)
	require.Zero(t, net.validators[0].Received())
}

// The later run is from before its validator's clock was set back. Any cut may enter it, whatever floors are young.
func TestARunGivesNoReceiptWhileItsLaneHasALaterOne(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	net.give(append(net.stretch(0, 1, 8), net.batch(0, block.Tip{Incarnation: 2}, 8)), upTo(4)...)
	net.exchange(upTo(4)...)
	require.Zero(t, net.validators[0].Received())
}

func TestWhatIsNotClaimed(t *testing.T) {
	claimOf := func(net *network, batches []*lane.Checked) block.Tip {
		net.give(batches, 1)
		net.exchange(1)
		return net.frame(1).claimIn(0)
	}
	t.Run("beyond an equal share", func(t *testing.T) {
		net := newNetwork(t, equalSeats(60))
		batches := net.stretch(0, 20, 1000)
		require.Equal(t, batches[7].Tip(), claimOf(net, batches))
		net.commit(0, batches[2].Tip())
		require.Equal(t, batches[10].Tip(), claimOf(net, nil))
	})
	t.Run("beyond a busy lane's share", func(t *testing.T) {
		net := newNetwork(t, equalSeats(60))
		net.terms.Budget.Lanes[0].Rate = net.terms.Budget.Total / 4
		batches := net.stretch(0, 100, 2048)
		require.Equal(t, batches[63].Tip(), claimOf(net, batches))
	})
	t.Run("beyond the credit", func(t *testing.T) {
		net := newNetwork(t, equalSeats(4))
		net.terms.Budget.Lanes[0].Credit = 2500
		batches := net.stretch(0, 5, 1000)
		require.Equal(t, batches[1].Tip(), claimOf(net, batches))
		net.terms.Budget.Lanes[0].Credit = 0
		require.Equal(t, batches[1].Tip(), claimOf(net, nil), "a claim is not taken back")
	})
	t.Run("a void batch, and what follows it", func(t *testing.T) {
		net := newNetwork(t, equalSeats(4))
		batches := net.stretch(0, 3, 8)
		batches[1].Verdict = lane.Void
		require.Equal(t, batches[0].Tip(), claimOf(net, batches))
	})
	t.Run("a run that no block has entered", func(t *testing.T) {
		net := newNetwork(t, equalSeats(4))
		first := net.batch(0, block.Tip{Incarnation: 2}, 8)
		second := net.batch(0, first.Tip(), 8)
		require.Zero(t, claimOf(net, []*lane.Checked{first, second}))
		net.commit(0, first.Tip())
		require.Equal(t, second.Tip(), claimOf(net, nil))
	})
	t.Run("a lane whose seat has retired", func(t *testing.T) {
		net := newNetwork(t, equalSeats(5))
		require.NotZero(t, claimOf(net, net.stretch(0, 1, 8)))
		net.terms.Seats = seats(0, 1, 1, 1, 1)
		net.commit(0, net.terms.Cut[0])
		require.Zero(t, claimOf(net, nil))
	})
}

func TestClaimsOnAnotherBranchRaiseNoFloor(t *testing.T) {
	net := newNetwork(t, equalSeats(7))
	common := net.stretch(6, 1, 8)
	left, right := []*lane.Checked{net.batch(6, last(common), 8)}, []*lane.Checked{net.batch(6, last(common), 8)}
	net.give(common, upTo(7)...)
	net.give(left, 0, 1)
	net.give(right, upTo(7)...)
	net.give(left, upTo(7)...)
	net.exchange(upTo(7)...)
	require.Equal(t, last(common), net.validators[0].FloorsAt(net.now)[6])
	require.Equal(t, last(right), net.validators[2].FloorsAt(net.now)[6])
	require.Equal(t, last(right), net.validators[0].Claimed(3)[6], "a proposer must see the branch that it does not claim")

	net.commit(6, last(left))
	require.Zero(t, net.validators[2].FloorsAt(net.now)[6], "a block has taken the other branch")
}

func TestSavedFloorsComeBackOldAndWithTheirBatches(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	batches := net.stretch(0, 3, 8)
	net.give(batches, upTo(4)...)
	net.exchange(upTo(4)...)
	net.restart(1)
	v := net.validators[1]
	require.Equal(t, last(batches), v.FloorsAt(-Grace)[0])
	require.Equal(t, last(batches), v.Floored(1)[0])
	require.True(t, v.store.Holds(batches[0].Batch))
}

func TestAFloorThatIsAheadOfTheLedgerBindsOnceThatCatchesUp(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	old, batches := net.terms.Cut[0], net.stretch(0, 3, 8)
	net.commit(0, batches[0].Tip())
	net.give(batches, upTo(4)...)
	net.exchange(upTo(4)...)
	net.terms.Cut[0] = old
	net.restart(1)
	require.Zero(t, net.validators[1].FloorsAt(net.now)[0])
	net.save(1)
	net.restart(1)
	net.commit(0, batches[0].Tip())
	require.Equal(t, last(batches), net.validators[1].FloorsAt(-Grace)[0])
}

func TestAClaimedBatchOutlastsALiarsLitter(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	batches := net.stretch(3, 2, 8)
	net.give(batches, 0)
	net.exchange(0)
	store := net.validators[0].store
	elsewhere := net.terms.Cut.Resized(4)
	elsewhere = append(elsewhere[:3:3], block.Tip{Incarnation: 9, Number: 1})
	for height := range unit.Height(100) { // The store takes the chain for strays, and the Tally has yet to be told.
		store.Commit(1+height, elsewhere, 0)
	}
	require.True(t, store.Holds(batches[1].Batch))
	net.height = 100
	net.commit(3, elsewhere[3])
	net.commit(3, elsewhere[3])
	require.False(t, store.Holds(batches[1].Batch), "once it is no longer claimed")
}

func TestAValidatorThatIsAlwaysBehindStillRaisesItsFloor(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	batches := net.stretch(0, 10, 8)
	for i := 2; i < len(batches); i++ {
		net.give(batches[:i+1], 0, 1, 2)
		net.give(batches[:i-1], 3)
		net.exchange(upTo(4)...)
	}
	require.GreaterOrEqual(t, net.validators[3].FloorsAt(net.now)[0].Number, batches[7].Number)
}

func TestACutIsNamedOnlyByAThirdOfThePower(t *testing.T) {
	net := newNetwork(t, equalSeats(7))
	cut := unit.Sum([]byte("cut"))
	net.give(net.stretch(0, 1, 8), upTo(7)...)
	for v := 1; v <= 4; v++ {
		net.validators[v].Review(0)
		net.validators[v].Name(cut)
		net.validators[0].Hear(unit.Validator(v), net.frame(v), Instant(v))
		net.validators[0].Hear(unit.Validator(v), net.frame(v), 100)
		at, isNamed := net.validators[0].Named(cut)
		require.Equal(t, v >= 3, isNamed)
		require.True(t, !isNamed || at == 3, at)
	}
}

func FuzzFrame(f *testing.F) {
	tip := block.Tip{Incarnation: 1, Number: 3}
	f.Add((&Frame{Charter: 1, Names: make([]unit.Hash, 2), Claims: []Claim{{1, tip, 2}, {4, tip, 0}}, Briefs: []Brief{{1, 1, 3, Tag{}, 9}}}).Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		frame, err := wire.Decode[Frame](raw)
		if err != nil {
			return
		}
		net := newNetwork(t, equalSeats(4))
		v := net.validators[0]
		v.Hear(3, frame, 0)
		v.Review(1)
		require.Equal(t, make(block.Cut, 4), v.FloorsAt(1))
		require.False(t, v.Lack(1, 2).IsWide)
	})
}

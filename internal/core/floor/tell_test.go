package floor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAFrameHasOnlyWhatIsNewUnlessItIsWhole(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	v := net.validators[0]
	for origin := range unit.Validator(4) {
		batches, name := net.stretch(origin, 1, 8), unit.Hash{byte(origin)}
		net.give(batches, 0)
		v.Name(name)
		v.Review(0)
		frames := net.frames(0, false)
		require.Len(t, frames, 3)
		for _, f := range frames {
			require.Equal(t, []unit.Hash{name}, f.Names)
			require.Equal(t, []Brief{(&Claim{Origin: origin, Tip: last(batches)}).brief(f.Salt)}, f.Briefs)
			require.Empty(t, f.Claims)
		}
		require.Empty(t, net.frames(0, false))
	}
	whole := net.frames(0, true)[1]
	require.Len(t, whole.Briefs, 4)
	require.Len(t, whole.Names, maxNames)
}

func TestOnlyItsOriginIsToldAtOnceOfAFloor(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	batches := net.stretch(2, 1, 8)
	net.give(batches, upTo(4)...)
	for v := range 4 {
		net.validators[v].Review(0)
		if f := net.frames(v, false)[0]; f != nil {
			net.validators[0].Hear(unit.Validator(v), f, 0)
		}
	}
	net.validators[0].Review(0)
	net.save(0)
	frames := net.frames(0, false)
	require.Len(t, frames, 1)
	require.Equal(t, last(batches).Number, frames[2].Briefs[0].floor())
}

func TestAPeerGetsHashesForAsLongAsItAsks(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	batches := net.stretch(2, 1, 8)
	net.give(batches, 0)
	net.validators[0].Review(0)
	net.frames(0, false)

	require.True(t, net.validators[1].AskForHashes(0, net.now))
	require.True(t, net.validators[0].Hear(1, net.frames(1, false)[0], net.now))
	frames := net.frames(0, false)
	require.Len(t, frames, 1)
	require.Equal(t, last(batches), frames[1].claimIn(2), "a claim that had been told in brief")

	net.now += hashesFor
	net.validators[0].Hear(1, net.frames(1, false)[0], net.now)
	require.Empty(t, net.frames(0, true)[1].Claims)
}

func TestClaimsInARunThatHasJustBeenEnteredCountAtAPeerWhoseLedgerTrails(t *testing.T) {
	net := newNetwork(t, equalSeats(4))
	first := net.batch(2, block.Tip{Incarnation: 2}, 8)
	second := net.batch(2, first.Tip(), 8)
	net.give([]*lane.Checked{first, second}, 0, 1)
	net.terms.Cut[2] = first.Tip()
	net.validators[0].Committed(net.terms)
	net.validators[0].Review(0)
	net.validators[1].Hear(0, net.frames(0, false)[1], 0)
	net.commit(2, first.Tip())
	net.validators[1].Review(0)
	require.Equal(t, second.Tip(), net.validators[1].Claimed(2)[2])
}

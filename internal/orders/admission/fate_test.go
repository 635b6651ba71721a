package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestEveryEnvelopeThatWasTakenIsCarriedOrDroppedAloud(t *testing.T) {
	var dropped, payments int
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, random := newBookRig(t), rand.New(rand.NewPCG(seed, 1))
			taken := r.playTrouble(random)
			r.halted, r.terms.CancelOnly = false, false
			for range 10 * unit.Second / tick {
				r.HeardQuorum(r.now, r.now)
				r.step()
			}
			for _, e := range taken {
				_, isCarried := r.carriedAt[e.Fingerprint]
				fate := r.Fate(e.Fingerprint)
				require.NotErrorIs(t, fate, ErrWaiting)
				require.Equal(t, isCarried, fate == nil, "%v has the fate %v", e.Actions, fate)
				require.True(t, isCarried || !e.HasAccountAction(), "a payment was dropped")
				require.False(t, fate == error(ErrDropped) && r.copies.marksOf(e).any(carried), "it was passed on")
				if !isCarried {
					dropped++
				} else if e.HasAccountAction() {
					payments++
				}
			}
			require.Empty(t, r.fates.waiting)
			require.Empty(t, r.ordinary.byAccount)
		})
	}
	require.Greater(t, min(dropped, payments), 100, "the seeds drop too few orders, or carry too few payments")
}

// playTrouble goes through spells of calm, overload, silence and cancel-only blocks. It returns what was taken whole.
func (r *bookRig) playTrouble(random *rand.Rand) (taken []*envelope.Envelope) {
	lastOrder := map[int]unit.ID{}
	for range 10 {
		r.halted, r.terms.CancelOnly = random.IntN(3) == 0, random.IntN(4) == 0
		r.total, r.room = unit.Work(random.IntN(2))*60*rate, unit.Work(random.IntN(6))*rate
		isSilent, perTick := r.halted && random.IntN(3) > 0, []int{1, 10, 40}[random.IntN(3)]
		for range 1 + random.IntN(int(9*unit.Second/tick)) {
			if !isSilent {
				r.HeardQuorum(r.now, r.now)
			}
			for range perTick {
				from := random.IntN(30)
				old := cancel(lastOrder[from] + 1)
				e := r.envelope(from, [][]envelope.Action{
					massQuote(unit.Market(random.IntN(3)), 20), {take}, {take, postOnly}, {old, postOnly}, {old, take},
					{transfer}, {transfer, take}, {old, transfer},
				}[random.IntN(8)]...)
				e.IsBackup, lastOrder[from] = random.IntN(5) == 0, e.Nonce
				if r.offer(e) == nil {
					taken = append(taken, e)
				}
			}
			r.step()
		}
	}
	return taken
}

// The lane has no credit, so no envelope comes to the front.
func TestAnOrderIsDroppedOnTimeThoughTheLaneIsStuck(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, place)
	require.NoError(t, r.Offer(e, r.now))
	require.Equal(t, ErrWaiting, r.Fate(e.Fingerprint))
	r.now += MaxPlacementWait + tick
	r.Tick(r.now)
	require.Equal(t, ErrDropped, r.Fate(e.Fingerprint))
	r.hear(e)
	require.Equal(t, errLeftToOthers, r.Fate(e.Fingerprint))
}

func TestAPaymentIsAssuredOnlyByItsBlock(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	for _, e := range []*envelope.Envelope{r.envelope(1, transfer), r.envelope(1, cancel(7), transfer)} {
		require.NoError(t, r.offer(e))
		r.Assure([]*envelope.Envelope{e})
		require.Equal(t, Pending, r.Standing(e.Fingerprint))
		r.Committed([]*envelope.Envelope{e})
		require.Equal(t, Assured, r.Standing(e.Fingerprint))
	}
}

// The other lane has only its cancel committed, and this one then has no room for the rest.
func TestAHeldRetryThatIsLetGoNoLongerWaits(t *testing.T) {
	r := newRig(t)
	e := r.backup(cancel(7), place)
	r.hear(e)
	r.halted = true
	r.wait(retryAge + tick)
	require.NoError(t, r.offer(e))
	require.Len(t, r.retries.backups, 1)
	r.Committed([]*envelope.Envelope{e.WithoutPlacements()})
	r.halted, r.terms.CancelOnly = false, true
	r.wait(3 * unit.Second)
	require.Equal(t, ErrPlacementsShed, r.Fate(e.Fingerprint))
	require.Empty(t, r.fates.waiting)
}

package client

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A requoter cancels ten orders a second among sixty validators, while no block comes.
type requoter struct {
	*rehearsal
	preferred, moves int
}

func newRequoter() *requoter {
	r := &requoter{rehearsal: newRehearsal()}
	r.config.Endpoints = make([]string, 60)
	return r
}

// run returns the offers, but for the backups that go only because an outcome is overdue.
func (r *requoter) run(cancels int, hasDoubt func(validator int) bool) (offers []offered) {
	start := r.now
	for i := range cancels {
		r.send(Cancel(unit.ID(1 + i)))
		for {
			r.follow(r.preferred, r.now)
			due, _ := r.take(r.now)
			if len(due) == 0 {
				break
			}
			for _, p := range due {
				isOverdue := !p.awaitedBy.IsZero()
				isBackup, to, verdict := r.isBackup(p), r.choose(p, r.preferred), error(nil)
				if !isBackup || !isOverdue {
					offers = append(offers, offered{p.envelope, to, r.now.Sub(start)})
				}
				if hasDoubt(to) {
					verdict = refusal.Errorf(refusal.UnknownOutcome, "it cannot tell")
				}
				if verdict != nil && to == r.preferred && r.mayLeaveBusy(r.now) {
					r.preferred, r.moves = r.preferred+1, r.moves+1
				}
				r.answered(p, verdict, r.now)
			}
		}
		r.now = r.now.Add(100 * time.Millisecond)
	}
	return offers
}

func TestASlowNetworkGetsEachCancelAboutOnce(t *testing.T) {
	r := newRequoter()
	offers := r.run(80, func(int) bool { return true })
	if len(offers) != 80+promptTries || r.moves != promptTries {
		t.Errorf("80 cancels made %d offers and %d moves", len(offers), r.moves)
	}
}

func TestACancelInDoubtReachesAGoodValidatorAtOnce(t *testing.T) {
	r := newRequoter()
	offers := r.run(2, func(validator int) bool { return validator < promptTries })
	if got := offers[promptTries]; got.to != promptTries || got.at != 0 || len(offers) != promptTries+2 {
		t.Errorf("the offers are %v", offers)
	}
}

func TestAClientThatHasStayedLeavesABusyValidatorLater(t *testing.T) {
	r := newRequoter()
	offers := r.run(120, func(validator int) bool { return validator <= promptTries })
	if last := offers[len(offers)-1]; last.to != promptTries+1 || r.moves != promptTries+1 {
		t.Errorf("after %d moves, the last cancel went to validator %d", r.moves, last.to)
	}
}

func TestAClientDoesNotGoRoundValidatorsThatAllHaveDoubts(t *testing.T) {
	chain := ordinaryChain()
	doubters := make([]*validator, 8)
	offers := make(chan struct{}, 1000)
	for i := range doubters {
		doubters[i] = &validator{chain: chain, judge: func(*envelope.Envelope) refusal.Code {
			offers <- struct{}{}
			return refusal.UnknownOutcome
		}}
	}
	c := connectTo(t, patient, doubters...)
	send(t, c, Cancel(1))
	for range 1 + promptTries {
		<-offers
	}
	for id := range unit.ID(20) {
		send(t, c, Cancel(2+id))
	}
	if len(offers) != 20 || c.preferred.Load() != promptTries {
		t.Errorf("20 more cancels made %d offers, and validator %d is preferred", len(offers), c.preferred.Load())
	}
}

func TestACancelInDoubtFollowsTheClientAsABackup(t *testing.T) {
	r := newRehearsal()
	r.send(Cancel(1))
	doubted := r.parcels[0]
	if r.isBackup(doubted) {
		t.Error("the first offer is a backup")
	}
	r.run(time.Second, func(*envelope.Envelope) error { return refusal.Errorf(refusal.UnknownOutcome, "it cannot tell") })
	r.send(Cancel(2))
	r.follow(1, r.now)
	due, _ := r.take(r.now)
	for _, p := range due {
		p.goesAsBackup = r.isBackup(p)
	}
	runs := offer{1, due}.runs()
	if len(runs) != 2 || runs[0].parcels[0] != doubted || !runs[0].isBackup() || runs[1].isBackup() {
		t.Errorf("it and a new cancel go as %+v", runs)
	}
}

func TestMovesForWantOfAnOutcomeArePacedOnlyWhileBlocksAreSlow(t *testing.T) {
	const tries = 8
	for cutAfter, want := range map[time.Duration]int{-time.Second: 0, DefaultPatience / 4: promptTries, DefaultPatience * 3 / 4: tries} {
		r := newRehearsal()
		r.send(Cancel(1))
		received := r.now
		r.run(DefaultPatience, receiving)
		r.noteBlock(unit.TimeOf(received.Add(cutAfter)), r.now)
		moves := 0
		for range tries {
			if r.mayLeaveSilent(r.parcels[0], r.now) {
				moves++
			}
		}
		if moves != want {
			t.Errorf("with a cut %v after the receipt, it moved %d times and not %d", cutAfter, moves, want)
		}
	}
}

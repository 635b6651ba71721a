package match

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 129. No smaller cut lessens the work on the accounts that wait for their sweeps.
func TestABlockTakesUpOnlyTheUnsweptAccountsThatItSweeps(t *testing.T) {
	f, ending := setUpMassEnding("dead-man switches fire")
	f.follow(f.inputAt(endingHeight, ending))
	in := f.inputAt(endingHeight+1, nil)
	r := f.matcher.begin(f.state, in)
	r.play(in)
	traders := 0
	for i := range r.desks {
		traders += len(r.desks[i].roster)
	}
	if traders != 1 {
		t.Errorf("a block that sweeps one account takes up %d", traders)
	}
}

// The ledger takes the keys of an account that has become dust, and does not tell the book.
func TestAnUnsweptAccountThatHasLostItsKeysIsNoLongerWatched(t *testing.T) {
	f, ending := setUpMassEnding("dead-man switches fire")
	f.follow(f.inputAt(endingHeight, ending))
	b := f.matcher.book
	for i := range byte(endingAccounts) {
		if a := b.Account(unit.Key{i}.Address()); a.OpenCount() > 0 { // One has been swept already.
			b.SetDeadline(a, book.KeyExpiry, f.timeOf(1000))
		}
	}
	b.Commit()
	f.follow(f.inputAt(endingHeight+1, nil))
	for i := range byte(endingAccounts) {
		if b.WatchesKeys(unit.Key{i}.Address()) {
			t.Errorf("the book still waits for a key of account %d to expire", i)
		}
	}
}

// runResumingEverySweep is Run, but begins by taking up every account that has a sweep. That must not change which orders are dead.
func runResumingEverySweep(t *testing.T, m *Matcher, state *ledger.State, in Input) *Result {
	m.outstanding = 1
	r := m.begin(state, in)
	for account := range randomAccounts {
		a := m.book.Account(addressOf(account))
		if m.book.SweepNote(a, book.Unswept) == 0 {
			continue
		}
		owner := r.trader(a.Address())
		for h, o := range a.Before(unit.MaxID + 1) {
			_, byTheBook := r.deathIn(r.sweeper.carriedSweepOver(h), h, o)
			if _, dead := r.deathOf(owner, h, o); dead != byTheBook {
				t.Fatalf("height %d: that order %d is dead is %v, but the book's notes say %v", in.Height, o.ID, dead, byTheBook)
			}
		}
	}
	r.play(in)
	return r.finish()
}

// Some blocks have no envelopes, so that they leave most unswept accounts alone. With some seeds no block has room for a sweep.
func TestASweepThatStaysInTheBookChangesNoResult(t *testing.T) {
	for seed := range uint64(6) {
		c := newCoroner(t, seed, nil)
		room := &c.matcher.limits
		room.sweepsEach, room.sweeps = 2, int(seed%2)
		c.steady.limits = *room
		for i := range 120 {
			c.traffic.advance()
			in := c.traffic.block(c.state.Cut())
			c.addWideCancels(&in)
			if i%16 > 11 {
				in.Envelopes = nil
			}
			got, want := c.matcher.Run(c.state, in), runResumingEverySweep(t, c.steady, c.state, in)
			c.matcher.Commit()
			c.steady.Commit()
			c.state = got.State
			if got.Header != want.Header || !bytes.Equal(encode(t, c.matcher), encode(t, c.steady)) {
				t.Fatalf("seed %d, height %d: the blocks or the saved books differ", seed, in.Height)
			}
		}
	}
}

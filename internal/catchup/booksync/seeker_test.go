package booksync

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestOnlyFPlusOneCanVouchForACheckpoint(t *testing.T) {
	old, honest := transfer.Checkpoint{Height: 8, Chunks: block.List{Count: 1}}, transfer.Checkpoint{Height: 16, Chunks: block.List{Count: 2}}
	forged := transfer.Checkpoint{Height: 24, Chunks: block.List{Count: 3}}
	liars := group{19, holding(forged, forged, forged)}
	any := func(unit.Height) bool { return true }

	if best, donors := surveyOf(liars, group{19, holding(honest)}).Best(any); donors != nil {
		t.Errorf("19 were believed about %v", best)
	}
	s := surveyOf(liars, group{20, holding(old, honest)})
	if best, donors := s.Best(any); best != honest || len(donors) != 20 {
		t.Errorf("chose %v from %d donors, want %v from 20", best, len(donors), honest)
	}
	if best, _ := s.Best(func(h unit.Height) bool { return h == old.Height }); best != old {
		t.Errorf("chose %v, though only %v is usable", best, old)
	}
}

// surveyOf is sixty validators, of which each group in turn gives one answer.
func surveyOf(groups ...group) transfer.Survey {
	s := transfer.Survey{Validators: slices.Repeat(genesis.Validators{{Power: 1}}, 60), Offers: map[unit.Validator]*transfer.Offer{}}
	for _, g := range groups {
		for range g.count {
			s.Offers[unit.Validator(len(s.Offers))] = &g.offer
		}
	}
	return s
}

type group struct {
	count int
	offer transfer.Offer
}

func holding(cs ...transfer.Checkpoint) transfer.Offer {
	return transfer.Offer{HasBook: true, Checkpoints: cs}
}

func TestSilenceIsNoGroundForAReset(t *testing.T) {
	if isHopeless(surveyOf(group{40, transfer.Offer{}})) {
		t.Error("hopeless while 20 that may have books are yet to answer")
	}
	if !isHopeless(surveyOf(group{41, transfer.Offer{}}, group{19, holding()})) {
		t.Error("19 liars who claim a book prevent a reset")
	}
}

func TestABookThatKeepsFallingBehindIsReplacedLessAndLessOften(t *testing.T) {
	var r rest
	now := time.Now()
	for i := range 8 {
		r.begin(now)
		if got, want := r.until.Sub(now), min(firstRest<<i, longestRest); got != want {
			t.Fatalf("checkpoint %d must last %v, want %v", i, got, want)
		}
		now = r.until.Add(leapAfter)
	}
	if r.begin(now.Add(time.Hour)); r.span != firstRest {
		t.Errorf("after a good hour, the next must last %v", r.span)
	}
}

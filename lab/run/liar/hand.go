package liar

import (
	"math/rand/v2"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// maxMisses is how many turns a liar waits for a chance to make a move before it goes on to the next.
const maxMisses = 3

// A hand is the moves of one spell, in the order in which one liar will make them. A move that
// has been made goes to the back, so a liar repeats no lie until it has told all the others.
type hand struct {
	cards  []card
	misses int // turns in a row that gave the first card nothing to work with
}

type card struct {
	move
	told bool
}

// deal gives one liar its hand, which is empty if the spell has no lie for a turn to propose.
//
// Honest validators seldom read a proposal of a liar that they have caught. So one shuffled deck
// is dealt round the liars, which puts as many different lies as possible in their first turns.
// Each liar then holds the rest of the deck too, in case an accomplice is down or has no luck.
func deal(seed int64, s Spell, liar int) *hand {
	deck := shuffledDeck(seed, s)
	h := new(hand)
	if len(deck) == 0 {
		return h
	}
	first := slices.Index(s.Liars, liar) % len(deck)
	var others []card
	for offset := range deck {
		place := first + offset
		next := card{move: deck[place%len(deck)]}
		if place < len(deck) && offset%len(s.Liars) == 0 {
			h.cards = append(h.cards, next)
		} else {
			others = append(others, next)
		}
	}
	h.cards = append(h.cards, others...)
	return h
}

// shuffledDeck has one variant of each of the spell's behaviours before it has a second of any.
func shuffledDeck(seed int64, s Spell) []move {
	var firstVariants, laterVariants []move
	for _, i := range rand.New(rand.NewPCG(uint64(seed), 0)).Perm(len(moves)) {
		m := moves[i]
		switch {
		case !slices.Contains(s.Behaviours, m.behaviour):
		case slices.ContainsFunc(firstVariants, func(other move) bool { return other.behaviour == m.behaviour }):
			laterVariants = append(laterVariants, m)
		default:
			firstVariants = append(firstVariants, m)
		}
	}
	return append(firstVariants, laterVariants...)
}

// choices lists the places of the cards to try in one turn, in order: every lie that no liar has told, and then
// the first card, if that only repeats one.
func (h *hand) choices(wasTold func(workload.Behaviour) bool) (places []int) {
	for place, c := range h.cards {
		if !wasTold(c.behaviour) {
			places = append(places, place)
		}
	}
	if !slices.Contains(places, 0) {
		places = append(places, 0)
	}
	return places
}

// played notes that the lie of the card in that place was told.
func (h *hand) played(place int) {
	h.cards[place].told = true
	h.moveToBack(place)
}

// missed notes that a turn gave the first card nothing to work with.
func (h *hand) missed() {
	h.misses++
	if h.misses == maxMisses {
		h.moveToBack(0)
	}
}

func (h *hand) moveToBack(place int) {
	moved := h.cards[place]
	h.cards = append(slices.Delete(h.cards, place, place+1), moved)
	h.misses = 0
}

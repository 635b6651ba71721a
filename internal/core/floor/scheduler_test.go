package floor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A schedule delivers, loses and reorders batches and frames at random, and restarts validators. Liars, who have all
// the power that they may, fork their lanes and claim what they like. It knows each batch's parent, and so needs no Tally to judge one.
type schedule struct {
	*network
	random  *rand.Rand
	honest  []int
	liars   []int
	origins []unit.Validator // the busy lanes: one honest, and a liar's if there is one
	made    map[unit.Validator][]*lane.Checked
	byHash  map[unit.Hash]*lane.Checked
	frames  []sent
	// claimed has every batch that each honest validator's frames have ever claimed.
	claimed  map[unit.Hash]map[int]bool
	receipts int
}

type sent struct {
	from   int
	frames map[int]*Frame // by recipient
}

func newSchedule(t *testing.T, seats genesis.Validators, seed uint64) *schedule {
	s := &schedule{
		network: newNetwork(t, seats), random: rand.New(rand.NewPCG(seed, 0)), made: map[unit.Validator][]*lane.Checked{},
		byHash: map[unit.Hash]*lane.Checked{}, claimed: map[unit.Hash]map[int]bool{},
	}
	var faulty int64
	for _, v := range s.random.Perm(len(seats)) {
		if faulty+seats[v].Power < seats.OneHonest() {
			faulty += seats[v].Power
			s.liars = append(s.liars, v)
		} else {
			s.honest = append(s.honest, v)
		}
	}
	s.origins = []unit.Validator{unit.Validator(s.honest[0])}
	if len(s.liars) > 0 {
		s.origins = append(s.origins, unit.Validator(s.liars[0]))
	}
	return s
}

func oneOf[T any](s *schedule, list []T) T { return list[s.random.IntN(len(list))] }

// recent is one of the last few of a list.
func recent[T any](s *schedule, list []T, few int) T { return oneOf(s, list[max(len(list)-few, 0):]) }

// uncommitted lists a batch and those before it, newest first, or nothing if it does not follow the committed cut.
func (s *schedule) uncommitted(origin unit.Validator, tip block.Tip) (batches []*lane.Checked) {
	for b := s.byHash[tip.Hash]; b != nil && tip != s.terms.Cut[origin]; b = s.byHash[tip.Hash] {
		batches, tip = append(batches, b), b.Parent()
	}
	if tip != s.terms.Cut[origin] {
		return nil
	}
	return batches
}

func (s *schedule) seal(origin unit.Validator) {
	parent := s.terms.Cut[origin]
	if made := s.made[origin]; len(made) > 0 {
		parent = last(made)
		if origin != s.origins[0] && s.random.IntN(4) == 0 {
			parent = oneOf(s, []block.Tip{s.terms.Cut[origin], recent(s, made, 4).Tip()})
		}
	}
	b := s.batch(origin, parent, 8)
	s.made[origin], s.byHash[b.Hash] = append(s.made[origin], b), b
	s.give([]*lane.Checked{b}, int(origin))
}

func (s *schedule) step() {
	s.now++
	v, origin := oneOf(s, s.honest), oneOf(s, s.origins)
	n := len(s.validators)
	switch draw := s.random.IntN(100 * n); {
	case draw < 4 || len(s.made[origin]) == 0:
		s.seal(origin)
	case draw < 5:
		if tip := recent(s, s.made[origin], 8).Tip(); s.uncommitted(origin, tip) != nil {
			s.commit(origin, tip)
		}
	case draw < 7:
		s.restart(v)
	case draw < 20*n:
		s.give(s.uncommitted(origin, recent(s, s.made[origin], 4).Tip()), v)
	case draw < 25*n:
		s.give([]*lane.Checked{recent(s, s.made[origin], 6)}, v)
	case draw < 45*n:
		s.review(v)
	case draw < 55*n:
		s.save(v)
	case draw < 70*n && len(s.liars) > 0:
		s.lie(v)
	default:
		for range min(n, len(s.frames)) {
			if m := recent(s, s.frames, 2*n); m.frames[v] != nil {
				s.validators[v].Hear(unit.Validator(m.from), m.frames[v], s.now)
			}
		}
	}
	s.checkReceipt()
}

// lie has every liar tell a validator that it has saved a floor at one batch of each lane.
func (s *schedule) lie(to int) {
	f := new(Frame)
	for _, origin := range s.origins {
		if made := s.made[origin]; len(made) > 0 {
			tip := recent(s, made, 3).Tip()
			f.Claims = append(f.Claims, Claim{origin, tip, tip.Number})
		}
	}
	for _, liar := range s.liars {
		s.validators[to].Hear(unit.Validator(liar), f, s.now)
	}
}

// review also checks that enough honest validators have claimed each floor to have it pulled.
func (s *schedule) review(v int) {
	s.validators[v].Review(s.now)
	if s.random.IntN(200) == 0 {
		s.askForHashes(v)
	}
	f := s.frame(v)
	s.frames = append(s.frames, sent{v, s.network.frames(v, s.random.IntN(4) == 0)})
	floors := s.validators[v].FloorsAt(s.now)
	for _, origin := range s.origins {
		for _, b := range s.uncommitted(origin, f.claimIn(origin)) {
			if s.claimed[b.Hash] == nil {
				s.claimed[b.Hash] = map[int]bool{}
			}
			s.claimed[b.Hash][v] = true
		}
		if tip := floors[origin]; tip != (block.Tip{}) {
			require.NotEmpty(s.tb, s.uncommitted(origin, tip), "no cut can reach a floor")
			holders := s.powerOf(func(v int) bool { return s.claimed[tip.Hash][v] })
			require.GreaterOrEqual(s.tb, holders, ThresholdsOf(s.terms.Seats).Pull, "a floor has too few honest holders")
		}
	}
}

func (s *schedule) powerOf(counts func(honest int) bool) (power int64) {
	for _, v := range s.honest {
		if counts(v) {
			power += s.terms.Seats[v].Power
		}
	}
	return power
}

// checkReceipt sees that those who would prevote for a cut that leaves out a received batch cannot waive the rule,
// even if all have lost power.
func (s *schedule) checkReceipt() {
	origin := s.origins[0]
	tip := s.validators[origin].Received()
	if tip == (block.Tip{}) {
		return
	}
	s.receipts++
	insisting := s.powerOf(func(i int) bool {
		v := s.validators[i]
		isOnDisk := v.floors != nil && !v.floors[origin].Before(tip)
		return isOnDisk && !v.FloorsAt(s.now)[origin].Before(tip)
	})
	require.Less(s.tb, s.terms.Seats.Power()-insisting, ThresholdsOf(s.terms.Seats).Waiver, "a taker could pass a received cancel")
}

// calm has the liars fall silent, and the others pull what they lack. Each could then propose a cut that all accept.
func (s *schedule) calm() {
	for range 3 {
		s.exchange(s.honest...)
		s.now++
		for _, v := range s.honest {
			for _, origin := range s.origins {
				for _, source := range s.validators[v].Lack(origin, s.now).Sources {
					if slices.Contains(s.honest, int(source.Validator)) {
						s.give(s.uncommitted(origin, source.Last.Tip), v) // That is nothing until it has the hash.
					}
				}
			}
		}
	}
	s.exchange(s.honest...)
	for _, proposer := range s.honest {
		claimed, floored := s.validators[proposer].Claimed(ThresholdsOf(s.terms.Seats).Pull), s.validators[proposer].Floored(1)
		for _, voter := range s.honest {
			for origin, tip := range s.validators[voter].FloorsAt(s.now) {
				require.LessOrEqual(s.tb, tip.Number, max(claimed[origin].Number, floored[origin].Number), "a floor is out of an honest proposer's reach")
			}
		}
	}
}

func TestRandomSchedules(t *testing.T) {
	for _, c := range []struct {
		seats        genesis.Validators
		seeds, steps int
	}{
		{equalSeats(1), 5, 1000}, {equalSeats(4), 150, 1500}, {equalSeats(7), 60, 2500}, {equalSeats(9), 30, 3000},
		{seats(1, 2, 2, 3, 5, 8, 9), 60, 2500}, {equalSeats(60), 1, 12000},
	} {
		t.Run(fmt.Sprint(len(c.seats), " with power ", c.seats.Power()), func(t *testing.T) {
			t.Parallel()
			receipts := 0
			for seed := range uint64(c.seeds) {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					s := newSchedule(t, c.seats, seed)
					for range c.steps {
						s.step()
					}
					s.calm()
					receipts += s.receipts
				})
			}
			require.Positive(t, receipts)
		})
	}
}

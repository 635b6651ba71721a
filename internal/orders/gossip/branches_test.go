package gossip

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// journey is how long a message takes on a siegeMesh.
const journey = 100 * time.Millisecond

// A siegeMesh is an honest validator's end of a mesh on a fake clock. What it sends to a liar gets no answer.
type siegeMesh struct {
	recorder
	self     int
	honest   []*siegeMesh
	handlers map[mesh.Kind]func(int, []byte)
	inbox    chan func()
}

func (m *siegeMesh) Handle(kind mesh.Kind, handler func(int, []byte)) { m.handlers[kind] = handler }

func (m *siegeMesh) Send(to int, kind mesh.Kind, body []byte) bool {
	if to < len(m.honest) && to != m.self {
		peer, due := m.honest[to], time.Now().Add(journey)
		peer.inbox <- func() {
			time.Sleep(time.Until(due))
			peer.handlers[kind](m.self, body)
		}
	}
	return true
}

func (m *siegeMesh) Broadcast(kind mesh.Kind, body []byte) {
	for to := range m.honest {
		m.Send(to, kind, body)
	}
}

func (m *siegeMesh) deliver(ctx context.Context) {
	for {
		select {
		case handle := <-m.inbox:
			handle()
		case <-ctx.Done():
			return
		}
	}
}

// A siege is seven wary validators of ten, of which 0 is the next proposer. The other three are liars, who write
// their lanes by hand. They advertise every batch that they sign, and serve none.
type siege struct {
	t      *testing.T
	honest []*Gossip
	liars  []*lanetest.Origin
	claim  advert
	from   block.Cut // the last that has committed
}

const siegeSize, siegeHonest = 10, 7

var (
	proposerAlone  = []int{0}
	allButProposer = []int{1, 2, 3, 4, 5, 6}
	allHonest      = []int{0, 1, 2, 3, 4, 5, 6}
)

func newSiege(t *testing.T) *siege {
	s := &siege{t: t, claim: advert{heads: make([]place, siegeSize), tips: make([]block.Tip, siegeSize)}}
	s.from = make(block.Cut, siegeSize)
	chain := testkit.Genesis(siegeSize, 1)
	chain.ChainID = lanetest.ChainID
	meshes := make([]*siegeMesh, siegeHonest)
	for i := range meshes {
		meshes[i] = &siegeMesh{self: i, honest: meshes, handlers: map[mesh.Kind]func(int, []byte){}, inbox: make(chan func(), 1000)}
		g := New(Config{
			Genesis: chain, Self: unit.Validator(i), Key: testkit.ValidatorKey(i),
			Orders: meshes[i], Control: meshes[i], Cuts: cutlogtest.Empty(), Wary: func() bool { return true },
		})
		g.Committed(0, ampleLedger(siegeSize), nil, 0)
		g.Followed(0, make(block.Cut, siegeSize))
		s.honest = append(s.honest, g)
	}
	for v := siegeHonest; v < siegeSize; v++ {
		s.liars = append(s.liars, &lanetest.Origin{Self: unit.Validator(v), Key: testkit.ValidatorKey(v), Tip: block.Tip{Incarnation: 1}})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, g := range s.honest {
		running.Go(func() { g.Run(t.Context()) })
		running.Go(func() { meshes[i].deliver(t.Context()) })
	}
	return s
}

// give hands the next batch of a liar's lane to those validators.
func (s *siege) give(liar *lanetest.Origin, to []int, envelopes ...*envelope.Envelope) {
	b := liar.Next(unit.TimeOf(time.Now())+unit.Time(len(to)), envelopes...)
	for _, v := range to {
		s.honest[v].onBatch(b.Origin, lane.Direct, b.Raw)
	}
	s.claim = advert{heads: slices.Clone(s.claim.heads), tips: slices.Clone(s.claim.tips)}
	s.claim.heads[b.Origin] = place{b.Incarnation, b.Number}
	s.claim.tips[b.Origin] = b.Tip()
}

// pass lets time go by, in which the liars advertise and an honest lane takes orders.
func (s *siege) pass(d time.Duration) {
	for range d / journey {
		for _, g := range s.honest {
			for _, liar := range s.liars {
				g.onAdvert(liar.Self, &s.claim)
			}
		}
		if err := s.honest[1].Publish(lanetest.Orders(unit.ID(unit.TimeOf(time.Now())), 1)); err != nil {
			s.t.Fatal(err)
		}
		time.Sleep(journey)
	}
}

// requireTheCutPasses has the proposer cut as it does in a row. When its request arrives, f+2 honest witnesses must be able
// to read the cut without a pull, and find it level.
func (s *siege) requireTheCutPasses(when string) {
	from := s.from
	credits := slices.Repeat(lane.Credits{lane.MaxBlockWork}, siegeSize)
	cut := s.honest[0].Choose(from, s.honest[0].OnlySpread(from, credits), lane.MaxBlockWork)
	if cut[1] == from[1] {
		s.t.Errorf("%s, the cut reads nothing of the honest lane", when)
	}
	s.pass(journey)
	synctest.Wait()
	var refusals []error
	for _, witness := range s.honest {
		if err := witness.Judge(from, cut, credits); err != nil {
			refusals = append(refusals, err)
		}
	}
	if signers := siegeHonest - len(refusals); signers < siegeSize-siegeHonest+2 {
		s.t.Errorf("%s, only %d witnesses can sign: %v", when, signers, refusals)
	}
}

func TestLiarsCannotSpoilAWaryCutWheneverTheyStrike(t *testing.T) {
	for name, strike := range map[string]func(*siege){
		"a batch for the proposer alone": func(s *siege) { s.give(s.liars[0], proposerAlone) },
		"a batch for all but it":         func(s *siege) { s.give(s.liars[0], allButProposer) },
		"a fork": func(s *siege) {
			rival := *s.liars[0]
			s.give(&rival, allButProposer)
			s.give(s.liars[0], proposerAlone)
		},
		"a fork whose other branch is longer": func(s *siege) {
			rival := *s.liars[0]
			s.give(&rival, allButProposer)
			s.give(&rival, allButProposer)
			s.give(s.liars[0], proposerAlone)
		},
		"a restart": func(s *siege) {
			s.give(s.liars[0], proposerAlone)
			s.liars[0].Tip = block.Tip{Incarnation: 2}
			s.give(s.liars[0], allHonest)
		},
		"a last batch from before an old restart": func(s *siege) {
			before := *s.liars[0]
			s.liars[0].Tip = block.Tip{Incarnation: 2}
			s.give(s.liars[0], allHonest)
			s.pass(2 * time.Second)
			s.give(&before, proposerAlone)
		},
		"each lane for other witnesses": func(s *siege) {
			s.give(s.liars[0], []int{0, 1, 2, 3})
			s.give(s.liars[1], []int{0, 4, 5, 6})
			s.give(s.liars[2], []int{0, 1, 2, 4})
		},
		"each lane for a few, and not the proposer": func(s *siege) {
			s.give(s.liars[0], []int{1, 2})
			s.give(s.liars[1], []int{3, 4})
			s.give(s.liars[2], []int{5, 6})
		},
		// The proposer must read the second lane before the witnesses have long had it, and they insist on the first.
		"one lane that keeps ahead of the proposer, and one that keeps ahead of the others": func(s *siege) {
			for range 15 {
				s.give(s.liars[0], allButProposer)
				s.give(s.liars[1], proposerAlone)
				s.pass(journey)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t)
				s.pass(2 * time.Second)
				strike(s)
				for after := time.Duration(0); after < 3*time.Second; after += journey {
					s.requireTheCutPasses(after.String() + " later")
				}
				for v, g := range s.honest {
					if g.Choose(make(block.Cut, siegeSize), nil, lane.MaxBlockWork)[s.liars[0].Self].Number == 0 {
						t.Errorf("validator %d has none of the liar's batches", v)
					}
				}
			})
		})
	}
}

// A block reads one branch and one incarnation of a lane. A liar can have more batches grow old behind the block that
// is to pick those, and have that block commit just before an honest turn.
func TestLiarsCannotSpoilAWaryCutWithWhatHasWaitedForABlock(t *testing.T) {
	restart := func(holders []int, batches int) func(*siege) block.Tip {
		return func(s *siege) block.Tip {
			liar := s.liars[0]
			s.give(liar, allHonest)
			last := liar.Tip
			liar.Tip = block.Tip{Incarnation: 2}
			for range batches {
				s.give(liar, holders, slices.Repeat([]*envelope.Envelope{lanetest.Orders(1, envelope.MaxActions)}, 12)...)
			}
			return last
		}
	}
	fork := func(holders []int) func(*siege) block.Tip {
		return func(s *siege) block.Tip {
			liar, rival := s.liars[0], *s.liars[0]
			s.give(&rival, []int{4, 5, 6})
			s.pass(journey)
			s.give(liar, allHonest)
			picked := liar.Tip
			s.give(liar, holders)
			return picked
		}
	}
	for name, strike := range map[string]func(*siege) (committed block.Tip){
		"a restart of which all hold much":  restart(allHonest, 3),
		"a restart for the proposer alone":  restart(proposerAlone, 1),
		"a restart for all but it":          restart(allButProposer, 1),
		"more of a branch for it alone":     fork(proposerAlone),
		"more of a branch for some besides": fork([]int{0, 1, 2, 3}),
		"more of a branch for some others":  fork([]int{1, 2, 3}),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t)
				s.pass(2 * time.Second)
				committed := strike(s)
				s.pass(1500 * time.Millisecond)
				s.from[s.liars[0].Self] = committed
				s.requireTheCutPasses("before the block commits")
				for _, g := range s.honest {
					g.Committed(1, ampleLedger(siegeSize).at(s.from), nil, 0)
					g.Followed(1, s.from)
				}
				for after := time.Duration(0); after < 2*time.Second; after += journey {
					s.requireTheCutPasses(after.String() + " later")
				}
			})
		})
	}
}

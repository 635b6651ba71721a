package main

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A spoil is a way for a liar's lane to cost an honest proposer its turn.
type spoil string

const (
	confide spoil = "give a batch to the next proposer alone"
	fork    spoil = "give the next proposer one branch and the others another"
	restart spoil = "restart, and give the next proposer a last batch from before"
	exclude spoil = "give a batch to all but the next proposer"
	scatter spoil = "give each lane to the next proposer and another half of the honest"
	mixed   spoil = "mix all those ways"
)

var spoils = []spoil{mixed, confide, fork, restart, exclude, scatter}

// Spoilers are the liars of a row, who also write their lanes by hand so as to spoil the honest turns around it.
// They advertise all those batches, and serve none.
type spoilers struct {
	*row
	spoil spoil
	lanes []*spender
	from  uint64 // the height at which they begin
}

// spoilFrom strikes at every honest turn after that height.
func (s *spoilers) spoilFrom(height int) {
	s.from = uint64(max(height, 0))
	for _, m := range s.liars() {
		l := &spender{m, block.Tip{Incarnation: ownRun}, map[block.Tip]lane.Work{}}
		s.give(l, new(lane.Contents), s.machines)
		s.lanes = append(s.lanes, l)
	}
	go s.stayReady()
}

// stayReady puts price reports in the lanes, without which their liars would get no turns.
func (s *spoilers) stayReady() {
	for ; ; time.Sleep(time.Second) {
		for range s.lanes {
			l := s.nextLane()
			load := block.Load{Capacity: unit.Work(s.settings.Gossip.Capacity)}
			report := &block.Report{Validator: l.id, Time: unit.TimeOf(time.Now()), Prices: s.traders.Prices(), Load: load}
			report.Signature = signature.Sign(l.key, report.Message(s.genesis.ChainID))
			s.give(l, &lane.Contents{Report: report}, s.machines)
		}
	}
}

// awaiting is told of each turn. The liars strike at the next two openers, and at the next round's proposer if there
// is likely to be such a round.
func (s *spoilers) awaiting(turn engine.Turn) {
	if s.lanes == nil || turn.Height < s.from {
		return
	}
	victims := []*machine{s.machines[turn.Rota.Opener(1)], s.machines[turn.Rota.Opener(2)]}
	if turn.Round > 0 || s.machines[turn.Rota.Opener(0)].liar {
		victims = append(victims, s.machines[turn.Rota.Proposer(turn.Round+1)])
	}
	victims = slices.DeleteFunc(victims, func(m *machine) bool { return m.liar })
	if len(victims) == 0 {
		return
	}
	go func() {
		time.Sleep(dice.Between(0, 200*time.Millisecond))
		s.strike(victims)
	}()
}

// strike spends one lane, or a few if they are to be scattered.
func (s *spoilers) strike(victims []*machine) {
	way := s.spoil
	if way == mixed {
		way = dice.OneOf(spoils[1:]...)
	}
	others := s.those(func(m *machine) bool { return !slices.Contains(victims, m) })
	l := s.nextLane()
	parent := l.last
	switch way {
	case confide:
		s.give(l, filler(1), slices.Concat(victims, s.liars()))
	case fork:
		s.give(l, filler(1), victims)
		l.last = parent
		s.give(l, filler(2), others)
	case restart:
		s.give(l, filler(1), victims)
		l.last = block.Tip{Incarnation: parent.Incarnation + 1}
		s.give(l, filler(2), s.machines)
	case exclude:
		s.give(l, filler(1), others)
	case scatter:
		for range 4 {
			honest := dice.Shuffled(s.honest())
			half := honest[:min(len(s.liars()), len(honest))-1] // by number, since powers may differ
			s.give(s.nextLane(), filler(1), slices.Concat(victims, half, s.liars()))
		}
	}
	s.count("strikes at honest turns")
}

// nextLane takes the lanes in turn. One goes on from where a block has read it, unless it has got further itself.
func (s *spoilers) nextLane() *spender {
	l := s.lanes[0]
	s.lanes = append(s.lanes[1:], l)
	if read := s.judge.Top().State.Cut()[l.id]; !read.Before(l.last) {
		l.last = read
	}
	return l
}

func (s *spoilers) give(l *spender, contents *lane.Contents, to []*machine) {
	b := l.sealAfter(l.last, contents)
	l.last = b.Tip()
	for _, m := range to {
		if m != l.machine {
			l.push(b, m)
		}
	}
}

// withholds reports whether spoilers keep a message of their own validators from another.
func (s *spoilers) withholds(to *machine, m forge.Message) bool {
	switch m.Kind.Name {
	case mesh.KindPush.String(), mesh.KindEntrust.String(), mesh.KindRelay.String(), mesh.KindForks.String():
		return true
	case mesh.KindServed.String():
		return !to.liar
	}
	return false
}

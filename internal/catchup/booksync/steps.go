package booksync

// This file finds the steps of the blocks since a snapshot. A node has those of the blocks that it applied. Of those that it
// jumped over, it waits for the records, and takes each step from the block's transactions if it has them too.
// After a restore from an archive nobody may have those. So peers are asked for the steps, which the records prove.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// An answer covers at most stepsAtOnce heights, and ends once it has stepBytesAtOnce.
	stepsAtOnce, stepBytesAtOnce = 256, 256 << 10
	// A peer may have stepBurst answers, and then one a second.
	stepBurst = 256
)

// errRefuted says that a snapshot will never give the book, whoever sends it.
var errRefuted = errors.New("it does not give the book")

// Past is what archive.Archive has of earlier blocks.
type Past interface {
	Step(unit.Height) (*archive.Step, error)
	FillSteps([]*archive.Step) error
	HasRecordsAfter(unit.Height) (bool, error)
	KeepAfter(unit.Height)
}

// getSteps asks for the steps above From, from To downwards.
type getSteps struct{ From, To unit.Height }

func (m *getSteps) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, m.From), m.To) }
func (m *getSteps) Read(r *wire.Reader) {
	m.From, m.To = wire.Uint[unit.Height](r), wire.Uint[unit.Height](r)
}

type stepList []archive.Step

func (m *stepList) Append(b []byte) []byte { return wire.AppendList(b, *m) }
func (m *stepList) Read(r *wire.Reader)    { *m = wire.List[archive.Step](r, stepsAtOnce) }

// A stepSource is safe for concurrent use.
type stepSource struct {
	Config
	allowed  []*rate.Limiter // by peer
	answered chan stepList   // Answers are dropped unless somebody is waiting for one.

	// Each block is read once for all snapshots that are tried, since liars can name any height.
	mu         sync.Mutex
	known      []archive.Step // those that are not empty, oldest first,
	after, top unit.Height    // between these heights
}

func newStepSource(cfg Config) *stepSource {
	s := &stepSource{Config: cfg, answered: make(chan stepList, 8)}
	for range cfg.Room() {
		s.allowed = append(s.allowed, rate.NewLimiter(1, stepBurst))
	}
	return s
}

// at is the step of a block of this node's own chain, or nil if the block is empty.
func (s *stepSource) at(height unit.Height) (*archive.Step, error) {
	return archive.FindStep(height, s.Past.Step, s.Txs)
}

// between lists the steps above one height and up to another, or else gives the newest height whose step is not here.
func (s *stepSource) between(from, to unit.Height) (steps []archive.Step, lacking unit.Height, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	most := lane.MaxReplay * s.Genesis.Rules.Pace()
	if s.top == 0 || len(s.known) > 2*most {
		s.known, s.after, s.top = nil, to, to
	}
	for ; s.top < to; s.top++ {
		if step, err := s.at(s.top + 1); err != nil {
			return nil, s.top + 1, nil
		} else if step != nil {
			s.known = append(s.known, *step)
		}
	}
	slices.Reverse(s.known)
	for s.after > from && len(s.known) <= most && lacking == 0 {
		step, err := s.at(s.after)
		if err != nil {
			lacking = s.after
		} else if s.after--; step != nil {
			s.known = append(s.known, *step)
		}
	}
	slices.Reverse(s.known)
	steps = slices.DeleteFunc(slices.Clone(s.known), func(x archive.Step) bool { return x.Header.Height <= from || x.Header.Height > to })
	if len(steps) > most || lacking == 0 && s.after > from || slices.ContainsFunc(steps, func(x archive.Step) bool { return x.Header.Reset }) {
		return nil, 0, fmt.Errorf("%w: it is older than any that an honest node keeps, or than a reset", errRefuted)
	}
	return steps, lacking, nil
}

func (s *stepSource) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known, s.after, s.top = nil, 0, 0
}

// await returns the steps above a height, and the root of the ledger there. It calls ask for as long as some are lacking.
func (s *stepSource) await(ctx context.Context, height unit.Height, ask func(*getSteps)) ([]archive.Step, unit.Hash, error) {
	for {
		head := s.Head.Load()
		steps, lacking, err := s.between(height, head.Height)
		switch kept := max(unit.Height(s.KeepBlocks), s.Genesis.Rules.Blocks(archive.KeptSteps)); {
		case err != nil:
			return nil, unit.Hash{}, err
		case lacking == 0 && len(steps) == 0:
			return nil, head.State.Root(), nil
		case lacking == 0:
			return steps, steps[0].Header.Parent, nil
		case s.KeepBlocks > 0 && height+kept < head.Height:
			return nil, unit.Hash{}, fmt.Errorf("%w: this node has pruned block %d", errRefuted, lacking)
		}
		var question *getSteps
		if hasRecords, _ := s.Past.HasRecordsAfter(height); hasRecords { // The archive reports its own damage.
			question = &getSteps{height, lacking}
		}
		ask(question)
		for later, isFilled := time.After(peering.AskEvery), false; !isFilled; {
			select {
			case answer := <-s.answered:
				isFilled = s.fill(answer) == nil && len(answer) > 0 && answer[0].Header.Height == lacking
			case <-later:
				isFilled = true
			case <-ctx.Done():
				return nil, unit.Hash{}, ctx.Err()
			}
		}
	}
}

// fill saves those of a peer's steps that this node lacks. It fails unless their records prove them all.
func (s *stepSource) fill(steps []archive.Step) error {
	var lacking []*archive.Step
	for i := range steps {
		if _, err := s.Past.Step(steps[i].Header.Height); err != nil {
			lacking = append(lacking, &steps[i])
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return s.Past.FillSteps(lacking)
}

func (s *stepSource) onSteps(_ unit.Validator, m *stepList) {
	select {
	case s.answered <- *m:
	default:
	}
}

func (s *stepSource) onGetSteps(from unit.Validator, g *getSteps) {
	if s.allowed[from].Allow() {
		s.Orders.Send(int(from), mesh.KindSteps, s.answer(g).Append(nil))
	}
}

func (s *stepSource) answer(g *getSteps) *stepList {
	var steps stepList
	for height, bytes := g.To, 0; height > g.From && g.To-height < stepsAtOnce && bytes < stepBytesAtOnce; height-- {
		step, err := s.at(height)
		if err != nil {
			break
		}
		if step != nil {
			steps, bytes = append(steps, *step), bytes+len(step.Append(nil))
		}
	}
	return &steps
}

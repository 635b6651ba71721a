package lane

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Route is the way by which a batch came.
type Route uint8

// The routes.
const (
	Own     Route = iota // from this validator's Writer
	Direct               // pushed by its origin, or forwarded on its behalf
	Relayed              // pulled, or passed on by a witness
	Saved                // read back from this validator's disk
)

// maxDecodedWork is the loose work beyond which batches are held only as they
// came, which is several times smaller. Merge decodes them again. Each lane has
// its quota besides, so that liars cannot bring that cost on the others' usual load.
const maxDecodedWork = 2 * HardBlockWork

// A Store holds the batches of every lane that have been verified, or that a committed block vouches for.
//
// A batch is loose until it is found below a committed cut, and settled from
// then on. Loose batches are bounded for each lane, and give way to those that a
// cut names, so a liar can crowd out only itself. Settled ones are bounded
// by Prune.
type Store struct {
	lanes  []*lane
	limits limits
	pace   unit.Height // see AtPace
	clock  unit.Time   // when a batch was last added
	history
}

// NewStore is an empty store whose committed cut is the start of every lane.
func NewStore(validators int) *Store {
	s := &Store{limits: limitsFor(validators), pace: 1, lanes: make([]*lane, validators)}
	for i := range s.lanes {
		s.lanes[i] = newLane(s.limits.quota)
	}
	return s
}

// Reseat gives the store at least so many lanes, of which so many are those of sitting validators.
func (s *Store) Reseat(lanes, sitting int) {
	s.limits = limitsFor(sitting)
	for len(s.lanes) < lanes {
		s.lanes = append(s.lanes, newLane(0))
	}
	for _, l := range s.lanes {
		l.quota = s.limits.quota
	}
	if s.followed != nil {
		s.followed = s.followed.Resized(len(s.lanes))
	}
}

// fits reports whether the store has every lane of which a cut has read anything.
func (s *Store) fits(cut block.Cut) bool {
	beyond := cut[min(len(cut), len(s.lanes)):]
	return len(cut) > 0 && !slices.ContainsFunc(beyond, func(tip block.Tip) bool { return tip != block.Tip{} })
}

// AtPace suits a new store to a network with that pace (see genesis.Rules.Pace), and returns it.
func (s *Store) AtPace(pace int) *Store {
	s.pace = unit.Height(pace)
	return s
}

// SetLead says that a lane's batches get here so much sooner than those of the others, as a validator's own do while
// its gossip is late. Cuts are then chosen and judged as if they had come that much later.
func (s *Store) SetLead(origin unit.Validator, lead unit.Time) { s.lanes[origin].lead = lead }

// Holds reports whether b is in the store.
func (s *Store) Holds(b *Batch) bool {
	return int(b.Origin) < len(s.lanes) && s.lanes[b.Origin].byTip[b.Tip()] != nil
}

// Settled reports whether b is in the store, and is known to lie below a committed cut.
func (s *Store) Settled(b *Batch) bool {
	return s.Holds(b) && s.lanes[b.Origin].byTip[b.Tip()].settled
}

// BlockOf is the height of the block that committed b, which must be Settled.
func (s *Store) BlockOf(b *Batch) unit.Height { return s.lanes[b.Origin].byTip[b.Tip()].block }

// Add takes a batch that Verify has judged, and reports whether it was kept.
func (s *Store) Add(c Checked, route Route, now unit.Time) bool {
	if c.Verdict == Forged || s.Holds(c.Batch) || (route != Own && !s.Admits(c.Batch)) {
		return false
	}
	s.add(c, route, now)
	return true
}

func (s *Store) add(c Checked, route Route, now unit.Time) {
	l := s.lanes[c.Origin]
	if l.looseWork > s.limits.quota && s.LooseWork() > maxDecodedWork {
		c.Contents = nil
	}
	s.clock = now
	l.insert(&entry{Checked: c, arrived: now, heardOf: now - c.Waited, linked: never, touched: s.height, route: route})
	waiting := l.wanted[c.Tip()]
	delete(l.wanted, c.Tip())
	for _, t := range waiting {
		s.advance(t)
	}
}

// Head is the end of the gapless chain held of a lane, counting from the
// committed cut, and whether the store has room for more of it.
func (s *Store) Head(origin unit.Validator) (head block.Tip, room bool) {
	l := s.lanes[origin]
	return l.head, s.chainHasRoom(l)
}

// LooseWork is the work held that is not known to be committed.
func (s *Store) LooseWork() (total Work) {
	for _, l := range s.lanes {
		total += l.looseWork
	}
	return total
}

// UncommittedWork is the work held of a lane beyond the committed cut. It leaves out the batches
// of committed blocks, which stay loose for as long as a later batch of their block is missing.
func (s *Store) UncommittedWork(origin unit.Validator) Work { return s.lanes[origin].uncommittedWork }

// IsUncommitted reports whether no block has reached the place of b in its lane.
func (s *Store) IsUncommitted(b *Batch) bool { return s.lanes[b.Origin].committed.Before(b.Tip()) }

package lane

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A SignedHeader proves that an origin signed a batch, without the batch's contents.
type SignedHeader struct {
	Header
	Body      unit.Hash // of the count of actions and the contents
	Signature signature.Signature
}

// SignedHeader is the short proof of b.
func (b *Batch) SignedHeader() SignedHeader {
	return SignedHeader{Header: b.Header, Body: b.body, Signature: b.signature()}
}

// Append encodes h.
func (h *SignedHeader) Append(b []byte) []byte {
	b = h.Header.append(b)
	b = append(b, h.Body[:]...)
	return append(b, h.Signature[:]...)
}

// Read decodes h.
func (h *SignedHeader) Read(r *wire.Reader) {
	h.Header.read(r)
	r.Fill(h.Body[:])
	r.Fill(h.Signature[:])
}

// A Fork proves that a lane can go on in two ways, so that validators may hold
// different branches of it. It is either two batches with one parent, or a batch
// and then the start of a later incarnation, which a cut may read with that batch or without it.
//
// A fork is open until a cut has reached it, and so picked a branch. While it is
// open, proposers read little of the lane, and witnesses do not insist on it.
// Nobody can use a fork against the lane after that.
type Fork [2]SignedHeader

// Origin is the validator whose lane has forked.
func (f *Fork) Origin() unit.Validator { return f[0].Origin }

// IsLie reports whether the origin signed two batches for one place. An honest validator begins a run at every
// restart. So two runs are no lie, nor are two first batches of a counted run.
func (f *Fork) IsLie() bool {
	beginsCountedRun := f[0].Number == 1 && IsCounted(f[0].Incarnation)
	return f[0].Parent() == f[1].Parent() && !beginsCountedRun
}

// place is the position of the earlier of the two batches, without its hash.
func (f *Fork) place() block.Tip {
	return block.Tip{Incarnation: min(f[0].Incarnation, f[1].Incarnation), Number: f[0].Number}
}

// Verify reports whether f proves what it claims.
func (f *Fork) Verify(g *genesis.Genesis) bool {
	first, second := &f[0], &f[1]
	if int(first.Origin) >= len(g.Validators) || first.Origin != second.Origin || *first == *second {
		return false
	}
	bothBeginIncarnations := first.Number == 1 && second.Number == 1
	mayBeSkipped := first.Incarnation < second.Incarnation && second.Number == 1
	if !f.IsLie() && !bothBeginIncarnations && !mayBeSkipped {
		return false
	}
	key := g.Validators[first.Origin].Node()
	for _, h := range f {
		if !signature.Verify(key, batchMessage(g.ChainID, digestOf(&h.Header, h.Body)), h.Signature) {
			return false
		}
	}
	return true
}

// Append encodes f.
func (f *Fork) Append(b []byte) []byte { return f[1].Append(f[0].Append(b)) }

// Read decodes f.
func (f *Fork) Read(r *wire.Reader) {
	f[0].Read(r)
	f[1].Read(r)
}

// IsNews reports whether NoteFork would keep f. A store keeps one open fork of
// each lane: the furthest, because that one stays open longest.
func (s *Store) IsNews(f *Fork) bool {
	return int(f.Origin()) < len(s.lanes) && s.lanes[f.Origin()].isNews(f)
}

// NoteFork records a fork that has been verified.
func (s *Store) NoteFork(f *Fork) { s.lanes[f.Origin()].noteFork(f) }

// NoteRestart records a fork if a lane has restarted, and batches from before that are still to be read after from.
// Others may hold the restart without them. That is usual after a crash, so only a proposer that has to be sure takes it for a fork.
func (s *Store) NoteRestart(origin unit.Validator, from block.Tip) {
	l := s.lanes[origin]
	next := l.successor(from)
	if next == nil || len(l.starts) == 0 {
		return
	}
	if start := l.starts[len(l.starts)-1]; next.Incarnation < start.Incarnation {
		l.noteFork(&Fork{next.SignedHeader(), start.SignedHeader()})
	}
}

// Forked reports whether a lane has a fork that no committed cut has reached.
func (s *Store) Forked(origin unit.Validator) bool {
	l := s.lanes[origin]
	return l.forkedAfter(l.committed)
}

// ForkedAfter reports whether a lane has a fork that is still open at tip, which may be that of a cut yet to commit.
func (s *Store) ForkedAfter(origin unit.Validator, tip block.Tip) bool {
	return s.lanes[origin].forkedAfter(tip)
}

// SingleSince is when a committed block last picked a branch of a lane whose origin had signed two. Only from then on
// do all validators fetch that branch. It is far in the future while such a fork is open, and 0 if there has been none.
func (s *Store) SingleSince(origin unit.Validator) unit.Time { return s.lanes[origin].singleSince() }

// IsStranded reports whether witnesses no longer insist on an uncommitted batch, because its lane has restarted.
// A lane whose origin has signed two batches for one place is owed nothing.
func (s *Store) IsStranded(b *Batch) bool {
	l := s.lanes[b.Origin]
	hasProof := l.forkedAfter(l.committed) && b.Incarnation < max(l.fork[0].Incarnation, l.fork[1].Incarnation)
	return !l.hasOpenLie() && (hasProof || b.Incarnation < l.head.Incarnation)
}

// Forks lists the forks that no committed cut has reached, at most one for each lane.
func (s *Store) Forks() []Fork {
	var open []Fork
	for _, l := range s.lanes {
		if l.forkedAfter(l.committed) {
			open = append(open, *l.fork)
		}
	}
	return open
}

// Rival is a different batch that the store holds for b's place in its lane, or nil.
func (s *Store) Rival(b *Batch) *Batch {
	if e := s.lanes[b.Origin].byParent[b.Parent()]; e != nil && e.Hash != b.Hash {
		return e.Batch
	}
	return nil
}

func (l *lane) isNews(f *Fork) bool {
	return l.committed.Before(f.place()) && (l.fork == nil || l.fork.place().Before(f.place()))
}

func (l *lane) noteFork(f *Fork) {
	if l.isNews(f) {
		l.fork = f
	}
}

// forkedAfter reports whether the lane has a fork that is still open at tip.
func (l *lane) forkedAfter(tip block.Tip) bool {
	return l.fork != nil && tip.Before(l.fork.place())
}

func (l *lane) hasOpenLie() bool { return l.forkedAfter(l.committed) && l.fork.IsLie() }

func (l *lane) singleSince() unit.Time {
	if l.hasOpenLie() {
		return never
	}
	return l.lieClosed
}

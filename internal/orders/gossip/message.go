package gossip

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxWants bounds one pull.
const maxWants = 256

// An advert is what a validator says that it holds. It may be a lie.
type advert struct {
	oldest   unit.Height // the first block whose batches it keeps
	book     unit.Height
	restored unit.Height // the last block whose batches it may have read back from its disk, or 0
	heads    []place     // by lane; an advert without them tells only of the tips
	tips     []block.Tip // of its branches, by lane; see branches.go
	restarts []restart   // of the lanes in which it holds a later incarnation than that of its branch
	// unsaved is the first batch of the recipient's lane whose cancels are not on the sender's disk. It is left out if zero.
	unsaved place
}

// A restart names the last batch that is held of a lane's latest incarnation.
type restart struct {
	origin unit.Validator
	tip    block.Tip
}

func (s *restart) Append(b []byte) []byte { return s.tip.Append(wire.AppendUint(b, s.origin)) }

func (s *restart) Read(r *wire.Reader) {
	s.origin = wire.Uint[unit.Validator](r)
	s.tip.Read(r)
}

func (a *advert) Append(b []byte) []byte {
	b = wire.AppendUint(b, a.oldest)
	b = wire.AppendUint(b, a.book)
	b = wire.AppendUint(b, a.restored)
	b = wire.AppendList(b, a.heads)
	b = wire.AppendList(b, a.tips)
	b = wire.AppendList(b, a.restarts)
	if a.unsaved != (place{}) {
		b = a.unsaved.Append(b)
	}
	return b
}

func (a *advert) Read(r *wire.Reader) {
	a.oldest = wire.Uint[unit.Height](r)
	a.book = wire.Uint[unit.Height](r)
	a.restored = wire.Uint[unit.Height](r)
	a.heads = wire.List[place](r, genesis.MaxValidators)
	a.tips = wire.List[block.Tip](r, genesis.MaxValidators)
	a.restarts = wire.List[restart](r, genesis.MaxValidators)
	if len(r.Rest()) > 0 {
		if a.unsaved.Read(r); a.unsaved.number == 0 {
			r.Fail("an unsaved batch has no number")
		}
	}
}

// savedHead is how far the sender holds the recipient's lane with all its cancels on disk.
func (a *advert) savedHead(recipient unit.Validator) place {
	head := a.heads[recipient]
	if a.unsaved.number == 0 || head.tip().Before(a.unsaved.tip()) {
		return head
	}
	return place{a.unsaved.incarnation, a.unsaved.number - 1}
}

// restartedTips lists the tips of the restarts by lane, with a zero tip for any other lane. It is nil if there are none.
func (a *advert) restartedTips() []block.Tip {
	if len(a.restarts) == 0 {
		return nil
	}
	tips := make([]block.Tip, len(a.tips))
	for _, s := range a.restarts {
		if int(s.origin) < len(tips) {
			tips[s.origin] = s.tip
		}
	}
	return tips
}

// hasBlock reports whether the advert claims the batches of the block at height.
func (a *advert) hasBlock(height unit.Height) bool {
	return (a.oldest <= height && height <= a.book) || height <= a.restored
}

// reaches reports whether the advert claims origin's lane as far as tip.
func (a *advert) reaches(origin unit.Validator, tip block.Tip) bool {
	return int(origin) < len(a.heads) && !a.heads[origin].tip().Before(tip)
}

// head is the newest batch of a lane that the sender has, without its hash.
func (a *advert) head(origin unit.Validator) block.Tip {
	if int(origin) >= len(a.heads) {
		return block.Tip{}
	}
	return a.heads[origin].tip()
}

// A place is a tip without its hash.
type place struct{ incarnation, number uint64 }

func (p place) tip() block.Tip { return block.Tip{Incarnation: p.incarnation, Number: p.number} }

func (p *place) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, p.incarnation), p.number)
}

func (p *place) Read(r *wire.Reader) {
	p.incarnation, p.number = wire.Uint[uint64](r), wire.Uint[uint64](r)
}

// A pull asks for batches. One with no wants only measures how long an answer takes.
type pull struct {
	sent  unit.Time
	wants []lane.Want
}

func (p *pull) Append(b []byte) []byte { return wire.AppendList(wire.AppendInt(b, p.sent), p.wants) }

func (p *pull) Read(r *wire.Reader) {
	p.sent, p.wants = wire.Int[unit.Time](r), wire.List[lane.Want](r, maxWants)
}

// served follows the last batch in answer to the pull that was sent at that time.
type served struct{ sent unit.Time }

func (s *served) Append(b []byte) []byte { return wire.AppendInt(b, s.sent) }
func (s *served) Read(r *wire.Reader)    { s.sent = wire.Int[unit.Time](r) }

// forks carries proofs that lanes have forked, at most one for each lane.
type forks struct{ proofs []lane.Fork }

func (f *forks) Append(b []byte) []byte { return wire.AppendList(b, f.proofs) }
func (f *forks) Read(r *wire.Reader)    { f.proofs = wire.List[lane.Fork](r, genesis.MaxValidators) }

// entrusted is a batch that its origin asks a relay to forward.
type entrusted struct {
	recipients []unit.Validator
	batch      []byte
}

func (e *entrusted) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(e.recipients)))
	for _, v := range e.recipients {
		b = wire.AppendUint(b, v)
	}
	return wire.AppendBytes(b, e.batch)
}

func (e *entrusted) Read(r *wire.Reader) {
	for range r.Count(maxGroup - 1) {
		v := wire.Uint[unit.Validator](r)
		if slices.Contains(e.recipients, v) {
			r.Fail("validator %d is named twice", v)
		}
		e.recipients = append(e.recipients, v)
	}
	e.batch = r.Bytes(mesh.MaxMessage)
}

package envelope

import (
	"cmp"
	"sync"

	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Decode reads an envelope, which keeps raw. Its errors are refusals.
func Decode(raw []byte) (*Envelope, error) {
	var d Decoder
	e, err := d.Read(raw)
	if err = cmp.Or(err, d.Finish()); err != nil {
		return nil, err
	}
	return e, nil
}

// A Decoder reads envelopes that will all be dropped together. They share their memory, which spares the
// garbage collector three objects for each, and their hashes are taken side by side. The zero Decoder is ready for use.
type Decoder struct {
	reader    wire.Reader
	envelopes []Envelope
	actions   []Action
	nodes     []unit.Hash

	// These are nil until the first Read.
	forest     *merkle.Forest
	unfinished *unfinishedList
}

// An unfinishedList is in pages, since hashes are on their way to its items, which therefore must not move.
type unfinishedList struct {
	pages []*[unfinishedPerPage]unfinished
	count int
}

const unfinishedPerPage = 64

var spareLists = sync.Pool{New: func() any { return new(unfinishedList) }}

func (l *unfinishedList) at(i int) *unfinished {
	return &l.pages[i/unfinishedPerPage][i%unfinishedPerPage]
}

func (l *unfinishedList) add(e *Envelope) *unfinished {
	if l.count == len(l.pages)*unfinishedPerPage {
		l.pages = append(l.pages, new([unfinishedPerPage]unfinished))
	}
	u := l.at(l.count)
	u.Envelope = e
	l.count++
	return u
}

// unfinished is an envelope that waits for its hashes.
type unfinished struct {
	*Envelope
	ofKey, ofRaw [32]byte
}

// NewDecoder has room for about so many envelopes, of which so many are requests, with so much
// Weight in all. More cost only what Decode would.
func NewDecoder(envelopes, requests, weight int) *Decoder {
	// A request keeps its own actions and has no tree, so only the others' share of the actions needs room.
	native := envelopes - requests
	actions := max(weight-requests*RequestWeight, 0) * native / max(envelopes, 1)
	return &Decoder{
		envelopes: make([]Envelope, envelopes),
		actions:   make([]Action, actions),
		nodes:     make([]unit.Hash, max(2*actions-native/2, 0)),
	}
}

// IsRequest reports whether an encoded envelope says that it holds a Request.
func IsRequest(raw []byte) bool { return len(raw) > 0 && raw[0] == eip712Request }

// take returns n elements of room, or new ones if it has too few.
func take[T any](room *[]T, n int) []T {
	if len(*room) < n {
		return make([]T, n)
	}
	taken := (*room)[:n:n]
	*room = (*room)[n:]
	return taken
}

// Read is Decode, but the envelope must not be used until Finish has returned nil.
func (d *Decoder) Read(raw []byte) (*Envelope, error) {
	if len(raw) > MaxBytes {
		return nil, refusal.Errorf(refusal.TooLarge, "envelope of %d bytes; send at most %d", len(raw), MaxBytes)
	}
	if d.forest == nil {
		d.forest, d.unfinished = merkle.NewForest(), spareLists.Get().(*unfinishedList)
	}
	e, r := &take(&d.envelopes, 1)[0], &d.reader
	e.Raw, *r = raw, *wire.NewReader(raw)
	if e.Seal.readUnnamed(r); e.Request != nil {
		e.Actions = e.Request.actions
		e.NeedsProtocol2 = e.Request.Slot != NoSlot || e.IsSalted() || len(e.Actions) > 0 && e.Actions[0].Kind.needsProtocol2()
	} else {
		d.readActions(e, r)
	}
	if err := r.Close(); err != nil {
		return nil, malformed(err)
	}
	u := d.unfinished.add(e)
	d.forest.Hashes.Add(&u.ofRaw, raw)
	if e.Request == nil {
		d.forest.Hashes.Add(&u.ofKey, e.Key[:])
	}
	return e, nil
}

func malformed(err error) error { return refusal.Errorf(refusal.Malformed, "envelope is %v", err) }

// Finish completes the envelopes that have been read. It fails if their hashes show one to be malformed.
func (d *Decoder) Finish() error {
	if d.forest == nil {
		return nil
	}
	d.forest.Finish()
	var r wire.Reader
	for i := range d.unfinished.count {
		u := d.unfinished.at(i)
		u.Fingerprint = unit.Fingerprint(u.ofRaw[:])
		if u.Request == nil {
			u.name(&r, unit.Address(u.ofKey[:]), u.Raw[0])
		}
		u.Envelope = nil
	}
	d.unfinished.count = 0
	spareLists.Put(d.unfinished)
	d.forest, d.unfinished = nil, nil
	if err := r.Err(); err != nil {
		return malformed(err)
	}
	return nil
}

func (d *Decoder) readActions(e *Envelope, r *wire.Reader) {
	count := min(int(e.Count), len(r.Rest()))
	if count < int(e.Count) {
		r.Fail("cut short")
	}
	e.Actions = take(&d.actions, count)
	nodes := take(&d.nodes, merkle.Size(count))
	e.Tree = d.forest.Plant(nodes, count)
	var ladder ladderReader
	for i := range e.Actions {
		a := &e.Actions[i]
		if i < ladder.end {
			ladder.readLevel(r, a)
			var stack [64]byte
			d.forest.AddLeaf(&nodes[i], a.Append(stack[:0]))
			continue
		}
		before := r.Rest()
		a.Read(r)
		e.NeedsProtocol2 = e.NeedsProtocol2 || a.Kind.needsProtocol2()
		if a.Kind == Decree && count > 1 {
			r.Fail("a decree must be alone in its envelope")
		}
		d.forest.AddLeaf(&nodes[i], before[:len(before)-len(r.Rest())])
		if e.NeedsProtocol2 {
			ladder.follow(r, e.Actions, i)
		}
	}
	if err := checkBrackets(e.Actions); err != nil {
		r.Fail("%v", err)
	}
	if e.NeedsProtocol2 {
		if err := checkOptions(e.Actions); err != nil {
			r.Fail("%v", err)
		}
	}
}

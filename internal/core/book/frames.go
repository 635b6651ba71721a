package book

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Frames pass from the decoder through the checker to the restorer in groups, of which groupsInUse go round. A group is
// passed on when it has groupFrames frames or groupBytes of evidence, and so is still in the cache.
const (
	groupFrames = 512
	groupBytes  = 256 << 10
	groupsInUse = 16
)

// A frame is one of a checkpoint's, decoded. Its kind says which fields are set.
type frame struct {
	kind    byte
	order   OpenOrder // of a used ID, only the ID
	arrival uint64
	ends    Ends // once the order has been checked
	note    note // of an account or an order, only the address; of the head, only its horizon
}

type frameGroup struct {
	frames   []frame
	evidence []byte // of the frames' orders

	checking sync.WaitGroup
	err      error // of checkOrders, once that is done
}

// A frameDecoder reads and checks a checkpoint's frames. It touches no book.
type frameDecoder struct {
	decoded chan *frameGroup // closed at the end or at the first error; head and err may then be read
	spare   chan *frameGroup // for the groups to come back
	head    head
	err     error

	in       *bufio.Reader
	peeked   int           // bytes of its buffer,
	ready    []byte        // and those of them that have yet to be decoded
	bases    []*baseReader // none unless the checkpoint is a delta
	isBase   bool          // and so only its own orders are wanted
	group    *frameGroup   // being filled
	account  *unit.Address // being read
	lastID   unit.ID       // of that account
	evidence splicer
}

func newFrameDecoder(r io.Reader) *frameDecoder {
	d := &frameDecoder{
		decoded: make(chan *frameGroup, groupsInUse),
		spare:   make(chan *frameGroup, groupsInUse),
		in:      bufio.NewReaderSize(r, 2*maxFrameBytes),
		group:   new(frameGroup),
	}
	for range groupsInUse - 1 {
		d.spare <- new(frameGroup)
	}
	return d
}

func (d *frameDecoder) run() {
	d.err = d.readFrames()
	for _, base := range d.bases {
		d.err = cmp.Or(base.finish(), d.err)
	}
	close(d.decoded)
}

func (d *frameDecoder) readFrames() error {
	r := new(wire.Reader)
	for first := true; ; first = false {
		encoded, err := d.nextFrame()
		if err != nil {
			return err
		}
		kind := encoded[0]
		*r = *wire.NewReader(encoded[1:])
		if first != (kind == headFrame) {
			r.Fail("the head is out of place")
		}
		if first {
			if err := d.readVersion(r); err != nil {
				return err
			}
		}
		if d.isBase && (kind == usedFrame || isKept(kind)) {
			if d.readID(r); r.Err() != nil {
				return r.Err()
			}
			continue
		}
		d.group.frames = append(d.group.frames, frame{kind: kind})
		d.readFrame(&d.group.frames[len(d.group.frames)-1], r)
		if err := r.Close(); err != nil {
			return err
		}
		if kind == endFrame {
			d.decoded <- d.group
			return d.expectEnd()
		}
		if len(d.group.frames) >= groupFrames || len(d.group.evidence) >= groupBytes {
			d.passGroupOn()
		}
	}
}

// nextFrame returns bytes that last until the next call.
func (d *frameDecoder) nextFrame() ([]byte, error) {
	if len(d.ready) == 0 || int(d.ready[0]) >= min(len(d.ready), 0x80) || d.ready[0] == 0 {
		return d.nextFrameSlowly()
	}
	end := 1 + int(d.ready[0])
	encoded := d.ready[1:end]
	d.ready = d.ready[end:]
	return encoded, nil
}

func (d *frameDecoder) nextFrameSlowly() (encoded []byte, err error) {
	d.discardUsed()
	length, err := binary.ReadUvarint(d.in)
	if err == nil && (length == 0 || length > uint64(maxFrameBytes)) {
		err = fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, length)
	}
	if err == nil {
		encoded, err = d.in.Peek(max(int(length), d.in.Buffered()))
	}
	if err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	d.ready, d.peeked = encoded[length:], len(encoded)
	return encoded[:length], nil
}

func (d *frameDecoder) discardUsed() {
	_, _ = d.in.Discard(d.peeked - len(d.ready)) // They are in its buffer.
	d.ready, d.peeked = nil, 0
}

func (d *frameDecoder) passGroupOn() {
	d.decoded <- d.group
	d.group = <-d.spare
	d.group.frames = d.group.frames[:0]
	d.group.evidence = d.group.evidence[:0]
}

func (d *frameDecoder) expectEnd() error {
	d.discardUsed()
	switch _, err := d.in.ReadByte(); err {
	case io.EOF:
		return nil
	case nil:
		return fmt.Errorf("%w: bytes after the end", wire.ErrMalformed)
	default:
		return err
	}
}

func (d *frameDecoder) readFrame(f *frame, r *wire.Reader) {
	switch f.kind {
	case headFrame:
		d.readHead(r)
		f.note.id = d.head.horizon
	case accountFrame:
		f.note.account = d.readAccount(r)
	case usedFrame:
		f.order.ID = d.readID(r)
	case orderFrame:
		f.order.ID = d.readID(r)
		d.readOrder(f, r)
	case markFrame, deferredFrame:
		f.note = readNote(r)
	case deadlineFrame:
		f.note = readNote(r)
		knownScope := f.note.scope == DeadMan || f.note.scope == KeyExpiry || f.note.scope == LaterKey || f.note.scope == QuoteSwitch
		if !knownScope || f.note.id.Time() < 0 {
			r.Fail("a bad deadline")
		}
	case memoFrame:
		if f.note = readNote(r); d.head.protocol < genesis.Protocol2 {
			r.Fail("a memo is out of place")
		}
	case impactFrame:
		d.readImpact(r)
	case dueFrame:
		d.readDueTime(r)
	case endFrame:
	default:
		if !isKept(f.kind) {
			r.Fail("a frame of kind %d", f.kind)
			return
		}
		f.order.ID = d.readID(r)
		d.readKept(f, r)
	}
}

// readVersion reads the first field of the head. If that is missing or malformed, r has the error.
func (d *frameDecoder) readVersion(r *wire.Reader) error {
	switch version := wire.Uint[uint8](r); {
	case version == versionOfProtocol1:
		d.head.protocol = genesis.Protocol1
	case version == versionOfProtocol2:
		d.head.protocol = genesis.Protocol2
	case r.Err() == nil:
		return fmt.Errorf("%w %d: this release reads %d and %d", ErrUnknownVersion, version, versionOfProtocol1, versionOfProtocol2)
	}
	return nil
}

func (d *frameDecoder) readHead(r *wire.Reader) {
	d.head.arrivals = wire.UpTo(r, uint64(math.MaxInt64)) // far below notArrived
	d.head.begun = wire.Uint[uint64](r)
	d.head.horizon = wire.Uint[unit.ID](r)
	d.head.digest = wire.Uint[uint64](r)
	d.head.history = wire.Uint[uint64](r)
}

func (d *frameDecoder) readImpact(r *wire.Reader) {
	var impact block.Impact
	impact.Read(r)
	earlier := d.head.impacts
	isInOrder := len(earlier) == 0 || earlier[len(earlier)-1].Market < impact.Market
	if !isInOrder || d.head.protocol < genesis.Protocol2 {
		r.Fail("an impact price is out of place")
	}
	d.head.impacts = append(earlier, impact)
}

func (d *frameDecoder) readDueTime(r *wire.Reader) {
	arrival := wire.UpTo(r, d.head.arrivals)
	earlier := d.head.dueTimes
	isInOrder := len(earlier) == 0 || earlier[len(earlier)-1].Arrival < arrival
	if !isInOrder || d.head.protocol < genesis.Protocol2 {
		r.Fail("a trigger's time is out of place")
	}
	d.head.dueTimes = append(earlier, DueTime{arrival, wire.Int[unit.Time](r)})
}

func (d *frameDecoder) readAccount(r *wire.Reader) unit.Address {
	var address unit.Address
	r.Fill(address[:])
	if d.account != nil && bytes.Compare(address[:], d.account[:]) <= 0 {
		r.Fail("accounts are out of order")
	}
	d.account = &address
	d.lastID = 0
	return address
}

// readID reads the account's next ID, which is written as the distance from its last.
func (d *frameDecoder) readID(r *wire.Reader) unit.ID {
	distance := wire.UpTo(r, unit.MaxID)
	d.lastID += distance
	if d.account == nil {
		r.Fail("an ID without an account")
	} else if distance == 0 || d.lastID > unit.MaxID {
		r.Fail("IDs are out of order")
	}
	return d.lastID
}

func (d *frameDecoder) readOrder(f *frame, r *wire.Reader) {
	o := &f.order
	f.arrival = wire.UpTo(r, d.head.arrivals)
	o.Market = wire.UpTo(r, unit.Market(genesis.MaxMarkets-1))
	o.Ladder = wire.UpTo(r, ladderKinds-1)
	o.Tag = wire.Uint[uint16](r)
	o.Bulk = wire.Uint[uint8](r)
	o.Price = wire.Int[unit.Ticks](r)
	o.Size = wire.Int[unit.Lots](r)
	o.Left = wire.Int[unit.Lots](r)
	o.Visibility = wire.UpTo(r, Hidden)
	o.Expiry = wire.Uint[unit.Height](r)
	labels := wire.UpTo(r, labels(Short)<<tiedToShift|hasBracket|hasClientID)
	o.TiedTo = Position(labels >> tiedToShift)
	if labels&hasClientID != 0 {
		r.Fill(o.ClientID[:])
	}
	if labels&hasBracket != 0 {
		o.Bracket = wire.UpTo(r, unit.MaxID)
	}
	d.keepEvidence(f, d.evidence.read(r), r)
}

// keepEvidence completes an order's frame.
func (d *frameDecoder) keepEvidence(f *frame, evidence []byte, r *wire.Reader) {
	o := &f.order
	start := len(d.group.evidence)
	d.group.evidence = append(d.group.evidence, evidence...)
	o.Evidence = d.group.evidence[start:]
	if o.Price < 0 || o.Left <= 0 || o.Left > o.Size {
		r.Fail("order %d is out of range", o.ID)
	}
	if r.Err() == nil {
		f.note.account = *d.account
	}
}

// checkOrders asks check about each order of the group.
func (g *frameGroup) checkOrders(check OrderCheck) (err error) {
	for i := range g.frames {
		f := &g.frames[i]
		if f.kind != orderFrame {
			continue
		}
		if f.ends, err = check(f.note.account, f.order); err != nil {
			return fmt.Errorf("%w: order %d: %v", wire.ErrMalformed, f.order.ID, err)
		}
	}
	return nil
}

func (g *frameGroup) listOrders(list func(unit.Address, *OpenOrder)) {
	for i := range g.frames {
		if f := &g.frames[i]; f.kind == orderFrame {
			list(f.note.account, &f.order)
		}
	}
}

func readNote(r *wire.Reader) (n note) {
	r.Fill(n.account[:])
	n.scope.kind = wire.Uint[uint8](r)
	n.scope.market = wire.Uint[unit.Market](r)
	r.Fill(n.scope.name[:])
	n.id = wire.Uint[unit.ID](r)
	return n
}

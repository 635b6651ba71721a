package book

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// OpenOrder is an order in a checkpoint.
type OpenOrder struct {
	Order
	ClientID unit.ClientID
	Bracket  unit.ID
	Evidence []byte
}

// Restore reads a checkpoint to its end. It is safe on hostile bytes, but only
// their source can vouch that they are true. It asks check about every order,
// which also says what Keep would have been told of its evidence.
func Restore(r io.Reader, check func(unit.Address, OpenOrder) (Ends, error)) (*Book, error) {
	s := restorer{book: New(), in: bufio.NewReaderSize(r, 1<<16), check: check}
	if err := s.readFrames(); err != nil {
		return nil, fmt.Errorf("book checkpoint: %w", err)
	}
	b := s.book
	if b.digest != s.digest {
		return nil, fmt.Errorf("book checkpoint: %w: the orders do not match their digest", wire.ErrMalformed)
	}
	s.queueOrders()
	b.Commit()
	return b, nil
}

type restorer struct {
	book     *Book
	in       *bufio.Reader
	check    func(unit.Address, OpenOrder) (Ends, error)
	digest   uint64
	account  *Account // being read
	arrivals []arrival
	evidence splicer
}

// queueOrders puts every order in its two queues, in order of arrival. No order can be queued until
// the last has been read, so the validator waits for all of this. The queues by price are filled one
// market at a time, so that its levels stay in the cache, and those by expiry are filled meanwhile.
func (s *restorer) queueOrders() {
	b := s.book
	slices.SortFunc(s.arrivals, byArrival)
	var byMarket [][]ref
	for _, a := range s.arrivals {
		for int(a.market) >= len(byMarket) {
			byMarket = append(byMarket, nil)
		}
		byMarket[a.market] = append(byMarket[a.market], a.order)
	}
	var expiries sync.WaitGroup
	expiries.Go(func() {
		for _, a := range s.arrivals {
			b.pushExpiry(&b.sections[a.shard], a.order)
		}
	})
	for _, orders := range byMarket {
		for _, order := range orders {
			rec := b.orders.at(order)
			d := b.ladder(rec.Market, rec.Ladder)
			b.levels.reserve(sparesAtOnce)
			b.enqueue(d, newcomer{rank: d.rank(rec.Price), left: rec.Left, arrival: rec.arrival, order: order})
			d.changes = d.changes[:0] // there is nothing to undo
			d.touched = d.touched[:0]
		}
	}
	expiries.Wait()
}

func (s *restorer) readFrames() error {
	buffer := make([]byte, maxFrameBytes)
	for first := true; ; first = false {
		length, err := binary.ReadUvarint(s.in)
		if err == nil && (length == 0 || length > uint64(len(buffer))) {
			err = fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, length)
		}
		if err == nil {
			_, err = io.ReadFull(s.in, buffer[:length])
		}
		if err == io.EOF {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		kind, r := buffer[0], wire.NewReader(buffer[1:length])
		if first != (kind == headFrame) {
			r.Fail("the head is out of place")
		}
		s.readFrame(kind, r)
		if err := r.Close(); err != nil {
			return err
		}
		if kind == endFrame {
			return s.expectEnd()
		}
	}
}

func (s *restorer) expectEnd() error {
	switch _, err := s.in.ReadByte(); err {
	case io.EOF:
		return nil
	case nil:
		return fmt.Errorf("%w: bytes after the end", wire.ErrMalformed)
	default:
		return err
	}
}

func (s *restorer) readFrame(kind byte, r *wire.Reader) {
	b := s.book
	switch kind {
	case headFrame:
		if v := wire.Uint[uint8](r); v != checkpointVersion {
			r.Fail("version %d", v)
		}
		b.arrivals = wire.UpTo(r, uint64(math.MaxInt64)) // far below notArrived
		b.begun = wire.Uint[uint64](r)
		b.horizon = wire.Uint[unit.ID](r)
		s.digest, b.history = wire.Uint[uint64](r), wire.Uint[uint64](r)
	case accountFrame:
		var address unit.Address
		if r.Fill(address[:]); s.account != nil && bytes.Compare(address[:], s.account.address[:]) <= 0 {
			r.Fail("accounts are out of order")
		}
		s.account = b.Account(address)
	case usedFrame:
		s.readID(r)
	case orderFrame:
		s.readOrder(s.readID(r), r)
	case markFrame:
		b.marks.set(readNote(r))
	case deadlineFrame:
		n := readNote(r)
		if n.scope != DeadMan && n.scope != KeyExpiry || n.id.Time() < 0 {
			r.Fail("a bad deadline")
		}
		b.deadlines.set(n)
	case endFrame:
	default:
		r.Fail("a frame of kind %d", kind)
	}
}

// readID appends the next ID to the account's list.
func (s *restorer) readID(r *wire.Reader) unit.ID {
	a, id := s.account, wire.UpTo(r, unit.MaxID)
	if a == nil {
		r.Fail("an ID without an account")
		return 0
	}
	previous := a.ids.last
	if id += previous; id == previous || id > unit.MaxID {
		r.Fail("IDs are out of order")
	}
	a.ids.set(entry{id: id})
	return id
}

func (s *restorer) readOrder(id unit.ID, r *wire.Reader) {
	number := wire.UpTo(r, s.book.arrivals)
	o := Order{ID: id, Market: wire.Uint[unit.Market](r), Ladder: wire.UpTo(r, ladderKinds-1), Tag: wire.Uint[uint16](r)}
	o.Price, o.Size, o.Left = wire.Int[unit.Ticks](r), wire.Int[unit.Lots](r), wire.Int[unit.Lots](r)
	o.Expiry = wire.Uint[unit.Height](r)
	labels := wire.UpTo(r, uint8(Short)<<tiedToShift|hasBracket|hasClientID)
	o.TiedTo = Position(labels >> tiedToShift)
	var name unit.ClientID
	if labels&hasClientID != 0 {
		r.Fill(name[:])
	}
	var bracket unit.ID
	if labels&hasBracket != 0 {
		bracket = wire.UpTo(r, unit.MaxID)
	}
	evidence := s.evidence.read(r)
	if o.Price < 0 || o.Left <= 0 || o.Left > o.Size {
		r.Fail("order %d is out of range", id)
	}
	if r.Err() != nil {
		return
	}
	ends, err := s.check(s.account.address, OpenOrder{Order: o, ClientID: name, Bracket: bracket, Evidence: evidence})
	if err != nil {
		r.Fail("order %d: %v", id, err)
		return
	}
	kept := s.book.KeepInBracket(s.account, name, bracket, evidence, ends)
	stored := s.book.store(s.account, o, kept)
	rec := s.book.orders.at(stored)
	rec.arrival = number
	s.book.digest += mix(rec.identity(s.account), number)
	s.arrivals = append(s.arrivals, arrival{number, stored, o.Market, uint8(shard.Of(s.account.address))})
}

func readNote(r *wire.Reader) (n note) {
	r.Fill(n.account[:])
	n.scope.kind, n.scope.market = wire.Uint[uint8](r), wire.Uint[unit.Market](r)
	r.Fill(n.scope.name[:])
	n.id = wire.Uint[unit.ID](r)
	return n
}

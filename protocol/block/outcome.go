package block

import (
	"fmt"
	"math"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Status is what became of an order or of another action.
type Status uint8

// An order may be Waiting, then Armed and then Resting, and ends at most once. Any other
// action is Done or Refused, except that a cancel of one order that succeeds
// shows only as that order's Cancelled.
const (
	Resting Status = iota // on the book
	Armed                 // waiting for its trigger

	Filled    // in full
	Cancelled // by its owner: a cancel, a replacement or the dead-man switch
	Expired   // at its expiry height
	Dropped   // by the rule that Reason names, on arrival or later

	Done
	Refused

	Waiting // an exit that waits for its entry to fill
)

// IsOpen reports whether this is the status of an order that may still fill.
func (s Status) IsOpen() bool { return s == Resting || s == Armed || s == Waiting }

// Ends reports whether an order with this status can never fill again.
func (s Status) Ends() bool { return s >= Filled && s <= Dropped }

func (s Status) String() string {
	return name(s, "resting", "armed", "filled", "cancelled", "expired", "dropped", "done", "refused", "waiting")
}

func name[N ~uint8](n N, names ...string) string {
	if int(n) < len(names) {
		return names[n]
	}
	return fmt.Sprintf("unknown_%d", uint8(n))
}

// Outcome is a committed fact about one order or action.
type Outcome struct {
	ID       unit.ID
	Filled   unit.Lots // of the order, in its whole life so far
	ClientID unit.ClientID
	// Envelope says which of the envelopes that claim this ID the outcome is of. It is
	// set in an action's first outcome. It is zero in an order's later outcomes, which
	// are of the order that the first one named, and if a cancel overtook the order.
	Envelope unit.Fingerprint `json:",omitzero"`
	Status   Status
	Reason   refusal.Code
}

// An outcome's flags say which of its optional fields follow.
const (
	hasClientID uint8 = 1 << iota
	hasEnvelope
)

// Append encodes o.
func (o *Outcome) Append(b []byte) []byte {
	b, at := wire.Room(b, 7) // The last three are for the flags and the fields that follow them.
	at = wire.PutUint(b, wire.PutUint(b, wire.PutUint(b, at, uint64(o.ID)), uint64(o.Status)), uint64(o.Reason))
	at = wire.PutUint(b, at, wire.Zigzag(int64(o.Filled)))
	flags := &b[at]
	*flags, at = 0, at+1
	if o.ClientID != (unit.ClientID{}) {
		*flags |= hasClientID
		*(*unit.ClientID)(b[at:]), at = o.ClientID, at+len(o.ClientID)
	}
	if !o.Envelope.IsZero() {
		*flags |= hasEnvelope
		*(*unit.Fingerprint)(b[at:]), at = o.Envelope, at+len(o.Envelope)
	}
	return b[:at]
}

// Read decodes o.
func (o *Outcome) Read(r *wire.Reader) {
	o.ID, o.Status, o.Reason = wire.Uint[unit.ID](r), wire.UpTo(r, Waiting), wire.Uint[refusal.Code](r)
	o.Filled = wire.Int[unit.Lots](r)
	flags := wire.UpTo(r, hasClientID|hasEnvelope)
	if flags&hasClientID != 0 {
		r.Fill(o.ClientID[:])
		if o.ClientID == (unit.ClientID{}) {
			r.Fail("client id is zero")
		}
	}
	if flags&hasEnvelope != 0 {
		r.Fill(o.Envelope[:])
		if o.Envelope.IsZero() {
			r.Fail("fingerprint is zero")
		}
	}
}

// Statement is all the outcomes of one account in one block, in the order
// they happened. A block's statements are sorted by account. Proving them an
// account at a time costs a tenth of the hashing, and shows that none is left out.
// One with no outcomes is a fence: see MaxUnfenced.
type Statement struct {
	Account  unit.Address
	First    uint32 // the sequence of Outcomes[0] among the block's outcomes
	Outcomes []Outcome
}

// Append encodes s.
func (s *Statement) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(append(b, s.Account[:]...), s.First), s.Outcomes)
}

// Read decodes s.
func (s *Statement) Read(r *wire.Reader) {
	r.Fill(s.Account[:])
	s.First = wire.Uint[uint32](r)
	s.Outcomes = wire.List[Outcome](r, math.MaxInt32)
}

// Level is the size resting at one price. In a block's depth changes, which
// are sorted by market, side and price, a size of 0 removes the level.
type Level struct {
	Market unit.Market
	Side   unit.Side
	Orders int32 // how many make up Size. Only a reading of the book gives it: it is 0 in depth changes, and is not encoded
	Price  unit.Ticks
	Size   unit.Lots
}

// Append encodes l.
func (l *Level) Append(b []byte) []byte {
	b, at := wire.Room(b, 4)
	at = wire.PutUint(b, wire.PutUint(b, at, uint64(l.Market)), uint64(l.Side))
	return b[:wire.PutUint(b, wire.PutUint(b, at, wire.Zigzag(int64(l.Price))), wire.Zigzag(int64(l.Size)))]
}

// Read decodes l.
func (l *Level) Read(r *wire.Reader) {
	l.Market, l.Side = wire.Uint[unit.Market](r), wire.UpTo(r, unit.Sell)
	l.Price, l.Size = wire.Int[unit.Ticks](r), wire.Int[unit.Lots](r)
}

package record

import (
	"math"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Entry is one event in the clients' log: a *Sent, *Receipts, *Commit, *Delivery,
// *Gap, *Failover or *Forgery.
//
// The log is in causal order. A Sent comes before anything that answers it, a Commit
// before any Delivery of its height, and an account's Sents are in order of ID, but for
// those of workload.FromResigning. Times are from the clock of the client's machine.
// Accounts go by their numbers in the workload.
type Entry interface {
	Append(b []byte) []byte
	Read(r *wire.Reader)
	tag() byte
	time() unit.Time
}

func (*Sent) tag() byte     { return 1 }
func (*Receipts) tag() byte { return 2 }
func (*Commit) tag() byte   { return 3 }
func (*Delivery) tag() byte { return 4 }
func (*Gap) tag() byte      { return 5 }
func (*Failover) tag() byte { return 6 }
func (*Forgery) tag() byte  { return 7 }

func (e *Sent) time() unit.Time     { return e.At }
func (e *Receipts) time() unit.Time { return e.At }
func (e *Commit) time() unit.Time   { return e.At }
func (e *Delivery) time() unit.Time { return e.At }
func (e *Gap) time() unit.Time      { return e.At }
func (e *Failover) time() unit.Time { return e.At }
func (e *Forgery) time() unit.Time  { return e.At }

var entryOfTag = map[byte]func() Entry{
	1: func() Entry { return new(Sent) },
	2: func() Entry { return new(Receipts) },
	3: func() Entry { return new(Commit) },
	4: func() Entry { return new(Delivery) },
	5: func() Entry { return new(Gap) },
	6: func() Entry { return new(Failover) },
	7: func() Entry { return new(Forgery) },
}

const anyLength = math.MaxInt32

// Sent is a request as it first left its client. It has all that was signed, but not the
// key or the signature: those follow from the seed, and would be most of the log.
type Sent struct {
	Request       uint64 // counts the run's requests from 0
	Account       uint32
	Source        workload.Source
	Scheduled, At unit.Time
	Validator     unit.Validator // the account's first, at the time
	// Bogus marks a flood's wrongly signed envelope, or its copy of another's. No
	// trader stands behind it, so it must have no effect.
	Bogus    bool
	Crossing []byte // the indexes of its crossing IOC orders

	Address unit.Address // of the account
	// Key is the number in the keyring of the trading key or API wallet that signed, or 0 for the account's own key.
	Key     uint32
	Nonce   unit.ID
	Actions []envelope.Action // none in a copy

	// Wallet marks an EIP-712 request, whose orders have no Expiry: none is signed.
	Wallet       bool
	ExpiresAfter unit.Time // or 0
}

// ResigningNumber is the Request of the count-th envelope that an account's client has signed by itself.
// It is far above those of the workload's requests, and no other machine gives it out.
func ResigningNumber(account, count uint32) uint64 {
	return 1<<63 | uint64(account)<<32 | uint64(count)
}

// ID is that of action i.
func (s *Sent) ID(i int) unit.ID { return s.Nonce + unit.ID(i) }

// near turns an ID into a short number if it is of about the given time, and back again.
func near(id unit.ID, t unit.Time) unit.ID { return id ^ unit.ID(t)&unit.MaxID }

// Append encodes s.
func (s *Sent) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendUint(b, s.Request), s.Scheduled)
	b = wire.AppendBool(wire.AppendUint(b, s.Source), s.Bogus)
	b = wire.AppendUint(append(wire.AppendUint(b, s.Account), s.Address[:]...), s.Validator)
	b = wire.AppendUint(wire.AppendInt(wire.AppendBytes(b, s.Crossing), s.At-s.Scheduled), near(s.Nonce, s.At))
	b = wire.AppendUint(wire.AppendInt(wire.AppendBool(b, s.Wallet), s.ExpiresAfter), uint64(len(s.Actions)))
	for _, a := range s.Actions {
		a.Target = near(a.Target, s.At)
		b = a.Append(b)
	}
	return wire.AppendUint(b, s.Key)
}

// Read decodes s.
func (s *Sent) Read(r *wire.Reader) {
	s.Request, s.Scheduled = wire.Uint[uint64](r), wire.Int[unit.Time](r)
	s.Source, s.Bogus, s.Account = wire.Uint[workload.Source](r), r.Bool(), wire.Uint[uint32](r)
	r.Fill(s.Address[:])
	s.Validator, s.Crossing = wire.Uint[unit.Validator](r), r.Bytes(envelope.MaxActions)
	s.At = s.Scheduled + wire.Int[unit.Time](r)
	s.Nonce, s.Wallet, s.ExpiresAfter = near(wire.Uint[unit.ID](r), s.At), r.Bool(), wire.Int[unit.Time](r)
	s.Actions = make([]envelope.Action, r.Count(envelope.MaxActions))
	for i := range s.Actions {
		a := &s.Actions[i]
		if a.Read(r); a.Kind == envelope.Cancel || a.Kind == envelope.Shrink {
			a.Target = near(a.Target, s.At)
		}
	}
	s.Key = wire.Uint[uint32](r)
}

// Receipts is one answer of a validator to submitted envelopes. A request has a
// receipt for each copy and resend that got through, and may have none.
type Receipts struct {
	At        unit.Time
	Validator unit.Validator
	Items     []Receipt
}

// Append encodes s.
func (s *Receipts) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(wire.AppendInt(b, s.At), s.Validator), s.Items)
}

// Read decodes s.
func (s *Receipts) Read(r *wire.Reader) {
	s.At, s.Validator, s.Items = wire.Int[unit.Time](r), wire.Uint[unit.Validator](r), wire.List[Receipt](r, anyLength)
}

// Receipt says that a request was received, or else why it was refused.
type Receipt struct {
	Request uint64
	Refusal refusal.Code
}

// Append encodes c.
func (c *Receipt) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, c.Request), c.Refusal)
}

// Read decodes c.
func (c *Receipt) Read(r *wire.Reader) {
	c.Request, c.Refusal = wire.Uint[uint64](r), wire.Uint[refusal.Code](r)
}

// Commit is the first proof that any client of one machine verified of a header at some
// height. Two Commits for one height with different headers are a fork.
type Commit struct {
	At        unit.Time
	Validator unit.Validator
	Height    unit.Height
	Header    *block.Header // nil for an empty block
	Proof     []byte        // the API's BlockProof, in protobuf
	// Later is empty if Proof has a commit. Otherwise it has the proofs of the next heights, up to one that does.
	Later [][]byte
}

// Append encodes c.
func (c *Commit) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendInt(b, c.At), c.Validator), c.Height)
	b = wire.AppendBool(wire.AppendBytes(b, c.Proof), c.Header != nil)
	if c.Header != nil {
		b = c.Header.Append(b)
	}
	b = wire.AppendUint(b, uint64(len(c.Later)))
	for _, proof := range c.Later {
		b = wire.AppendBytes(b, proof)
	}
	return b
}

// Read decodes c.
func (c *Commit) Read(r *wire.Reader) {
	c.At, c.Validator, c.Height = wire.Int[unit.Time](r), wire.Uint[unit.Validator](r), wire.Uint[unit.Height](r)
	if c.Proof = r.Bytes(anyLength); r.Bool() {
		c.Header = new(block.Header)
		c.Header.Read(r)
	}
	for range r.Count(anyLength) {
		c.Later = append(c.Later, r.Bytes(anyLength))
	}
}

// Delivery is what some accounts learnt of one block from one validator, and believed
// because its proofs held. It has either fills or statements, and is never empty. An
// account is told of each height's fills once, and of its statement once, in order of
// height.
type Delivery struct {
	At         unit.Time
	Validator  unit.Validator
	Height     unit.Height
	Fills      []HeldFill
	Statements []block.Statement
}

// Append encodes d.
func (d *Delivery) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendInt(b, d.At), d.Validator), d.Height)
	b = wire.AppendUint(wire.AppendList(b, d.Fills), uint64(len(d.Statements)))
	for _, s := range d.Statements {
		b = wire.AppendUint(wire.AppendUint(append(b, s.Account[:]...), s.First), uint64(len(s.Outcomes)))
		for _, o := range s.Outcomes {
			o.ID = near(o.ID, d.At)
			b = o.Append(b)
		}
	}
	return b
}

// Read decodes d.
func (d *Delivery) Read(r *wire.Reader) {
	d.At, d.Validator, d.Height = wire.Int[unit.Time](r), wire.Uint[unit.Validator](r), wire.Uint[unit.Height](r)
	d.Fills, d.Statements = wire.List[HeldFill](r, anyLength), wire.List[block.Statement](r, anyLength)
	for _, s := range d.Statements {
		for i := range s.Outcomes {
			s.Outcomes[i].ID = near(s.Outcomes[i].ID, d.At)
		}
	}
}

// HeldFill is a fill, and which of its parties got it in this delivery.
type HeldFill struct {
	block.Fill
	Sequence         uint32
	ByMaker, ByTaker bool
}

// Append encodes f.
func (f *HeldFill) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendBool(wire.AppendUint(f.Fill.Append(b), f.Sequence), f.ByMaker), f.ByTaker)
}

// Read decodes f.
func (f *HeldFill) Read(r *wire.Reader) {
	f.Fill.Read(r)
	f.Sequence, f.ByMaker, f.ByTaker = wire.Uint[uint32](r), r.Bool(), r.Bool()
}

// Gap says that an account's validator had not kept the heights from From up to To,
// To excluded, so that the account went on without them.
type Gap struct {
	At        unit.Time
	Account   uint32
	Validator unit.Validator
	From, To  unit.Height
	Fills     bool // it is fills that were missed, and not statements
}

// Append encodes g.
func (g *Gap) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendInt(b, g.At), g.Account), g.Validator)
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(b, g.From), g.To), g.Fills)
}

// Read decodes g.
func (g *Gap) Read(r *wire.Reader) {
	g.At, g.Account, g.Validator = wire.Int[unit.Time](r), wire.Uint[uint32](r), wire.Uint[unit.Validator](r)
	g.From, g.To, g.Fills = wire.Uint[unit.Height](r), wire.Uint[unit.Height](r), r.Bool()
}

// Cause is why an account changed validators.
type Cause uint8

// The causes of a failover.
const (
	ConnectionFailed Cause = iota
	NoBlocks
	TakerUnanswered
	HeightNotKept // its validator ended its subscription, for want of the height that it needed
	BookBehind    // its validator ended its subscription to outcomes, as its book was missing or trailing
	Lured         // the lab led it to a liar that had no client to lie to
	Refused       // its validator had no room for a request; only shipped clients move for that
	NoOutcome     // its validator received a request that no block took; likewise
	Slow          // its validator's receipt said that it was slow
	Returned      // a nearer validator was ready again
)

func (c Cause) String() string {
	return [...]string{
		"connection_failed", "no_blocks", "taker_unanswered", "not_kept", "book_behind", "lured", "refused", "no_outcome", "slow", "returned",
	}[c]
}

// Failover is an account's move. From and To are its first validator before and after.
type Failover struct {
	At       unit.Time
	Account  uint32
	From, To unit.Validator
	Cause    Cause
	Resent   uint32 // how many of its latest requests it sent again
	Detail   string // how the connection failed
}

// Append encodes f.
func (f *Failover) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendInt(b, f.At), f.Account), f.From), f.To)
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, f.Cause), f.Resent), f.Detail)
}

// Read decodes f.
func (f *Failover) Read(r *wire.Reader) {
	f.At, f.Account = wire.Int[unit.Time](r), wire.Uint[uint32](r)
	f.From, f.To = wire.Uint[unit.Validator](r), wire.Uint[unit.Validator](r)
	f.Cause, f.Resent, f.Detail = wire.UpTo(r, Returned), wire.Uint[uint32](r), string(r.Bytes(anyLength))
}

// Forgery is something that a validator told its clients and could not prove. They
// believed none of it, and left.
type Forgery struct {
	At        unit.Time
	Validator unit.Validator
	Height    unit.Height
	Detail    string
	// Proof is a BlockProof, in protobuf, that they could not finish checking, since a call to its sender failed.
	// It is a forgery only if the checker finds it false. It is empty if they found it so themselves.
	Proof []byte
}

// Append encodes f.
func (f *Forgery) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendInt(b, f.At), f.Validator), f.Height)
	return wire.AppendBytes(wire.AppendBytes(b, f.Detail), f.Proof)
}

// Read decodes f.
func (f *Forgery) Read(r *wire.Reader) {
	f.At, f.Validator, f.Height = wire.Int[unit.Time](r), wire.Uint[unit.Validator](r), wire.Uint[unit.Height](r)
	f.Detail = string(r.Bytes(anyLength))
	f.Proof = r.Bytes(anyLength)
}

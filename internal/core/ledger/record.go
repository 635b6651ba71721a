package ledger

import (
	"cmp"
	"encoding/binary"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The ledger keeps a record of each order that has had a fill, so that a voter
// can refuse an overfill from the block alone. Orders may live for weeks, and
// the records must not.
//
// So each block reviews some of them, going round the table, and asks the book
// about each two neighbours: is any of the account's orders open, from the first
// to the second? If none is, the two are folded into one record, which refuses
// every ID in that span. An account is left with at most two records for each
// open order, and one more.
//
// A fold only ever takes away the right to fill. So witnesses who lie about it
// can end an open order, which they could as well ignore, but never overfill one.

// A block reviews minReviewed records and one in reviewLap more, up to
// block.MaxSpans. That is twice what a block can add, so a backlog drains.
const (
	minReviewed = 256
	reviewLap   = 128
)

// never is a deadline that does not come.
const never = unit.Height(unit.MaxID)

type orderKey struct {
	account unit.Address
	id      unit.ID
}

const orderKeyBytes = 28

// append gives bytes that sort by account and then by ID.
func (k orderKey) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, k.account[:]...), uint64(k.id))
}

func (k orderKey) compare(other orderKey) int {
	if order := compareAddresses(k.account, other.account); order != 0 {
		return order
	}
	return cmp.Compare(k.id, other.id)
}

// less is compare for a bisection, which it spares the copying of keys.
func (k *orderKey) less(other *orderKey) bool {
	if a, b := binary.BigEndian.Uint64(k.account[:]), binary.BigEndian.Uint64(other.account[:]); a != b {
		return a < b
	}
	if k.account.Is(&other.account) {
		return k.id < other.id
	}
	return compareAddresses(k.account, other.account) < 0
}

func readOrderKey(key []byte) orderKey {
	return orderKey{unit.Address(key), unit.ID(binary.BigEndian.Uint64(key[len(unit.Address{}):]))}
}

// An orderRecord covers an account's IDs from first to the one in its key: a
// single order, or a span that has been folded.
type orderRecord struct {
	first  unit.ID
	filled unit.Lots   // of a single order; 0 for a span
	expiry unit.Height // after which none of the fills that it stands for can be repeated
}

func (r orderRecord) folded() bool { return r.filled == 0 }

// laterExpiry is one that outlasts both. A height and a deadline cannot be compared.
func laterExpiry(a, b unit.Height) unit.Height {
	if (a < envelope.FirstDeadline) != (b < envelope.FirstDeadline) {
		return never
	}
	return max(a, b)
}

// A filledOrder is an order that has had a fill in this block.
type filledOrder struct {
	*Ticket
	key orderKey // The Ticket gives it too, but from scattered memory.
	orderRecord
}

// storeRecords puts the records of the block's orders in the table. That waits for the end
// of the block, where it can run beside other work. Until then a fill does not touch the table.
func (d *Draft) storeRecords() {
	edits := make([]recordEdit, len(d.records))
	for i, r := range d.records {
		edits[i] = recordEdit{key: r.key, record: r.orderRecord}
	}
	d.filled = d.filled.with(edits)
}

// raiseUnrecorded keeps each account's bound above the records that storeRecords adds.
func (d *Draft) raiseUnrecorded() {
	for _, r := range d.records {
		a := r.trader.editFields()
		a.unrecorded = max(a.unrecorded, r.id+1)
	}
}

// Filled is how much of an order has filled. It is 0 again some time after the order has ended.
func (s *State) Filled(account unit.Address, id unit.ID) unit.Lots {
	r, found := s.filled.next(orderKey{account, id})
	if !found || r.first != id {
		return 0
	}
	return r.filled
}

// A Span is an account's IDs from one record to the next, both included. All are too old to arrive.
type Span struct {
	Account     unit.Address
	First, Last unit.ID

	middle unit.ID // in the key of the first record
	expiry unit.Height
}

// horizon is the lowest ID that is not too old to arrive.
func (h *head) horizon() unit.ID { return unit.ID(max(h.time-h.genesis.Rules.NonceBehind, 0)) }

// review goes through this block's share of the records. It forgets those that
// guard nothing any more, and lists the spans between the others.
func (d *Draft) review() {
	left := min(minReviewed+d.parent.filled.count/reviewLap, block.MaxSpans)
	if d.protocol >= genesis.Protocol2 { // The book's digests share the room of the spans' bits.
		left = min(left, block.MaxSpans-8*block.DigestsBytes-d.firstSpanBit())
	}
	if d.protocol >= genesis.Protocol4 { // So do the votes.
		left = min(left, block.MaxSpans-8*block.DigestsBytes-maxVotesBits)
	}
	horizon, from := d.horizon(), d.reviewed
	var (
		since     unit.ID // of the account in d.reviewed
		previous  Span    // the account's last record that was kept, if any
		started   bool
		forgotten []recordEdit
		room      Account
	)
	for k, r := range d.parent.filled.from(from) {
		if !started || k.account != d.reviewed.account {
			started, previous, since = true, Span{}, horizon // what it would have if it were opened now
			if a := d.parent.directory.peek(k.account, &room); a != nil {
				since = a.since
			}
		}
		switch d.reviewed = k; {
		case k.id < since || envelope.Expired(r.expiry, d.height, d.time):
			forgotten = append(forgotten, recordEdit{key: k, delete: true})
		case k.id < horizon:
			if previous.Last != 0 {
				d.spans = append(d.spans, Span{k.account, previous.First, k.id, previous.Last, laterExpiry(previous.expiry, r.expiry)})
			}
			previous = Span{First: r.first, Last: k.id, expiry: r.expiry}
		}
		left--
		if left == 0 {
			break // the next block begins with this record, and so sees the span after it
		}
	}
	if left > 0 {
		d.reviewed = orderKey{}
	}
	d.filled = d.filled.with(forgotten)
}

// Spans lists what this block asks the book about, in order of account and ID. Call it after Open.
func (d *Draft) Spans() []Span { return d.spans }

// Fold takes the book's answers, as the last block left it: which of the Spans
// hold no open order. It may be called once, before any Trade.
func (d *Draft) Fold(closed block.Bits) { d.fold(closed.Has) }

func (d *Draft) fold(isClosed func(span int) bool) {
	var joined Span // those that have followed each other without a break
	var edits []recordEdit
	store := func() {
		if joined.Last != 0 {
			folded := orderRecord{first: joined.First, expiry: joined.expiry}
			edits = append(edits, recordEdit{key: orderKey{joined.Account, joined.Last}, record: folded})
		}
	}
	for i, s := range d.spans {
		if !isClosed(i) {
			continue
		}
		d.body.Closed.Set(d.firstSpanBit() + i)
		edits = append(edits, recordEdit{key: orderKey{s.Account, s.middle}, delete: true})
		if s.Account == joined.Account && s.middle == joined.Last {
			joined.Last, joined.expiry = s.Last, laterExpiry(joined.expiry, s.expiry)
		} else {
			store()
			joined = s
		}
	}
	store()
	d.filled = d.filled.with(edits)
}

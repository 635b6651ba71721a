package book

import "github.com/halyard-exchange/halyard/protocol/unit"

// MaxEvidence is the most evidence that an order may carry, in bytes.
const MaxEvidence = 1<<16 - 1 - len(unit.ClientID{})

// A prefix is the start of an order's evidence: a scheme and a key. Nearly all
// of an account's orders have the same, so the account keeps the first that it
// sees and orders leave it out.
type prefix [1 + len(unit.Key{})]byte

// stored locates an order's client ID, if it has one, followed by its evidence.
type stored struct {
	at     ref
	length uint16
	named  bool
	shared bool // the account's prefix is left out
}

func (b *Book) putEvidence(a *Account, name unit.ClientID, evidence []byte) (s stored) {
	if len(evidence) >= len(prefix{}) {
		if !a.hasPrefix {
			a.prefix, a.hasPrefix = prefix(evidence), true
		}
		if s.shared = a.prefix == prefix(evidence); s.shared {
			evidence = evidence[len(prefix{}):]
		}
	}
	s.named = name != unit.ClientID{}
	s.length = uint16(s.nameLen() + len(evidence))
	b.prefetchRoom(s.length)
	s.at = b.evidence.alloc(s.length)
	room := b.evidence.bytes(s.at, s.length)
	copy(room, name[:s.nameLen()])
	copy(room[s.nameLen():], evidence)
	return s
}

func (s stored) nameLen() int {
	if s.named {
		return len(unit.ClientID{})
	}
	return 0
}

func (s stored) name(from *arena) unit.ClientID {
	if !s.named {
		return unit.ClientID{}
	}
	return unit.ClientID(from.bytes(s.at, s.length))
}

func (s stored) appendTo(dst []byte, from *arena, shared *prefix) []byte {
	if s.shared {
		dst = append(dst, shared[:]...)
	}
	return append(dst, from.bytes(s.at, s.length)[s.nameLen():]...)
}

// ClientID returns the name that its owner gave an order, or zero.
func (b *Book) ClientID(h Handle) unit.ClientID {
	return b.orders.at(ref(h)).evidence.name(&b.evidence)
}

// AppendEvidence appends the bytes that were stored with an order to dst.
func (b *Book) AppendEvidence(dst []byte, h Handle) []byte {
	rec := b.orders.at(ref(h))
	return rec.evidence.appendTo(dst, &b.evidence, &b.accounts.slots[rec.account].prefix)
}

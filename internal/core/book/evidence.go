package book

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxEvidence is the most evidence that an order may carry, in bytes.
const MaxEvidence = 1<<16 - 1 - len(unit.ClientID{}) - bracketBytes

// bracketBytes hold the ID of an order's bracket.
const bracketBytes = 8

// A prefix is the start of an order's evidence: a scheme and a key. Nearly all
// of an account's orders have the same, so the account keeps the first that it
// sees and orders leave it out.
type prefix [1 + len(unit.Key{})]byte

// Ends says how many bytes at each end of an order's evidence are likely to be
// the same in the orders added just before or after it. Those that are the same
// are kept once. It affects nothing but memory, and the zero value shares nothing.
type Ends struct{ Front, Back int }

// Evidence locates an order's evidence, which is in up to four parts: the account's
// prefix, the front of a common string, its own bytes, and the rest of the common string.
type Evidence struct {
	own      span // its labels, and then its own bytes
	common   span // a count of its users, and then both ends; or empty
	front    uint16
	labels   uint8 // which it has
	prefixed bool
}

// An order's labels are stored with its evidence, in this order, so that an order without them pays nothing.
const (
	hasClientID = 1 << iota
	hasBracket
)

func (s Evidence) named() bool { return s.labels&hasClientID != 0 }

func (s Evidence) inBracket() bool { return s.labels&hasBracket != 0 }

// A span is a string in the arena. Its ref is in halves so that it packs into six bytes.
type span struct{ high, low, length uint16 }

func (s span) at() ref { return ref(s.high)<<16 | ref(s.low) }

func (s span) in(a *arena) []byte { return a.bytes(s.at(), s.length) }

// A locker is a shard's access to the arena. It takes rooms a few at a time, so
// that shards seldom meet there, and so that their cache misses overlap.
type locker struct {
	view   arena // covers all that the locker has been given
	rooms  [sizeClasses][]ref
	common span // the latest string that orders may share, unless it is freed
}

func (b *Book) newSpan(s *section, length int) span {
	class, _ := sizeClass(uint16(length))
	rooms := &s.rooms[class]
	if len(*rooms) == 0 {
		*rooms = b.takeRooms(s, (*rooms)[:0], uint16(length))
	}
	at := (*rooms)[len(*rooms)-1]
	*rooms = (*rooms)[:len(*rooms)-1]
	return span{uint16(at >> 16), uint16(at), uint16(length)}
}

func (b *Book) takeRooms(s *section, rooms []ref, length uint16) []ref {
	b.storageMu.Lock()
	for len(rooms) == 0 || len(rooms) < sparesAtOnce && length <= fineBytes {
		rooms = append(rooms, b.evidence.alloc(length))
	}
	s.view = b.evidence.view()
	b.storageMu.Unlock()
	s.prefetchRooms(rooms, length)
	return rooms
}

// Keep stores the client ID and the evidence of an order that the account is
// about to add. The evidence is opaque, but costs less if it starts with the
// signer's key. The caller must pass the result to Add or to Stage.
func (b *Book) Keep(a *Account, name unit.ClientID, evidence []byte, ends Ends) Evidence {
	return b.KeepInBracket(a, name, 0, evidence, ends)
}

// KeepInBracket is Keep for an order that Account.InBracket is to find. A bracket of zero is none.
func (b *Book) KeepInBracket(a *Account, name unit.ClientID, bracket unit.ID, evidence []byte, ends Ends) (s Evidence) {
	if len(evidence) > MaxEvidence {
		panic("book: an order has too much evidence")
	}
	home := b.sectionOf(a.slot)
	home.recallSource(a, evidence)
	if len(evidence) >= len(prefix{}) {
		if !a.hasPrefix {
			a.prefix, a.hasPrefix = prefix(evidence), true
		}
		if s.prefixed = a.prefix == prefix(evidence); s.prefixed {
			evidence, ends.Front = evidence[len(prefix{}):], max(ends.Front-len(prefix{}), 0)
		}
	}
	if back := len(evidence) - ends.Back; ends != (Ends{}) && ends.Front <= back {
		s.common, s.front = b.share(home, evidence[:ends.Front], evidence[back:]), uint16(ends.Front)
		evidence = evidence[ends.Front:back]
	}
	if name != (unit.ClientID{}) {
		s.labels |= hasClientID
	}
	if bracket != 0 {
		s.labels |= hasBracket
	}
	s.own = b.newSpan(home, s.labelsLen()+len(evidence))
	room := s.own.in(&home.view)
	copy(room, name[:s.nameLen()])
	if bracket != 0 {
		binary.BigEndian.PutUint64(room[s.nameLen():], uint64(bracket))
	}
	copy(room[s.labelsLen():], evidence)
	return s
}

// KeepAgain is KeepInBracket with the labels and the evidence of an order that is about to be removed and
// added again. The copy shares what the original does. It may overwrite scratch.
func (b *Book) KeepAgain(h Handle, scratch *[]byte) Evidence {
	rec := b.orders.at(ref(h))
	old := rec.evidence
	var ends Ends
	if old.common.length > 0 {
		b.sectionOf(rec.account).common = old.common
		ends = Ends{Front: int(old.front), Back: int(old.common.length-old.front) - 1}
		if old.prefixed {
			ends.Front += len(prefix{})
		}
	}
	*scratch = b.AppendEvidence((*scratch)[:0], h)
	return b.KeepInBracket(b.owner(rec.account), b.ClientID(h), b.Bracket(h), *scratch, ends)
}

// share returns a common string with those ends: the latest, if it has them.
func (b *Book) share(s *section, front, back []byte) span {
	length := 1 + len(front) + len(back)
	if int(s.common.length) == length {
		room := s.common.in(&s.view)
		if room[0] < math.MaxUint8 && bytes.HasPrefix(room[1:], front) && bytes.HasSuffix(room, back) {
			room[0]++ // a checkpoint may be reading the other bytes, but never this one
			return s.common
		}
	}
	s.common = b.newSpan(s, length)
	room := s.common.in(&s.view)
	room[0] = 1
	copy(room[1:], front)
	copy(room[1+len(front):], back)
	return s.common
}

// release counts one user fewer of e's common string. If others still use it, e lets go of it,
// so that freeing e leaves it alone.
func (l *locker) release(e *Evidence) {
	if e.common.length == 0 {
		return
	}
	users := &e.common.in(&l.view)[0]
	*users--
	if *users > 0 {
		e.common = span{}
	} else if l.common == e.common {
		l.common = span{}
	}
}

// free gives back the rooms of evidence that has been released.
func (s Evidence) free(to *arena) {
	to.free(s.own.at(), s.own.length)
	if s.common.length > 0 {
		to.free(s.common.at(), s.common.length)
	}
}

func (s Evidence) nameLen() int {
	if s.named() {
		return len(unit.ClientID{})
	}
	return 0
}

func (s Evidence) labelsLen() int {
	if s.inBracket() {
		return s.nameLen() + bracketBytes
	}
	return s.nameLen()
}

func (s Evidence) name(from *arena) unit.ClientID {
	if !s.named() {
		return unit.ClientID{}
	}
	return unit.ClientID(s.own.in(from))
}

func (s Evidence) appendTo(dst []byte, from *arena, p *prefix) []byte {
	if s.prefixed {
		dst = append(dst, p[:]...)
	}
	var ends []byte
	if s.common.length > 0 {
		ends = s.common.in(from)[1:]
	}
	return append(append(append(dst, ends[:s.front]...), s.own.in(from)[s.labelsLen():]...), ends[s.front:]...)
}

// ClientID returns the name that its owner gave an order, or zero.
func (b *Book) ClientID(h Handle) unit.ClientID {
	rec := b.orders.at(ref(h))
	return rec.evidence.name(&b.sectionOf(rec.account).view)
}

// AppendEvidence appends the bytes that were stored with an order to dst.
func (b *Book) AppendEvidence(dst []byte, h Handle) []byte {
	rec := b.orders.at(ref(h))
	return rec.evidence.appendTo(dst, &b.sectionOf(rec.account).view, &b.owner(rec.account).prefix)
}

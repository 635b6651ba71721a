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

// begins reports whether some evidence, which is at least as long, starts with p. Short comparisons take no call.
func (p *prefix) begins(evidence []byte) bool {
	type half = [len(unit.Key{}) / 2]byte
	return p[0] == evidence[0] && half(p[1:]) == half(evidence[1:]) && half(p[1+len(half{}):]) == half(evidence[1+len(half{}):])
}

// Ends says how many bytes at each end of an order's evidence are likely to be
// the same in the orders added just before or after it. Those that are the same
// are kept once. It affects nothing but memory, and the zero value shares nothing.
type Ends struct{ Front, Back int }

// Evidence locates an order's evidence, which is in up to four parts: the account's
// prefix, the front of a common string, its own bytes, and the rest of the common string.
type Evidence struct {
	own       ref // its client ID and its bracket, if it has them, and then its own bytes
	common    ref // or zero
	ownLength uint16
	labels    labels
}

// labels say which parts an order's evidence has, so that an order without them pays nothing.
type labels uint8

const (
	hasClientID labels = 1 << iota
	hasBracket
	hasPrefix
)

func (l labels) named() bool { return l&hasClientID != 0 }

func (l labels) inBracket() bool { return l&hasBracket != 0 }

func (l labels) nameLen() int {
	if l.named() {
		return len(unit.ClientID{})
	}
	return 0
}

// len is how many bytes the client ID and the bracket take.
func (l labels) len() int {
	if l.inBracket() {
		return l.nameLen() + bracketBytes
	}
	return l.nameLen()
}

func (s Evidence) ownIn(a *arena) []byte { return a.bytes(s.own, s.ownLength) }

// A commonString begins with a count of its users in one byte, and the lengths of its front and its back in two each.
// A checkpoint may be reading any of it but the count.
type commonString []byte

const commonHeader = 5

func (c commonString) users() *byte { return &c[0] }

func (c commonString) ends() (front, back []byte) {
	frontLen, backLen := binary.LittleEndian.Uint16(c[1:]), binary.LittleEndian.Uint16(c[3:])
	return c[commonHeader:][:frontLen], c[commonHeader+frontLen:][:backLen]
}

// ends returns those of the evidence's common string, if it has one.
func (s Evidence) ends(a *arena) (front, back []byte) {
	if s.common == 0 {
		return nil, nil
	}
	return commonString(a.from(s.common)).ends()
}

// A locker is a shard's access to the arena.
type locker struct {
	view   arena // covers all that the locker has been given
	rooms  [sizeClasses]stock
	common ref // the latest string that orders may share, unless it is freed
}

// newRoom returns room for a string of that length.
func (b *Book) newRoom(l *locker, length uint16) ref {
	class, _ := sizeClass(length)
	rooms := &l.rooms[class]
	if len(rooms.refs) == 0 {
		most := maxRefill
		if length > fineBytes { // Those are too rare and too large to take ahead.
			most = 1
		}
		b.storageMu.Lock()
		rooms.refill(most, len(b.evidence.freed[class]), func() ref { return b.evidence.alloc(length) })
		l.view = b.evidence.view()
		b.storageMu.Unlock()
	}
	r, soon := rooms.take()
	l.prefetchRooms(soon, length)
	return r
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
	home := &b.sectionOf(a.index).locker
	home.recallSource(a, evidence)
	if len(evidence) >= len(prefix{}) {
		if !a.hasPrefix {
			a.prefix, a.hasPrefix = prefix(evidence), true
		}
		if a.prefix.begins(evidence) {
			s.labels |= hasPrefix
			evidence, ends.Front = evidence[len(prefix{}):], max(ends.Front-len(prefix{}), 0)
		}
	}
	if back := len(evidence) - ends.Back; ends != (Ends{}) && ends.Front <= back {
		s.common = b.share(home, evidence[:ends.Front], evidence[back:])
		evidence = evidence[ends.Front:back]
	}
	if name != (unit.ClientID{}) {
		s.labels |= hasClientID
	}
	if bracket != 0 {
		s.labels |= hasBracket
	}
	s.ownLength = uint16(s.labels.len() + len(evidence))
	s.own = b.newRoom(home, s.ownLength)
	room := s.ownIn(&home.view)
	if s.labels.named() {
		*(*unit.ClientID)(room) = name
	}
	if bracket != 0 {
		binary.BigEndian.PutUint64(room[s.labels.nameLen():], uint64(bracket))
	}
	copy(room[s.labels.len():], evidence)
	return s
}

// KeepAgain is KeepInBracket with the labels and the evidence of an order that is about to be removed and
// added again. The copy shares what the original does. It may overwrite scratch.
func (b *Book) KeepAgain(h Handle, scratch *[]byte) Evidence {
	rec := b.orders.at(ref(h))
	var ends Ends
	if home := b.sectionOf(rec.account); rec.common != 0 {
		home.common = rec.common
		front, back := rec.evidence().ends(&home.view)
		ends = Ends{Front: len(front), Back: len(back)}
		if rec.labels&hasPrefix != 0 {
			ends.Front += len(prefix{})
		}
	}
	*scratch = b.AppendEvidence((*scratch)[:0], h)
	return b.KeepInBracket(b.owner(rec.account), b.ClientID(h), b.Bracket(h), *scratch, ends)
}

// share returns a common string with those ends: the latest, if it has them.
func (b *Book) share(l *locker, front, back []byte) ref {
	if l.common != 0 {
		c := commonString(l.view.from(l.common))
		if itsFront, itsBack := c.ends(); *c.users() < math.MaxUint8 && bytes.Equal(itsBack, back) && bytes.Equal(itsFront, front) {
			*c.users()++
			return l.common
		}
	}
	l.common = b.newRoom(l, uint16(commonHeader+len(front)+len(back)))
	c := append(l.view.from(l.common)[:0], 1)
	c = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(c, uint16(len(front))), uint16(len(back)))
	_ = append(append(c, front...), back...)
	return l.common
}

// release puts the rooms of some evidence back in stock, but for a common string that others still use.
func (l *locker) release(e Evidence) {
	l.restock(e.own, e.ownLength)
	if e.common == 0 {
		return
	}
	c := commonString(l.view.from(e.common))
	if *c.users()--; *c.users() > 0 {
		return
	}
	front, back := c.ends()
	l.restock(e.common, uint16(commonHeader+len(front)+len(back)))
	if l.common == e.common {
		l.common = 0
	}
}

func (l *locker) restock(r ref, length uint16) {
	class, _ := sizeClass(length)
	l.rooms[class].refs = append(l.rooms[class].refs, r)
}

// giveBackRooms returns to the arena what the locker does not need in stock.
func (l *locker) giveBackRooms(to *arena) {
	for class := range l.rooms {
		l.rooms[class].giveBack(&to.freed[class])
	}
}

func (s Evidence) name(from *arena) unit.ClientID {
	if !s.labels.named() {
		return unit.ClientID{}
	}
	return unit.ClientID(s.ownIn(from))
}

func (s Evidence) appendTo(dst []byte, from *arena, p *prefix) []byte {
	if s.labels&hasPrefix != 0 {
		dst = append(dst, p[:]...)
	}
	front, back := s.ends(from)
	return append(append(append(dst, front...), s.ownIn(from)[s.labels.len():]...), back...)
}

// ClientID returns the name that its owner gave an order, or zero.
func (b *Book) ClientID(h Handle) unit.ClientID {
	rec := b.orders.at(ref(h))
	return rec.evidence().name(&b.sectionOf(rec.account).view)
}

// AppendEvidence appends the bytes that were stored with an order to dst.
func (b *Book) AppendEvidence(dst []byte, h Handle) []byte {
	rec := b.orders.at(ref(h))
	return rec.evidence().appendTo(dst, &b.sectionOf(rec.account).view, &b.owner(rec.account).prefix)
}

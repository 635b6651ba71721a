package ledger

// This file finds a Draft's Traders and Tickets.

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/marketset"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A roster has the Traders and the Tickets of one shard's accounts.
type roster struct {
	traders      hashedSet[Trader]
	tickets      hashedSet[Ticket]
	positions    grow.Pile[margin.Position] // those of small accounts, and those that are pending
	pendingLists grow.Pile[*margin.Position]
	marketSets   grow.Pile[marketset.Set]
	moves        []storedMove // those from movesTaken on wait for takeMove
	movesTaken   int
	forced       []*Trader      // those that have had a fill with no order of theirs
	untold       []expectedFill // see TellShadow
	_            shard.Padding
}

func (d *Draft) rosterOf(address *unit.Address) *roster {
	return &d.rosters[shard.Of(*address)&(len(d.rosters)-1)]
}

// knownTrader returns nil unless the block has come upon that account.
func (d *Draft) knownTrader(address *unit.Address) *Trader {
	for t := range d.rosterOf(address).traders.withHash(hashOf(address, 0)) {
		if t.address.Is(address) {
			return t
		}
	}
	return nil
}

// prefetchPlace and then prefetchKnown prepare for knownTrader.
func (d *Draft) prefetchPlace(address *unit.Address) {
	d.rosterOf(address).traders.prefetch(hashOf(address, 0))
}

func (d *Draft) prefetchKnown(address *unit.Address) {
	for t := range d.rosterOf(address).traders.withHash(hashOf(address, 0)) {
		prefetch.Of(t)
	}
}

// editedTrader returns the account's Trader if this block has changed it, and otherwise nil.
func (d *Draft) editedTrader(address unit.Address) *Trader {
	if t := d.knownTrader(&address); t != nil && t.owned {
		return t
	}
	return nil
}

// withEditedTraders yields each of some items with the editedTrader of its account. It changes nothing.
func withEditedTraders[T any](d *Draft, items []T, addressOf func(*T) *unit.Address) iter.Seq2[*T, *Trader] {
	return func(yield func(*T, *Trader) bool) {
		for some := range slices.Chunk(items, ahead) {
			for i := range some {
				d.prefetchPlace(addressOf(&some[i]))
			}
			for i := range some {
				d.prefetchKnown(addressOf(&some[i]))
			}
			for i := range some {
				if !yield(&some[i], d.editedTrader(*addressOf(&some[i]))) {
					return
				}
			}
		}
	}
}

// A hashedSet makes items, and finds them by their hashes. Unlike a map it reads one cache line for that,
// which can be asked for ahead, and it allocates many items at once. The zero hashedSet is empty.
type hashedSet[T any] struct {
	places []hashed[T] // a power of two of them, of which at most half are taken
	count  int
	room   grow.Pile[T]
}

type hashed[T any] struct {
	hash uint64
	item *T // nil if the place is free
}

// withHash yields the items that have a hash.
func (s *hashedSet[T]) withHash(hash uint64) func(yield func(*T) bool) {
	return func(yield func(*T) bool) {
		if s.count == 0 {
			return
		}
		last := uint64(len(s.places) - 1)
		for i := hash & last; s.places[i].item != nil; i = (i + 1) & last {
			if s.places[i].hash == hash && !yield(s.places[i].item) {
				return
			}
		}
	}
}

// prefetch prepares for withHash and add.
func (s *hashedSet[T]) prefetch(hash uint64) {
	if len(s.places) > 0 {
		prefetch.Line(&s.places[hash&uint64(len(s.places)-1)])
	}
}

// add returns a new item, which is zero and never moves. If the set must grow, it does so for as many as are expected.
func (s *hashedSet[T]) add(hash uint64, expected int) *T {
	if s.count++; 2*s.count > len(s.places) {
		s.reserve(max(s.count, expected))
	}
	item := s.room.New()
	s.put(hashed[T]{hash, item})
	return item
}

// adopt adds items that were made elsewhere, and makes room for as many as are expected.
func (s *hashedSet[T]) adopt(items []hashed[T], expected int) {
	s.count += len(items)
	s.reserve(max(s.count, expected))
	for i, h := range items {
		s.prefetch(items[min(i+ahead, len(items)-1)].hash)
		s.put(h)
	}
}

// reserve makes room for so many items in all.
func (s *hashedSet[T]) reserve(items int) {
	old := s.places
	if 2*items <= len(old) {
		return
	}
	s.places = make([]hashed[T], 2<<bits.Len(uint(items)))
	for _, h := range old {
		if h.item != nil {
			s.put(h)
		}
	}
}

func (s *hashedSet[T]) put(h hashed[T]) {
	last := uint64(len(s.places) - 1)
	i := h.hash & last
	for s.places[i].item != nil {
		i = (i + 1) & last
	}
	s.places[i] = h
}

// hashSecrets keep traders from choosing addresses or IDs whose hashes collide. No result depends on them.
var hashSecrets = func() (secrets [4]uint64) {
	seed := maphash.MakeSeed()
	for i := range secrets {
		secrets[i] = maphash.Comparable(seed, i)
	}
	return secrets
}()

// hashOf is that of an order, or with the ID 0 of an account.
func hashOf(address *unit.Address, id unit.ID) uint64 {
	mix := func(a, b uint64) uint64 {
		high, low := bits.Mul64(a, b)
		return high ^ low
	}
	words, s := binary.LittleEndian, &hashSecrets
	front := mix(words.Uint64(address[:])^s[0], words.Uint64(address[8:])^s[1])
	back := mix(uint64(words.Uint32(address[16:]))^s[2], uint64(id)^s[3])
	return mix(front^s[2], back^s[0])
}

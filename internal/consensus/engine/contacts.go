package engine

import (
	"sync/atomic"

	"github.com/cometbft/cometbft/p2p"

	"github.com/halyard-exchange/halyard/protocol/charter"
)

// contacts are the peers to which the engine is connected. They can change while it runs, unlike its validators: a seat
// that a decree has just added may fetch blocks, and any peer may move.
type contacts struct {
	// room is how many seats the engine has places for: those that it knew at its start, and one decree's more.
	room  int
	table atomic.Pointer[contactTable]
}

type contactTable struct {
	seats   map[p2p.ID]int
	entries map[int]contact
}

type contact struct {
	id      p2p.ID
	address string
}

func newContacts(cfg Config) *contacts {
	c := &contacts{room: len(cfg.Validators)}
	if cfg.Charters != nil {
		c.room += charter.MaxSeatChanges
	}
	c.set(cfg.Validators, cfg.Peers)
	return c
}

// set leaves out the peers for which there is no room, and reports whether there were none.
func (c *contacts) set(seats []Validator, peers []Peer) (allFit bool) {
	table := &contactTable{seats: map[p2p.ID]int{}, entries: map[int]contact{}}
	for _, p := range peers {
		if p.Index < c.room {
			id := seats[p.Index].peerID()
			table.seats[id], table.entries[p.Index] = p.Index, contact{id, p.Address}
		}
	}
	c.table.Store(table)
	return len(table.entries) == len(peers)
}

func (c *contacts) seatOf(id p2p.ID) (seat int, known bool) {
	seat, known = c.table.Load().seats[id]
	return seat, known
}

// of is zero for a seat that is no contact.
func (c *contacts) of(seat int) contact { return c.table.Load().entries[seat] }

// ownContacts are those that the engine's parts share, or new ones for a part that stands alone.
func (c Config) ownContacts() *contacts {
	if c.contacts == nil {
		return newContacts(c)
	}
	return c.contacts
}

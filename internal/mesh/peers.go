package mesh

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// This file lets a mesh's peers change while it runs.

// A Peer is one seat, as a mesh is to treat it.
type Peer struct {
	Key     ed25519.PublicKey
	Address string // an empty one is not dialled
	// HasLeft ends its connections, and refuses any more. It may still enquire, to learn that it has left.
	HasLeft bool
}

// A peerTable is never changed once stored. Both lists are by peer, with nil for this validator.
type peerTable struct {
	links  []*link
	inlets []*inlet
}

// SetPeers gives every seat by number, this validator's included. The list may grow, but no key may change its number.
// A new address is used once the present connection fails. Calls must not overlap.
func (m *Mesh) SetPeers(peers []Peer) error {
	numbers := make(map[string]int, len(peers))
	for number, p := range peers {
		if other, taken := numbers[string(p.Key)]; taken {
			return fmt.Errorf("validators %d and %d have the same key", other, number)
		}
		numbers[string(p.Key)] = number
	}
	m.setLinks(peers)
	m.annex.setLinks(peers)
	m.identity.numbers.Store(&numbers) // last, so that whoever is let in has an inlet
	return nil
}

func (m *Mesh) setLinks(peers []Peer) {
	table := new(peerTable)
	if old := m.peers.Load(); old != nil {
		table.links, table.inlets = slices.Clone(old.links), slices.Clone(old.inlets)
	}
	for number, p := range peers {
		if number == len(table.links) {
			table.links, table.inlets = append(table.links, nil), append(table.inlets, nil)
		}
		if number == m.identity.self {
			continue
		}
		if table.links[number] == nil {
			table.links[number], table.inlets[number] = &link{mesh: m, peer: number}, newInlet(m, number)
		}
		table.links[number].redirect(p)
		table.inlets[number].hasLeft.Store(p.HasLeft)
	}
	m.peers.Store(table)
}

func (l *link) redirect(p Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.address, l.hasLeft = p.Address, p.HasLeft
}

func (m *Mesh) link(peer int) *link   { return m.peers.Load().links[peer] }
func (m *Mesh) inlet(peer int) *inlet { return m.peers.Load().inlets[peer] }

func (m *Mesh) isPeer(peer int) bool {
	links := m.peers.Load().links
	return peer >= 0 && peer < len(links) && links[peer] != nil
}

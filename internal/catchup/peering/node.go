// Package peering is what every way of catching up shares: the node with its peers, and the ranking that says which to ask.
package peering

import (
	"crypto/ed25519"
	"log/slog"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// AskEvery is how often a node that lacks a book or a ledger asks its peers.
const AskEvery = 500 * time.Millisecond

// A Node is the one that catches up, or helps others to.
//
// Offers, wants and consents are weighed by the validators that sit now. The word
// for a snapshot is weighed by those that sat when it was given: see package booksync.
type Node struct {
	Genesis *genesis.Genesis
	Seats   *seating.Record // nil if they are those of the genesis
	Self    unit.Validator
	Key     ed25519.PrivateKey
	// Chunks hold orders, so they travel with the orders. All else is control.
	Control, Orders mesh.Network
	Head            *watch.Value[voter.Head]
	Replica         *replica.Replica
	Dir             string // for checkpoints, which do not outlive the process
	Logger          *slog.Logger
}

// Sitting lists every known seat, with its present power.
func (c Node) Sitting() genesis.Validators {
	if c.Seats == nil {
		return c.Genesis.Validators
	}
	return c.Seats.Sitting(c.Head.Load().Height)
}

// TermsAt has the validators of a height.
func (c Node) TermsAt(height unit.Height) *genesis.Genesis {
	if c.Seats == nil {
		return c.Genesis
	}
	return c.Seats.Charters().TermsAt(height)
}

// Room is the length of a list by seat, which must not run out when a decree adds one.
func (c Node) Room() int {
	if c.Seats == nil {
		return len(c.Genesis.Validators)
	}
	return genesis.MaxValidators
}

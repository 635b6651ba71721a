package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file keeps the three networks connected to the right peers, as seats change and validators move.

const (
	// rereadPeers is how soon a new address in the config takes effect.
	rereadPeers = 2 * time.Second
	// A validator stays connected for leaversTime after it has retired, since it may hold the last copy of some batches or blocks.
	leaversTime = 24 * time.Hour
)

// ErrRetired says that a validator's seat was retired so long ago that its peers no longer talk to it.
var ErrRetired = errors.New("retired")

// A peer is one seat, and where to reach it.
type peer struct {
	config.Peer
	nodeKey unit.Key
	hasLeft bool
}

// peers lists every known seat, this validator's included, as of the block at head.
func (n *node) peers(head unit.Height) (all []peer) {
	charters, settings := n.seats.Charters(), n.peerSettings()
	stay := unit.Height(leaversTime / n.Genesis.Rules.BlockInterval.Duration())
	longAgo := charters.TermsAt(max(head, n.seats.Reached(), stay) - stay).Validators
	for v, seat := range charters.Newest().Validators {
		all = append(all, peer{settings.AddressOf(v, seat), seat.Node(), longAgo.IsRetired(unit.Validator(v))})
	}
	return all
}

// peerSettings has the addresses as the operator has last saved them.
func (n *node) peerSettings() *config.Config { return cmp.Or(n.reloaded.Load(), &n.Settings) }

// controlAddresses lists all that may lead to another validator. The config may name some whose seats are not known yet.
func (n *node) controlAddresses() (addresses []string) {
	for _, p := range n.peers(0) {
		if !p.hasLeft && p.nodeKey != signature.KeyOf(n.Key) {
			addresses = append(addresses, p.Control)
		}
	}
	for _, p := range n.peerSettings().Addresses {
		addresses = append(addresses, p.Control)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (n *node) enginePeers(peers []peer) (others []engine.Peer) {
	for v, p := range peers {
		if v != int(n.self) && !p.hasLeft {
			others = append(others, engine.Peer{Index: v, Address: p.Consensus})
		}
	}
	return others
}

// A peerPort is a mesh, and which of a peer's addresses it dials.
type peerPort struct {
	mesh    *mesh.Mesh
	address func(config.Peer) string
}

func (p peerPort) connect(peers []peer) error {
	all := make([]mesh.Peer, len(peers))
	for v, each := range peers {
		all[v] = mesh.Peer{Key: each.nodeKey[:], Address: p.address(each.Peer), HasLeft: each.hasLeft}
	}
	return p.mesh.SetPeers(all)
}

var errTooOld = errors.New("it runs 0.2.0, which this release does not work beside: upgrade it")

// checkRelease refuses a peer for as long as it says that it has 0.2.0, whose word on cancels and books means less.
func (n *node) checkRelease(peer int, b *census.Bulletin) {
	var why error
	if b.NewestProtocol == genesis.Protocol2 {
		why = errTooOld
	}
	for _, port := range n.peerPorts {
		port.mesh.Refuse(peer, why)
	}
}

// followPeers works until ctx ends. It keeps the old addresses for as long as the config file is invalid.
func (n *node) followPeers(ctx context.Context, consensus *engine.Succession) error {
	var last []peer
	for {
		changed := n.seats.Changed()
		n.reloadPeers()
		if peers := n.peers(n.voter.Head.Load().Height); !slices.Equal(peers, last) {
			if peers[n.self].hasLeft {
				return fmt.Errorf("%w: this validator's seat was retired over a day ago, so it has nothing more to do", ErrRetired)
			}
			for _, port := range n.peerPorts {
				if err := port.connect(peers); err != nil {
					return err
				}
			}
			consensus.SetPeers(n.enginePeers(peers))
			last = peers
		}
		select {
		case <-changed:
		case <-time.After(rereadPeers):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *node) reloadPeers() {
	if n.ReloadPeers == nil {
		return
	}
	if settings, err := n.ReloadPeers(); err == nil {
		n.reloaded.Store(&settings)
	}
}

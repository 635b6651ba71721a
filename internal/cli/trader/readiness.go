package trader

// This file tells which validators are ready for a protocol.

import (
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// readiness is how a network stands toward a protocol, on one node's word.
type readiness struct {
	Protocol genesis.Protocol `json:"protocol"`
	// Power is that of the validators that vote and have the protocol. A block needs Quorum.
	Power  int64 `json:"power"`
	Quorum int64 `json:"quorum"`
	// Safe is five sixths of all power, which leaves room for half as many faults as usual once the others have stopped.
	Safe     int64    `json:"safe"`
	NotReady []string `json:"notReady"`
}

func readinessFor(protocol genesis.Protocol, validators genesis.Validators, network *halyardv1.GetNetworkResponse) readiness {
	r := readiness{Protocol: protocol, Quorum: validators.Quorum(), Safe: validators.Power() - validators.Power()/6, NotReady: []string{}}
	heard := make([]*halyardv1.NetworkValidator, len(validators))
	copy(heard, network.GetValidators())
	for i, v := range heard {
		votes := v.GetState() == "up" || v.GetState() == "lagging"
		if votes && genesis.Protocol(v.GetNewestProtocol()) >= protocol {
			r.Power += validators[i].Power
		} else if validators[i].Power > 0 {
			r.NotReady = append(r.NotReady, validators[i].Name)
		}
	}
	return r
}

func (r readiness) String() string {
	if len(r.NotReady) == 0 {
		return fmt.Sprintf("All validators are ready for protocol %d.", r.Protocol)
	}
	return fmt.Sprintf("A power of %d is ready for protocol %d; a block needs %d, and %d is safe. Not ready: %s.",
		r.Power, r.Protocol, r.Quorum, r.Safe, strings.Join(r.NotReady, ", "))
}

// protocolStatus is the part of `halyard status` that is about protocols.
type protocolStatus struct {
	current, pending genesis.Protocol
	pendingHeight    uint64
	next             *readiness // nil unless some validator has the next protocol, or it is pending
}

// protocolStatusOf goes by the node that has the most blocks.
func protocolStatusOf(g *genesis.Genesis, views []statusView) (p protocolStatus) {
	best := foremost(g, views)
	highest, network := best.status, best.network
	p.current, p.pending = genesis.Protocol(highest.GetProtocol()), genesis.Protocol(highest.GetPendingProtocol())
	p.pendingHeight = highest.GetPendingHeight()
	var seats genesis.Validators
	for _, v := range network.GetValidators() {
		seats = append(seats, genesis.Validator{Name: v.Name, Power: v.Power})
	}
	if next := readinessFor(p.current+1, seats, network); network != nil && (next.Power > 0 || p.pending > p.current) {
		p.next = &next
	}
	return p
}

func (p protocolStatus) String() string {
	text := fmt.Sprintf("Protocol %d.", p.current)
	if p.pending > p.current {
		text += fmt.Sprintf(" Protocol %d begins at height %d.", p.pending, p.pendingHeight)
	} else if p.pending != 0 {
		text += fmt.Sprintf(" A charter begins at height %d.", p.pendingHeight)
	}
	if p.next != nil {
		text += " " + p.next.String()
	}
	if p.current != 0 && p.current < genesis.Newest { // It is 0 if no validator has answered.
		text += fmt.Sprintf("\nUntil protocol %d begins, the network keeps the bugs that protocols after %d fix. CHANGELOG.md marks those fixes.",
			genesis.Newest, p.current)
	}
	return text
}

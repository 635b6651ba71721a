package health

import (
	"cmp"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Protocols says how this node and the network stand toward a change of protocol.
type Protocols struct {
	Protocol genesis.Protocol `json:"protocol"`        // of the next block
	Newest   genesis.Protocol `json:"newest_protocol"` // the latest that this binary has
	// Pending is the protocol of a charter that begins at PendingHeight, or 0 if there is none.
	Pending       genesis.Protocol `json:"pending_protocol"`
	PendingHeight unit.Height      `json:"pending_height"`
	// PowerByNewest is the power of the validators that vote, by the latest protocol that each says it has.
	PowerByNewest map[genesis.Protocol]int64 `json:"power_by_newest_protocol"`
}

// goal is the protocol for which it matters who is ready.
func (p Protocols) goal() genesis.Protocol { return cmp.Or(p.Pending, p.Newest) }

// readyPower is that of the validators that vote and have a protocol.
func (p Protocols) readyPower(protocol genesis.Protocol) (total int64) {
	for newest, power := range p.PowerByNewest {
		if newest >= protocol {
			total += power
		}
	}
	return total
}

func (r *Report) describeProtocol() string {
	text := fmt.Sprintf("%d; this binary has up to %d", r.Protocol, r.Newest)
	if r.Pending == r.Protocol && r.Pending != 0 {
		text += fmt.Sprintf("; a charter begins at block %d", r.PendingHeight)
	} else if r.Pending != 0 {
		text += fmt.Sprintf("; %d begins at block %d", r.Pending, r.PendingHeight)
	}
	if goal := r.goal(); goal > r.Protocol {
		text += fmt.Sprintf("; a power of %d is ready for %d, and a block needs %d", r.readyPower(goal), goal, r.Network.QuorumPower)
	}
	return text
}

// whyUpgrade is empty unless this binary lacks a protocol that has been decreed, or that could be at any moment.
// A decree gives only about a minute's notice, so the warning begins as soon as a quorum is ready for one.
func (r *Report) whyUpgrade() string {
	if r.Pending > r.Newest {
		return fmt.Sprintf("%v: protocol %d begins at block %d, and this binary will stop before it", genesis.ErrUpgradeNeeded, r.Pending, r.PendingHeight)
	}
	if ahead := r.readyPower(r.Newest + 1); ahead > 0 && ahead >= r.Network.QuorumPower {
		return fmt.Sprintf("%v: a quorum has protocol %d, which this binary lacks, and a decree could begin it at any time", genesis.ErrUpgradeNeeded, r.Newest+1)
	}
	return ""
}

func (e exporter) protocols(r *Report) {
	e.gauge("protocol", "The protocol of the next block.", float64(r.Protocol))
	e.gauge("newest_protocol", "The latest protocol that this binary has.", float64(r.Newest))
	e.gauge("pending_charter_height", "The height at which a pending charter begins, or 0.", float64(r.PendingHeight))
	e.gauge("protocol_ready_power", "The power that votes and has the pending protocol, or else this binary's latest.", float64(r.readyPower(r.goal())))
	e.gauge("upgrade_needed", "1 if this binary lacks a protocol that has been decreed, or that a quorum has.", oneIf(r.whyUpgrade() != ""))
}

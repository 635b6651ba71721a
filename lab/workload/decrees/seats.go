package decrees

import (
	"fmt"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// SeatName is that of a founder or an heir.
func SeatName(seat int) string { return fmt.Sprintf("validator-%03d", seat) }

// unusedContact is never dialled, since each validator's config gives it a relay of its own to every heir.
var unusedContact = genesis.Contact{Consensus: "127.0.0.1:1", Control: "127.0.0.1:2", Orders: "127.0.0.1:3"}

// replacements retires a decree's founders, and gives their heirs the seats from nextSeat on.
func replacements(w *workload.Workload, plan workload.Decree, nextSeat int) (changes charter.SeatChanges) {
	for i, node := range plan.Replace {
		key := signature.KeyOf(keyring.Validator(w.Seed, nextSeat+i))
		changes.Retire = append(changes.Retire, SeatName(node))
		changes.Add = append(changes.Add, charter.Seat{
			Name: SeatName(nextSeat + i), Region: w.Network.Regions[w.Network.RegionOf[node]], Power: 1,
			Key: key, NodeKey: key, OperatorKey: signature.KeyOf(keyring.Operator(w.Seed, nextSeat+i)), Contact: unusedContact,
		})
	}
	return changes
}

// Seatings lists g, and then g with the validators that each of the workload's replacements leaves. A retired seat has no power.
func Seatings(w *workload.Workload, g *genesis.Genesis) []*genesis.Genesis {
	seatings := []*genesis.Genesis{g}
	for _, plan := range w.Decrees {
		if len(plan.Replace) == 0 {
			continue
		}
		g = g.Amendable()
		for i, heir := range replacements(w, plan, len(g.Validators)).Add {
			g.Validators[plan.Replace[i]].Power = 0
			g.Validators = append(g.Validators, genesis.Validator{Name: heir.Name, Key: heir.Key, Power: heir.Power})
		}
		seatings = append(seatings, g)
	}
	return seatings
}

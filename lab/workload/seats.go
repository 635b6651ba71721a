package workload

// A decree can replace founders. Each then has an heir: a validator with new keys and a new seat, which takes over
// the founder's number as a node, with its region, its clients and its faults. Heirs' seats follow the founders'.

import "slices"

// Replaced lists the nodes whose founders the decrees retire, in the order of their heirs' seats.
func (w *Workload) Replaced() (nodes []int) {
	for _, d := range w.Decrees {
		nodes = append(nodes, d.Replace...)
	}
	return nodes
}

// Seats is the number of founders and heirs.
func (w *Workload) Seats() int { return w.Network.Validators + len(w.Replaced()) }

// NodeOf is the node that holds a seat, or once did.
func (w *Workload) NodeOf(seat int) int {
	if seat < w.Network.Validators {
		return seat
	}
	return w.Replaced()[seat-w.Network.Validators]
}

// readReplacements reads replace_of_n, which makes as many decrees as the limit of a tenth of the power calls for.
// They name places in the fault order, until nameReplaced.
func (w *Workload) readReplacements(t *table, first Decree) (decrees []Decree) {
	n, share := w.Network.Validators, t.span("replace_of_n", Range{}, fraction)
	from, to := floor(share.Low*float64(n)), floor(share.High*float64(n))
	switch {
	case w.Network.OrdersFaultsLate():
		t.fail("replace_of_n", "needs a fault order that is known before the run")
	case from >= to || from < 0 || to > n:
		t.fail("replace_of_n", "names none of the %d validators", n)
	case slices.ContainsFunc(w.Replaced(), func(place int) bool { return from <= place && place < to }):
		t.fail("replace_of_n", "an earlier decree replaces some of these")
	default:
		for places := range slices.Chunk(sequence(to)[from:], max(1, n/10)) {
			first.Replace = places
			decrees, first = append(decrees, first), Decree{At: first.At}
		}
	}
	return decrees
}

// nameReplaced turns the decrees' places into nodes. The fault order can depend on the accounts, so it comes last.
func (w *Workload) nameReplaced() {
	for _, d := range w.Decrees {
		for i, place := range d.Replace {
			d.Replace[i] = w.FaultOrder(nil)[place]
		}
	}
}

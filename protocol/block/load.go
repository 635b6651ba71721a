package block

import (
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Load is a validator's word on what it can do and what its traders ask of it.
// The ledger draws the budget of work from these. Each figure is work a second.
type Load struct {
	// Capacity is the most that the validator could verify and match, or 0 if it does not know. Its lowest bits
	// also give IsUnready and Strain.
	Capacity unit.Work
	// Demand is what traders offer its lane, and CancelDemand the part of that which carries cancels.
	Demand       unit.Work
	CancelDemand unit.Work
	// BackedUp says that cancels of open orders are waiting for room in its lane.
	BackedUp bool
	// Unsettled says that the validator has just started or been out of touch with
	// a quorum, so cancels from that time may still be on their way into the lanes.
	Unsettled bool
}

// IsUnready reports whether the validator says that it cannot witness or sign just now, and should get no turns to
// propose. It says so by an odd Capacity, since readers of the first release refuse a body that has any further flag.
func (l Load) IsUnready() bool { return l.Capacity%2 == 1 }

// SetUnready lowers a Capacity of at least 2 by at most one unit, so that IsUnready gives that answer. It comes before SetStrain.
func (l *Load) SetUnready(isUnready bool) {
	if l.IsUnready() != isUnready {
		l.Capacity--
	}
}

// MaxStrain is the Strain of a validator that does nothing but match.
const MaxStrain = 15

// Strain says how much of its time the validator has lately spent matching: 15 for all, 11 for half, 7 for a quarter,
// and so on down to 0. Like IsUnready, it is carried in Capacity.
func (l Load) Strain() int { return int(l.Capacity >> 1 & MaxStrain) }

// SetStrain lowers a Capacity of at least 32 by at most 30 units, so that Strain gives that answer, or the nearest that it can.
func (l *Load) SetStrain(strain int) {
	strain = min(max(strain, 0), MaxStrain)
	if excess := unit.Work((l.Strain()-strain)&MaxStrain) << 1; excess < l.Capacity {
		l.Capacity -= excess
	}
}

// A load's flags encode BackedUp and Unsettled together.
const (
	backedUpFlag uint8 = 1 << iota
	unsettledFlag
)

// Append encodes l.
func (l *Load) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(l.Capacity))
	b = wire.AppendUint(b, uint64(l.Demand))
	b = wire.AppendUint(b, uint64(l.CancelDemand))
	var flags uint8
	if l.BackedUp {
		flags |= backedUpFlag
	}
	if l.Unsettled {
		flags |= unsettledFlag
	}
	return wire.AppendUint(b, flags)
}

// Read decodes l.
func (l *Load) Read(r *wire.Reader) {
	l.Capacity = ReadWork(r)
	l.Demand = ReadWork(r)
	l.CancelDemand = ReadWork(r)
	flags := wire.UpTo(r, backedUpFlag|unsettledFlag)
	l.BackedUp = flags&backedUpFlag != 0
	l.Unsettled = flags&unsettledFlag != 0
}

// Usage is what one lane carried in one block. Only the witnesses vouch for it.
type Usage struct {
	// Work is that of the lane's batches.
	Work unit.Work
	// Cancelled counts the open orders that the lane's cancels ended.
	Cancelled uint32
	// Sound says that none of the lane's batches was void. A validator
	// that follows the block later need not check their signatures.
	Sound bool
}

// Append encodes u.
func (u *Usage) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(u.Work))
	b = wire.AppendUint(b, u.Cancelled)
	return wire.AppendBool(b, u.Sound)
}

// Read decodes u.
func (u *Usage) Read(r *wire.Reader) {
	u.Work = ReadWork(r)
	u.Cancelled = wire.Uint[uint32](r)
	u.Sound = r.Bool()
}

// ReadWork decodes an amount of work.
func ReadWork(r *wire.Reader) unit.Work { return unit.Work(wire.UpTo(r, uint64(unit.MaxWork))) }

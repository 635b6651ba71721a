package genesis

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Validator is one seat. In the terms of a later charter, one that has retired has no power.
type Validator struct {
	Name   string   `json:"name"`
	Key    unit.Key `json:"key"` // signs votes and proposals: all that a client checks
	Power  int64    `json:"power"`
	Region string   `json:"region,omitempty"`
	// NodeKey, if set, signs all else, so that Key can be kept on another machine.
	NodeKey unit.Key `json:"node_key,omitzero"`

	// Only a seat that a decree has added has these. A founder's are in the upgrade, and in each config.
	Operator unit.Key `json:"-"`
	Contact  Contact  `json:"-"`
}

// A Contact is the host and port of each of a validator's three networks, and the URL of its API.
type Contact struct {
	Consensus string `json:"consensus"`
	Control   string `json:"control"`
	Orders    string `json:"orders"`
	API       string `json:"api,omitempty"`
}

// Node is the key that signs the validator's batches, price reports and
// witnessing, and that its peers know its connections by.
func (v *Validator) Node() unit.Key {
	if v.NodeKey == (unit.Key{}) {
		return v.Key
	}
	return v.NodeKey
}

// Validators is the set, indexed by unit.Validator.
type Validators []Validator

// Power is the total voting power.
func (vs Validators) Power() (total int64) {
	for i := range vs {
		total += vs[i].Power
	}
	return total
}

// Quorum is the least power over two thirds: 41 of 60.
func (vs Validators) Quorum() int64 { return 2*vs.Power()/3 + 1 }

// OneHonest is the least power that the faulty cannot muster, f+1: 20 of 60.
func (vs Validators) OneHonest() int64 { return (vs.Power() + 2) / 3 }

// TwoHonest is the least power that the faulty and any one other validator cannot muster, f+2: 21 of 60.
// It is at most a quorum, which matters only if one validator has about a third of the power.
func (vs Validators) TwoHonest() int64 { return min(vs.OneHonest()+vs.Largest(), vs.Quorum()) }

// Largest is the power of the strongest.
func (vs Validators) Largest() (largest int64) {
	for i := range vs {
		largest = max(largest, vs[i].Power)
	}
	return largest
}

// Sitting is how many have any power.
func (vs Validators) Sitting() (count int) {
	for i := range vs {
		if vs[i].Power > 0 {
			count++
		}
	}
	return count
}

// MostSeatsWithin is the most sitting validators that have no more than so much power together.
func (vs Validators) MostSeatsWithin(power int64) (seats int) {
	powers := make([]int64, len(vs))
	for i := range vs {
		powers[i] = vs[i].Power
	}
	slices.Sort(powers)
	for _, own := range powers {
		if power -= own; own > 0 && power >= 0 {
			seats++
		}
	}
	return seats
}

// MostFaulty is the most seats that faulty validators can hold. With unequal powers that may be nearly all of them.
func (vs Validators) MostFaulty() int { return vs.MostSeatsWithin(vs.OneHonest() - 1) }

// PowerOf is 0 for a seat that is not listed.
func (vs Validators) PowerOf(v unit.Validator) int64 {
	if int(v) >= len(vs) {
		return 0
	}
	return vs[v].Power
}

// IsRetired reports whether the terms of a charter list a seat with no power.
func (vs Validators) IsRetired(v unit.Validator) bool { return int(v) < len(vs) && vs[v].Power == 0 }

// Find is the validator that has that key, as either of its two.
func (vs Validators) Find(key unit.Key) (unit.Validator, bool) {
	for i := range vs {
		if vs[i].Key == key || vs[i].Node() == key {
			return unit.Validator(i), true
		}
	}
	return 0, false
}

// MaxDecreeSignatures is as many as fit in the envelope that carries a decree.
const MaxDecreeSignatures = 240

// CanDecree reports whether the signatures that fit in a decree can be a quorum of these seats.
// A seat beyond the list of operators counts as having a key.
func (vs Validators) CanDecree(operators []unit.Key) bool {
	var powers []int64
	for i, v := range vs {
		if i >= len(operators) || operators[i] != (unit.Key{}) {
			powers = append(powers, v.Power)
		}
	}
	slices.Sort(powers)
	var most int64
	for _, power := range powers[max(len(powers)-MaxDecreeSignatures, 0):] {
		most += power
	}
	return most >= vs.Quorum()
}

// CheckFounders refuses validators who are too many ever to pass a decree.
// It is no part of reading a genesis, since the nodes of such a network that exists must still start, also on new disks.
func (vs Validators) CheckFounders() error {
	return check(func(c *checker) {
		c.require(vs.CanDecree(nil),
			"no decree could ever pass: one holds %d signatures, which are no quorum of %d validators. Found the network with at most %d",
			MaxDecreeSignatures, len(vs), MaxDecreeSignatures*3/2-1)
	})
}

package genesis

import "github.com/halyard-exchange/halyard/protocol/unit"

// Validator is one member of the fixed validator set.
type Validator struct {
	Name   string   `json:"name"`
	Key    unit.Key `json:"key"` // signs votes and proposals: all that a client checks
	Power  int64    `json:"power"`
	Region string   `json:"region,omitempty"`
	// NodeKey, if set, signs all else, so that Key can be kept on another machine.
	NodeKey unit.Key `json:"node_key,omitzero"`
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
func (vs Validators) TwoHonest() int64 {
	var largest int64
	for i := range vs {
		largest = max(largest, vs[i].Power)
	}
	return min(vs.OneHonest()+largest, vs.Quorum())
}

// Find is the validator that has that key, as either of its two.
func (vs Validators) Find(key unit.Key) (unit.Validator, bool) {
	for i := range vs {
		if vs[i].Key == key || vs[i].Node() == key {
			return unit.Validator(i), true
		}
	}
	return 0, false
}

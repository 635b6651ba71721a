package signguard

// PeerPowers weighs sets of validators by their voting power, from the point of view of one of them.
//
// Each method takes a function that says which peers are in the set. The validator itself is always in the set,
// unless the name of the method says otherwise.
type PeerPowers struct {
	powers []int64 // by validator
	self   int
	total  int64
	unit   int64 // the greatest power that divides every validator's
}

// NewPeerPowers takes the voting power of every validator, and the index of this one.
func NewPeerPowers(powers []int64, self int) PeerPowers {
	p := PeerPowers{powers: powers, self: self}
	for _, power := range powers {
		p.total += power
		p.unit = gcd(p.unit, power)
	}
	return p
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// Validators returns how many validators there are.
func (p PeerPowers) Validators() int {
	return len(p.powers)
}

// Sits reports whether a validator has any power.
func (p PeerPowers) Sits(validator int) bool {
	return p.powers[validator] > 0
}

// All reports whether the set has every validator.
func (p PeerPowers) All(in func(peer int) bool) bool {
	return p.withSelf(in) == p.total
}

// Quorum reports whether the set has over two thirds of the power.
func (p PeerPowers) Quorum(in func(peer int) bool) bool {
	return 3*p.withSelf(in) > 2*p.total
}

// QuorumWithoutSelf reports whether the peers in the set have over two thirds of the power by themselves.
func (p PeerPowers) QuorumWithoutSelf(in func(peer int) bool) bool {
	return 3*p.withoutSelf(in) > 2*p.total
}

// Third reports whether the set has at least a third of the power, so that the rest are not a quorum.
func (p PeerPowers) Third(in func(peer int) bool) bool {
	return 3*p.withSelf(in) >= p.total
}

// ThirdWithoutSelf reports whether the peers in the set have at least a third of the power by themselves, which is
// more than liars may have, and leaves the rest no quorum.
func (p PeerPowers) ThirdWithoutSelf(in func(peer int) bool) bool {
	return 3*p.withoutSelf(in) >= p.total
}

// OverAThirdWithoutSelf reports whether the peers in the set have over a third of the power by themselves, so that
// one of them is honest.
func (p PeerPowers) OverAThirdWithoutSelf(in func(peer int) bool) bool {
	return 3*p.withoutSelf(in) > p.total
}

// WitnessEveryQuorum reports whether the peers in the set are so many that every quorum has an honest one of them.
// That takes 39 of 60 equal validators, and 2f+1 of 3f+1.
func (p PeerPowers) WitnessEveryQuorum(in func(peer int) bool) bool {
	shared := p.withoutSelf(in) + p.leastQuorum() - p.total
	return shared > p.mostLiars()
}

// WitnessEveryQuorumWithSelf is WitnessEveryQuorum for a set that also has this validator, which is known to be honest.
func (p PeerPowers) WitnessEveryQuorumWithSelf(in func(peer int) bool) bool {
	shared := p.withSelf(in) + p.leastQuorum() - p.total
	return shared > min(p.mostLiars(), p.withoutSelf(in))
}

// ToleratesSelfAsLiar reports whether two quorums would still share an honest validator if this one lied, beside all
// who may. That holds for 60 equal validators, and not for 3f+1.
func (p PeerPowers) ToleratesSelfAsLiar() bool {
	shared := 2*p.leastQuorum() - p.total
	return shared > p.mostLiars()+p.powers[p.self]
}

// leastQuorum is a lower bound on the power of a quorum.
func (p PeerPowers) leastQuorum() int64 {
	return (2*(p.total/p.unit)/3 + 1) * p.unit
}

// mostLiars is an upper bound on the power of a set that has under a third.
func (p PeerPowers) mostLiars() int64 {
	return (p.total/p.unit - 1) / 3 * p.unit
}

func (p PeerPowers) withSelf(in func(peer int) bool) int64 {
	return p.powers[p.self] + p.withoutSelf(in)
}

func (p PeerPowers) withoutSelf(in func(peer int) bool) (sum int64) {
	for peer, power := range p.powers {
		if peer != p.self && power > 0 && in(peer) {
			sum += power
		}
	}
	return sum
}

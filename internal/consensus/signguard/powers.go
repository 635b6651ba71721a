package signguard

// PeerPowers weighs sets of validators by their voting power, from the point of view of one of them.
//
// Each method takes a function that says which peers are in the set. The validator itself is always in the set,
// unless the name of the method says otherwise.
type PeerPowers struct {
	powers []int64 // by validator
	self   int
	total  int64
}

// NewPeerPowers takes the voting power of every validator, and the index of this one.
func NewPeerPowers(powers []int64, self int) PeerPowers {
	p := PeerPowers{powers: powers, self: self}
	for _, power := range powers {
		p.total += power
	}
	return p
}

// Validators returns how many validators there are.
func (p PeerPowers) Validators() int {
	return len(p.powers)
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
// more than liars may have.
func (p PeerPowers) ThirdWithoutSelf(in func(peer int) bool) bool {
	return 3*p.withoutSelf(in) >= p.total
}

// OverAThirdWithoutSelf reports whether the peers in the set have over a third of the power by themselves, so that
// one of them is honest.
func (p PeerPowers) OverAThirdWithoutSelf(in func(peer int) bool) bool {
	return 3*p.withoutSelf(in) > p.total
}

func (p PeerPowers) withSelf(in func(peer int) bool) int64 {
	return p.powers[p.self] + p.withoutSelf(in)
}

func (p PeerPowers) withoutSelf(in func(peer int) bool) (sum int64) {
	for peer, power := range p.powers {
		if peer != p.self && in(peer) {
			sum += power
		}
	}
	return sum
}

package engine

// Progress is why a validator does or does not vote, for its operator.
type Progress struct {
	Current bool   // the opposite of Syncing
	Proven  uint64 // the highest block known to be decided
	// SitsOutTo is the last height at which it may have signed before it started,
	// while it is sitting those out. It is otherwise 0.
	SitsOutTo uint64
	// AwaitsRollCall says that too few peers have answered for it to know that height.
	AwaitsRollCall bool
	HasKey         bool // false while its remote signer is away
}

// Progress never waits for consensus.
func (e *Engine) Progress() Progress {
	current, signs := e.roll.status()
	e.roll.mu.Lock()
	defer e.roll.mu.Unlock()
	p := Progress{Current: current, Proven: uint64(e.roll.bearings.proven), HasKey: e.signer.ready()}
	if f := e.roll.fence; !signs && f.doubts(f.open) {
		if p.AwaitsRollCall = !f.settled; f.settled {
			p.SitsOutTo = uint64(f.doubt)
		}
	}
	return p
}

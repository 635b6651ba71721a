package engine

// Progress is why a validator does or does not vote, for its operator.
type Progress struct {
	Current bool   // the opposite of Syncing
	Proven  uint64 // the highest block known to be decided
	// SitsOutTo is the last height at which it may have signed before it started,
	// while it is sitting those out. It is otherwise 0.
	SitsOutTo uint64
	// AwaitsStatusPoll says that too few peers have answered for it to know that height.
	AwaitsStatusPoll bool
	HasKey           bool // false while its remote signer is away
}

// Progress never waits for consensus.
func (e *Engine) Progress() Progress {
	progress := e.poll.progress()
	progress.HasKey = e.signer.ready()
	return progress
}

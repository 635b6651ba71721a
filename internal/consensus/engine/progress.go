package engine

import (
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// Progress is why a validator does or does not vote, for its operator.
type Progress struct {
	Current bool   // the opposite of Syncing
	Proven  uint64 // the highest block known to be decided
	// SitsOutTo is the last height at which it may have signed before it started,
	// while it is sitting those out. It is otherwise 0.
	SitsOutTo uint64
	// AwaitsStatusPoll says that too few peers have answered for it to know that height.
	AwaitsStatusPoll bool
	// Unheard lists the peers for which it waits because it may have forgotten what it signed. A go-ahead ends the wait.
	Unheard []int
	// AllInDoubt says that it has heard every peer, and so many may have gone back that with liars they were a quorum. A go-ahead ends the wait.
	AllInDoubt bool
	// AwaitsGoAheads says the same of a validator that has forgotten nothing, or has a go-ahead. Only its peers can end the wait.
	AwaitsGoAheads bool
	// IsInDoubt is that of Engine.
	IsInDoubt bool
	// IsListening says that it is in doubt, and that running peers and observers have not yet had time to show later blocks.
	IsListening bool
	// GoneAhead lists the validators that have a go-ahead for its newest block. Backing is their power and that of the intact, during a doubt or a restart.
	GoneAhead []int
	Backing   int64
	// Newest is its newest block, and Timelines are those that its chain has begun.
	Newest    timeline.Place
	Timelines timeline.List
	// Shown is the height of a later block that an observer holds, if it waits because of that. It is otherwise 0.
	Shown uint64
	// ShowsLaterTimeline says that an observer holds a block, which may be lower, of a timeline that gave its newest up.
	ShowsLaterTimeline bool
	// SignedAt is the height of its last signature, if it lacks blocks below that. It is otherwise 0.
	SignedAt uint64
	// AwaitsPast says that it does not vote yet because of Config.LacksPast.
	AwaitsPast bool

	HasKey        bool // false while its remote signer is away
	SignerRefuses bool // its remote signer has refused the last vote that it was asked for
}

// Progress never waits for consensus.
func (e *Engine) Progress() Progress {
	progress := e.poll.progress()
	present := e.timeline.Load()
	progress.Newest, progress.Timelines = present.place, present.List
	progress.HasKey = e.signer.connected()
	progress.SignerRefuses = e.signer.refused.Load()
	return progress
}

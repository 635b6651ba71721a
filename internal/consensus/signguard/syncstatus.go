package signguard

import "time"

const (
	// currentFor is how long evidence of being current holds. Answers do not rest on it: each question about the
	// present has the validator's height confirmed afresh (package readindex).
	currentFor = 4 * time.Second
	// freshFor is how recent a block's votes, or a peer's answer, must be to count as evidence.
	freshFor = time.Second
	// A validator becomes current within nearLag blocks of the highest proven block, and stops being so beyond
	// farLag. To be one block behind is ordinary.
	nearLag = 1
	farLag  = 4
)

// A SyncStatus tells whether a validator is current, or is catching up with the chain.
//
// To be behind takes proof, which is a commit. So liars cannot put a validator out of service. To be current takes
// recent evidence, which is a block whose votes were cast just now, or answers to a recent poll. So a validator that
// was paused or is cut off finds that out, although it hears nothing.
type SyncStatus struct {
	powers  PeerPowers
	pace    int64
	proven  int64 // the highest block that is known to be decided
	applied int64 // the highest block that the app has
	current lease
	inTouch lease        // it lasts at least as long
	outrun  lease        // from the last block whose votes were dated far ahead of this clock
	peers   []PeerStatus // by validator
	own     Disk

	peersFallShort bool // see Guard.EveryPeerSuffices
}

// A lease is the time until which evidence holds.
type lease struct{ until time.Time }

// holds looks at the wall clock too, since the monotonic one stops while a machine sleeps.
func (l lease) holds(now time.Time) bool {
	return now.Before(l.until) && now.Round(0).Before(l.until)
}

// extend makes the lease last until the evidence is currentFor old. Evidence dated in the future counts from now.
func (l *lease) extend(evidence, now time.Time) {
	age := max(now.Sub(evidence), 0)
	until := now.Add(currentFor - age)
	if until.After(l.until) || !l.holds(now) {
		l.until = until
	}
}

// A PeerStatus is what a peer said about its blocks in its last answer.
type PeerStatus struct {
	Asked        time.Time // when we put the question
	Base, Height int64     // the first and the last block that it can serve
	Disk         Disk
}

// NewSyncStatus returns the status of a validator that has just started, with its app at that height.
func NewSyncStatus(powers PeerPowers, applied int64) *SyncStatus {
	peers := make([]PeerStatus, powers.Validators())
	return &SyncStatus{powers: powers, pace: 1, proven: applied, applied: applied, peers: peers}
}

// AtPace suits a new status to a network that makes so many blocks where the usual one makes one, and returns it.
func (s *SyncStatus) AtPace(pace int) *SyncStatus {
	s.pace = int64(max(pace, 1))
	return s
}

// Hear takes in a peer's answer. Call Review afterwards.
func (s *SyncStatus) Hear(peer int, status PeerStatus) {
	status.Disk = status.Disk.worth()
	s.peers[peer] = status
}

// SetDisk notes what this validator's own word is worth.
func (s *SyncStatus) SetDisk(own Disk) {
	s.own = own
}

// SetEveryPeerSuffices passes on what the Guard says of that.
func (s *SyncStatus) SetEveryPeerSuffices(does bool) {
	s.peersFallShort = !does
}

// Prove notes that a block is decided. The caller must have verified its commit.
func (s *SyncStatus) Prove(height int64) {
	s.proven = max(s.proven, height)
}

// Apply notes that the app has a block. voted is the median time of the votes that decided it.
func (s *SyncStatus) Apply(height int64, voted, now time.Time) {
	wasCurrent := s.Current(now)
	wasInTouch := s.InTouch(now)
	s.applied = height
	s.Prove(height)
	justArrived := now.Sub(voted).Abs() < freshFor && s.near()
	// Votes from the future show that the clock has stood still, and so that the block may be of any age.
	clockIsRight := voted.Sub(now) < currentFor
	renew := func(l *lease, held bool) {
		if justArrived || held && clockIsRight {
			l.extend(voted, now)
		} else {
			*l = lease{}
		}
	}
	renew(&s.current, wasCurrent)
	renew(&s.inTouch, wasInTouch)
	if !clockIsRight {
		s.outrun.extend(now, now)
	}
}

// Review draws on the peers' answers. To become current takes a quorum that is no further on than this validator, and
// every block that is proven. To stay current takes a third of the power in peers, so that one of them is honest.
// To stay in touch takes a third with the validator itself, since no quorum of honest validators can go on without them.
//
// Only a validator with an intact disk counts, since any other may have been further on. Failing those, it takes all.
func (s *SyncStatus) Review(now time.Time) {
	if !s.near() {
		return
	}
	since := now.Add(-freshFor)
	noFurtherOn := func(peer int) bool {
		return s.peers[peer].Asked.After(since) && s.peers[peer].Height <= s.applied+nearLag
	}
	witness := func(peer int) bool { return noFurtherOn(peer) && s.peers[peer].Disk == Intact }
	heard := func(peer int) bool { return noFurtherOn(peer) && s.peers[peer].Disk != Outdated }

	quorumWitnesses := s.powers.QuorumWithoutSelf(witness) || s.own == Intact && s.powers.Quorum(witness)
	becomesCurrent := s.proven <= s.applied && (quorumWitnesses || s.powers.All(heard) && !s.peersFallShort)
	staysCurrent := s.own == Intact && s.Current(now) && s.powers.ThirdWithoutSelf(witness)
	staysInTouch := s.own == Intact && s.InTouch(now) && s.powers.Third(witness)
	if becomesCurrent || staysCurrent {
		s.current.extend(since, now)
	}
	if becomesCurrent || staysCurrent || staysInTouch {
		s.inTouch.extend(since, now)
	}
}

func (s *SyncStatus) near() bool {
	return s.proven <= s.applied+nearLag && s.own != Outdated
}

// Current reports whether the validator has recent evidence that it has the newest blocks.
func (s *SyncStatus) Current(now time.Time) bool {
	return s.current.holds(now) && s.proven <= s.applied+farLag*s.pace && s.own != Outdated
}

// InTouch reports whether the validator is current, or else the chain seems to have halted since it was.
// Liars can bring that about, so it decides only what is safe on any ledger, such as whether to take cancels.
func (s *SyncStatus) InTouch(now time.Time) bool {
	return s.inTouch.holds(now) && s.proven <= s.applied+farLag*s.pace && s.own != Outdated
}

// KeepsUp is InTouch, or else reports that only the dates of the last votes tell against that. The others' clocks may be
// the wrong ones, and then this validator is needed to propose. A wrong answer costs only its turn.
func (s *SyncStatus) KeepsUp(now time.Time) bool {
	return s.InTouch(now) || s.outrun.holds(now) && s.near()
}

// NeedsEvidence reports whether it is time to poll the peers, because the validator is not current or soon will not be.
func (s *SyncStatus) NeedsEvidence(now time.Time) bool {
	return !s.Current(now.Add(currentFor / 2))
}

// Proven returns the highest block that is known to be decided.
func (s *SyncStatus) Proven() int64 {
	return s.proven
}

// Gone reports whether every peer has just said that it cannot serve a block. One that has retired may be silent.
func (s *SyncStatus) Gone(height int64, hasRetired func(peer int) bool, now time.Time) bool {
	owesNoAnswer := func(peer int) bool { return hasRetired(peer) || now.Sub(s.peers[peer].Asked) < freshFor }
	return s.powers.All(owesNoAnswer) && len(s.Holders(height)) == 0
}

// Holders lists the peers that say they can serve a block.
func (s *SyncStatus) Holders(height int64) (peers []int) {
	for peer, status := range s.peers {
		if status.Base <= height && height <= status.Height {
			peers = append(peers, peer)
		}
	}
	return peers
}

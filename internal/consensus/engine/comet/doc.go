// Package comet holds everything in which Halyard relies on how CometBFT v0.40 behaves, as opposed to what it
// documents. CometBFT is not forked, so most of these reliances would still compile after an upgrade had broken them.
//
// Each therefore has a test in this package, which runs CometBFT with no other part of Halyard, and fails if the
// behaviour changes. Before an upgrade, run these tests and read this package again. A new reliance belongs here too.
//
//	File         What is relied on                                        If it changed
//	timeouts.go  Private fields, read by reflection                       A panic at the start
//	             Each round begins by setting a propose timeout           Rounds never end
//	             A timeout is obeyed without the quorum that precedes it  A lost vote stalls its height
//	             The ticker's channel is asked for at each loop           A crash loses signed votes
//	consensus.go Callbacks run on the goroutine that owns the round       Data races
//	             A round's first hook may set the valid block, and unlock A height may never be decided
//	             The text of the log line that reports a panic            A dead engine goes unnoticed
//	             That of the lines that report a failed write             A full disk leaves a validator mute
//	             Early rounds are rationed by the name of the peer        Early votes are dropped
//	             A stopped event bus takes events without blocking        Consensus blocks
//	             IngestVerifiedBlock works on a running validator         No catching up
//	whole.go     Two private methods, which are called by name            The build fails, or a crash
//	             A message is logged, unlocked, just before it is handled Blocks are not taken
//	             The last part only sets the block and takes the step     A step is left out
//	             A valid block with no round is proposed as a new one     No block is accepted
//	parts.go     How a block is encoded, hashed and split                 No block is accepted
//	proposer.go  The proposer is read from one field, which may be set    No block is accepted
//	             The next height begins with the state that was saved     Early proposals are dropped
//	             The app's hash may be of any length                      No block is accepted
//	gossip.go    The reactor broadcasts through its switch                Repair stops, or floods
//	             Its gossip ends when a peer says that it has stopped     Repair floods
//	             It announces a wrong step when it ingests block 1        The mending is no longer needed
//	state.go     Proposer priorities may be set by hand                   Validators disagree on the proposer
//	             The state after a block follows from a few fields        A validator that jumps stops
//	             A validator set has caches that reading fills            Data races
//	disk.go      The log is replayed from an end-of-height mark           A lock is lost in a restart
//	             The block store keeps its range in one record            A validator that jumps cannot start
//	             That range may be empty, and begin after a commit        A restored archive cannot be used
//	             The keys under which the stores keep a block             Pruning leaves blocks behind
//	             It stores parts apart, and trusts their header           Blocks cannot be read
//	             A lock that is set before the start is kept              A height may never be decided
//	             So is a claim of a quorum, for any round                 A height may never be decided
//	             A failed replay leaves the private log open              A panic, or a log left open
//	             A log that is set before the start is used               A lock's block is lost in a power cut
//
// The package has no policy. When to give up a round or help a peer is decided in package engine, and what CometBFT
// fails to check in a block or a vote is checked in package intake.
package comet

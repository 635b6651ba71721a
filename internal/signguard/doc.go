// Package signguard keeps a validator from contradicting what it signed before it last started.
//
// A validator records each signature on its disk, and never signs two things for one step. But a disk can be
// wiped, or restored from a backup, and an old disk looks just like a current one. So every start is treated as if
// the record had been lost, and the validator learns from its peers what it may sign. It does that with a status
// poll: it asks every peer for its newest commit, and for the votes that it has seen the asker sign.
//
// Below, a quorum is over two thirds of the voting power, and a third is enough to include one honest validator
// or to deny the rest a quorum. Both count the validator itself. The open height is the one that the validator is
// trying to decide.
//
// # Rule 1: find the heights in doubt
//
// A height is in doubt if the validator may have signed there before it started. At first, all are.
//
// Once a quorum has answered, let M be the highest block that any answer proves to be decided. The validator
// cannot have signed above M+2. To sign at height H, it must have seen a quorum precommit at H-1. Any two quorums
// share an honest validator, so one of those signers has answered, and that one holds block H-2.
//
// # Rule 2: sit those heights out, if the chain can pass them
//
// Signing nothing is safe whatever the validator has forgotten, and whatever liars say. It is the usual case, and
// it lasts for about two blocks.
//
// # Rule 3: if the chain needs the vote, go on from what the peers saw
//
// A new network, or one with f validators down, cannot decide a height without this validator. The guard then
// clears one height at a time. Peers that are at the same height hand back what they saw the validator sign there,
// and the guard checks the signature on each. From then on it signs only later steps, and it keeps the lock that
// the validator's precommits show.
//
// A height is cleared in either of two cases:
//
//   - Too few peers say that they sign at it, and a quorum has handed back. The guard waits StragglerWait for
//     the remaining peers, since any one of them may hold a vote that the others lack.
//   - The height has been open for StallWait, and a third has handed back. This covers liars who claim to vote and
//     do not, and a validator whose broken links hide a quorum from it.
//
// Rule 3 fails only if the disk did lose a message and no honest peer that answers has it. The validator is then
// one of the f faulty for that height. No rule can do better and still let a new network begin.
//
// # Rule 4: never work against a decision that is proven
//
// One valid commit outweighs any number of peers who are stuck at an old height, as they may all have lost their
// disks. So the validator signs nothing below the highest block that it knows to be decided, however long it
// waits, and even at a height that was cleared before the proof came.
//
// At the height of that block itself it must still take part. Liars can complete a commit with precommits that they
// show to nobody else, and then no honest validator has the block to serve until the height is decided again. If
// that height is in doubt, the validator votes only for the decided block or for nil.
//
// # An example
//
// Validator A of four restarts on last night's backup, at height 100. B and C answer with a commit of height 500,
// so heights up to 502 are in doubt. A signs nothing while it fetches the blocks up to 500 (rule 4). If D is up,
// the other three decide 501 and 502, and A signs again from 503 (rule 2). If D is down, they cannot. B and C then
// hand back A's precommit for block X in round 0 of height 501. A signs nothing more in round 0, and prevotes X in
// round 1 (rule 3).
//
// # Using the package
//
// [Guard] holds these rules. [SyncStatus] draws on the same poll to tell whether the validator is current enough to
// answer clients. Neither does I/O or reads a clock, and neither is safe for concurrent use. Package engine runs
// the poll, and verifies each commit before it reports one. docs/recovery.md has the limits, for operators.
package signguard

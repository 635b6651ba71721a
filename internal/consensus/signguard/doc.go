// Package signguard keeps a validator from contradicting what it signed before it last started.
//
// A validator records each signature on its disk (package signrecord), and never signs two things for one step. But
// a disk can be wiped, or restored from a backup. The record shows when that has happened, and rule 5 then applies.
// It applies after a reboot too, which cannot be told from a restored snapshot of the volume. A snapshot that includes
// the machine's memory leaves no trace at all, so rules 1 to 4 apply at every start, as a second defence.
//
// The validator learns from its peers what it may sign. It does that with a status poll: it asks every peer for its
// newest commit, and for the votes that it has seen the asker sign. Those include the asker's precommit in that
// commit, which outlasts the peer's own restarts.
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
// With a true record, rule 3 risks nothing. It is not enough for a validator whose record may be old.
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
// The validator's own signature at a later height is proof too, and counts in the same way.
//
// # Rule 5: a validator that may have forgotten is no witness to the past
//
// A record may be missing, damaged, a copy or from before a reboot, or a peer may hand back a vote that it lacks.
// The validator's disk is then [Doubted], and it says so in its answers. The doubt is written into the record, and
// outlasts a restart.
//
//   - For rule 1, it needs the answers of a quorum of others whose disks are [Intact], or else of every peer.
//   - For rule 3, every peer must hand back, since any one may hold a vote that the others lack.
//   - Its precommit may have decided a block, though no peer has kept that vote. So it takes the latest lock of any
//     peer for its own, and waits until it has been shown the prevotes behind that lock. That lock is
//     written into the record too.
//
// If the peers cannot be had, it waits for them or for an operator's go-ahead. The doubt ends when the chain has
// passed the heights that rule 1 found.
//
// It ends a height sooner if every peer has answered from the open height with no lock, and rule 8 has its witnesses.
// No quorum had precommitted there, so the validator never reached the next. Only rules 1 to 4 then apply at that one.
//
// # Rule 6: after a mere reboot, use the slack in the quorums
//
// Two quorums of 60 share 22 validators, and only 19 may lie. Where there is such slack, a validator whose record is
// in doubt only for a reboot need not hear every peer. Once the height has been open for StallWait, it is enough to
// hear so many intact peers that every quorum has an honest one of them. That one shows any block that was decided,
// or its lock on it. If the reboot did hide a rollback, the validator may contradict a vote that none of them saw. It
// is then one more liar for that height, which the slack allows for.
//
// A network of 3f+1 has no slack, and no such rule would be safe there. journal/bugs/fixed/recovery/bug-270-rolled-back-volumes.md shows why.
//
// # Rule 7: one set of validators cannot speak for the next
//
// Quorums of two sets need not share an honest validator. So the answers settle nothing if the heights that they put in
// doubt reach past a change of seats. Each set has a guard of its own, and the next one asks again. If the doubt did end
// before the change, the validator has been running ever since, and the next guard begins with none.
//
// # Rule 8: validators in doubt cannot vouch for each other
//
// Validators that have gone back may, with liars, have decided blocks that no other saw, and even have handed over to
// validators that they no longer know. Every peer then agrees, and the chain is elsewhere. So where rule 5 takes the
// answers of every peer, it also takes witnesses: so many intact peers that every quorum has an honest one of them.
// That is 39 of 60, and 2f+1 of 3f+1.
//
// Failing that, the validator waits until it learns of later seats, or for a restart by rule 10. Nobody
// counts as current meanwhile, not even one that is intact. journal/decisions/consensus/who-sits.md shows why nothing less will do.
//
// # Rule 9: a stranger's commit stops only a validator in doubt
//
// An observer may hold blocks that every validator has lost. A validator in doubt that is shown the commit of one signs
// nothing below it. That is not rule 4, since the block may have been given up: a go-ahead overrides it. An intact
// validator takes no notice, unless the commit has a signature of its own that its record lacks.
//
// A lower block counts too, if it is of a later timeline.
//
// # Rule 10: operators restart the chain by a certificate, which begins a timeline
//
// A go-ahead is an operator's word that its validator's newest block is the one to go on from. It makes nobody intact.
// The record names that block by its hash, and a start on data that lacks it drops the word.
// While it stands, the validator signs it for its peers. A certificate is a quorum, each of which has signed a go-ahead for
// that block or is intact at it. With a certificate, and only with its own go-ahead, a validator in doubt signs by rule 3.
//
// Blocks that it has forgotten may then be given up, and clients must see that. So it prevotes only for an opening block
// (package timeline), or for a block that has had a quorum's prevotes. Its doubt ends when an opening block commits. If it has the witnesses
// of rule 8 at the go-ahead's own block, or the protocol has no timelines, the doubt ends with the certificate.
// lab/restartmodel shows that each clause is needed.
//
// # An example
//
// Validator A of four is put back, memory and all, to height 100. B and C answer with a commit of height 500,
// so heights up to 502 are in doubt. A signs nothing while it fetches the blocks up to 500 (rule 4). If D is up,
// the other three decide 501 and 502, and A signs again from 503 (rule 2). If D is down, they cannot. B and C then
// hand back A's precommit for block X in round 0 of height 501, which shows that A's record is old. So A waits for D
// (rule 5). If D has nothing to add, A signs nothing more in round 0, and prevotes X in round 1 (rule 3).
//
// # Using the package
//
// [Guard] holds these rules. [SyncStatus] draws on the same poll to tell whether the validator is current enough to
// answer clients. Neither does I/O or reads a clock, and neither is safe for concurrent use. Package engine runs
// the poll, and verifies each commit before it reports one. docs/internals/recovery.md has the limits.
package signguard

// Package readindex finds the height that an answer about the present must take in. Raft calls that the read index.
//
// A node cannot know by itself that it has the newest block: it may have been paused or cut off a moment ago.
// So after a question has arrived, it asks every validator for the highest block that it has precommitted. The read
// index is the lowest height that a quorum has not precommitted beyond. No higher block can have been committed
// before the question. A quorum would have precommitted it, and two quorums share an honest validator.
//
// A liar that gives too low a height is one of the f that this allows for. One that gives too high a height, or none,
// only leaves itself out. No clock is trusted. While a quorum cannot be reached, there is no read index.
//
// Quorums of two sets of validators need not share an honest one. So the answers are weighed by the set that decides the
// block after this node's newest. If that changes while a question waits, the same answers are weighed again.
//
// # Orders
//
// Orders do not wait for that round trip. A validator takes them while it is current (signguard.SyncStatus):
//
//   - To become current takes a quorum of fresh votes or answers, and every block that is proven. To stay so takes a third,
//     apart from the validator itself. Only intact validators count, unless every peer has answered.
//   - It is not current once it holds a valid commit more than four blocks ahead. A height that is only claimed counts for nothing.
//
// A refusal that a later block could undo does wait: unknown_account, key_not_allowed, insufficient_margin, bad_amount,
// expiry_too_far, and below_minimum for a TWAP. The node confirms its height and judges the envelope again. If it cannot
// confirm, or would now take the envelope, it says catching_up. A stream of such refusals would keep every validator answering
// polls, so those that only refusals wait for are six times as far apart: 0.35 s among 60.
//
// A validator that is not current still takes cancels. It calls them received if the chain merely seems halted. If it is
// behind or cut off it answers unknown_outcome, and ends its submit streams after 2 s of that, but not in its first 5 s.
// It also answers so until a block has read its lane since it started, for which the first answers wait up to 1.25 s.
// A validator that restarts again and again in a halt leaves batches from each run, and its new cancels wait behind them all.
package readindex

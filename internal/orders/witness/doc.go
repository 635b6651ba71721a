// Package witness has a cut matched on every validator, before its block is voted on.
//
// The proposer names a cut, and proposes its own match of it. A block needs one honest witness, so that below its cut
// priority held and every cancel was honoured. Voters can check neither from the block alone. So each validator whose
// book is current matches the cut too, and prevotes once its own match agrees, or f+1 others have prevoted; see
// package engine. A block also needs its batches on two honest disks; see saved.go. And its cut must reach the
// voters' floors, so that no taker passes a cancel that was called received; see floors.go.
//
// The cut for a block is taken while the block before is still being voted on, on the guess that it will commit. A
// header names its parent, so if the guess is wrong the block is worthless, and another cut is taken. The cut is timed
// so that the block is ready just as its parent commits (timing.go).
//
// The judgements made here (clocks, floors, whose turn it is) are local, and may differ between honest
// validators. That can cost a round. It cannot stop blocks, since an empty one needs no witness.
//
// # Which cut
//
// A round has one cut (witness/cuts.go). Its base is what voters may insist on: the proposer's own floors, and whatever 21
// validators claim, once those are half a second old. Beyond that it reads all that the proposer has, oldest first, within the
// budget. It always has room for what came before the base's newest batch, so a quiet lane's taker does not pass a busy lane's
// older cancel.
//
// A turn counts as failed here only if its proposer was up, was neither mute nor shunned, and did not decline.
//
// When / The proposer:
//
//   - It is not ready, or has waited so long for its book that its own match would miss the timeout, and under a third of
//     the power has wasted turns: Declines, and the next round begins at once.
//   - It is still matching the cut of a proposer that has just crashed or declined, and need not be careful: Names that cut
//     again, so that no book matches twice.
//   - Round 0 has failed, with no wasted turn before it, and its cut took this book 125 ms or more: From protocol 5, names that
//     cut again if it is under 2.2 s old, met the floors when it came, and reads nothing that a new one would not (adopt.go).
//   - After two, four or more failed turns, an even number: Takes only the base, and what has spread of the runs that no block
//     has entered. With no base it is careful.
//   - After two or more empty blocks: Halves the room beyond the base for each but the first, down to a sixteenth.
//   - Fewer than f+2 recent voters keep up with gossip, not counting caught liars, or those who missed the last vote after a
//     failed round: Stops at what a laggard has too, or at its own newest floors, but reads all that came during a halt. After
//     three failed turns it assumes that f of the voters will not help. Rounds of caught liars do not count.
//   - Liars cannot be all that is wrong, and the last block is 3 s old after two failed rounds, or 6 s after one. Rounds of
//     caught liars do not count: Offers an empty block. So does one that has no book or cannot reach its own floors, anyone
//     after 3 s with no cut if under a third claim a book, and anyone after 64 rounds.
//
// # Careful cuts
//
// A liar can spoil a cut, with orders that it gives to that proposer alone. A careful cut reads only what has spread, and
// leaves the last half second or so to the next block. A proposer takes one:
//
//   - after a failed turn, until the next fresh cut, unless more validators have failed or are unready than there can be liars;
//   - if two blocks of its own have failed within four hours: for two minutes after a strike, and while it has two or more.
//
// It takes none while two thirds of its peers' answers take over 400 ms (gossip/probe.go). Hosts or links are then overloaded,
// and adverts say little.
//
// # Overlapping the vote
//
// The matching of block H+1 overlaps the vote on H. The next proposer times its cut by H's proposal or polka, so that its block
// is ready as H commits (witness/timing.go), and witnesses match it on top of their uncommitted match of H. If another block wins H, both are undone.
// However slow the vote on H, the block is proposed if its cut is under 2.5 s old. After a match of 125 ms or more, the next
// proposer does not wait for H's proposal, but may begin as soon as it has matched H itself.
//
// A witness also runs the voter's check on a second core while it matches (ledger/shadow.go), and checks the orders' signatures
// on a third. Afterwards it only has to see that the block's bytes decode to those very steps, which it does while the outcomes
// are written to disk. It does not check again a signature that it found good in gossip. Neither shortcut changes a verdict.
//
// # What a peer can make a witness keep
//
//   - Requests to witness a cut. Bound: The newest from each peer, at most 54 KB. Work is done only in that peer's turn, for 3
//     requests a round. Freed: Replaced. The wait for a book or for batches ends after 5 s.
//   - Matches that have not committed. Bound: Two in the book. Freed: When the height is decided, or another cut is matched.
//   - Matches kept to complete sketches. Bound: Three, and one for each proposer and height. Of the last 16, the header's hash.
//     Freed: Oldest first.
//   - Committed blocks that the book has yet to follow. Bound: 2,048 headers and cuts, and 64 ledgers, which share what did not
//     change. Freed: Oldest first.
package witness

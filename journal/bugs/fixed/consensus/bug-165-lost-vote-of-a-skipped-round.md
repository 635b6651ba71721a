# Bug 165: a quorum stayed halted because a skipped round's vote was lost

**Status: fixed.**

## How it showed

A tester of the core found it in a random run of four real validators, and then planted it. Validator 2 is down. Validators 0 and 3 stop just before its turn.
Validator 1 skips that round, prevotes in the next, and is killed. One bit of its write-ahead log is flipped, or the log is removed, and all three are started.
No block followed in 90 s, nor after another restart, though each said that it was voting. That breaks P41.

## Cause

CometBFT leaves a step only when it holds a quorum's votes of that step. In plain Tendermint, whoever has left a round has seen such votes, and so have others.
But a validator that skips a round waits for nobody, so its log may hold the only copy of its votes there. The record of signatures keeps only its last prevote and precommit,
and it may not sign an earlier step again. So the other two had two prevotes of round 0 for ever, and one vote in round 1 draws nobody on.

After several skipped rounds the precommit is lost too. And a validator that started late never heard of the later vote, since gossip carries only the votes of a peer's own round.

## Fix

- A validator times out a prevote or precommit step once a quorum, itself included, has voted in that step or in a later one of the height (`engine/lostvotes.go`).
  It first waits 1.5 s, for repair to find the votes, and then the usual timeout. It does not wait in a round that it has itself decided to skip.
- Repair sends a stuck peer this validator's own last votes of the peer's height (`engine/repair.go`).

The tester's script now goes on by itself, with the bit flipped or the log removed.

### Why it is safe

The rule only makes a timeout run out, and Tendermint's safety holds whenever timeouts do. A later vote is never counted as a vote of the step: a validator still precommits a block,
or gives up a lock, only on a real polka, and commits only on real precommits. Every vote still passes the sign guard and the record. To send a vote again signs nothing.

### Why liars gain nothing

A later vote counts only if it came over its own validator's connection, so a liar speaks for itself alone. It could instead have voted nil in the step. CometBFT would then have
started the usual timeout at the same moment, and that ends at least 1.5 s sooner. An honest validator sends its votes in order, so its later vote adds to the count only if the earlier one was lost,
or if a quorum has drawn it past the step. The rule never shortens the wait for a proposal, and never makes a validator decide to skip. Where it does not wait, the validator would have left at once anyway,
had its votes not been postponed by a restart.

### Why the halt ends

Take the honest validator that is furthest behind. Each of the others has voted in its step or later, or will at its own timeout, and repair shows it that. With a quorum up, it therefore moves on.

## Cost

No format or message has changed. Each step that lacks a vote costs about 2 s, unless its round is skipped. A stuck peer is sent up to five more votes by each helper, every 400 ms.

## Tests

`TestAQuorumGoesOnWithoutTheLostVotesOfSkippedRounds` halts in all three of its cases without the new timeout, and in the last without the change to repair.
`TestALiarsLaterVoteHurriesNobodyOutOfARound` fails if the wait is taken out.

## Attempts to break the fix

A tester who did not write it found no fork, no double signature and no new halt.

- **On real processes,** the first script went on within 8 s, with the bit flipped and with the log removed. Then came 85 bouts with f validators down throughout and links of 60 ms: 38 with four validators, 36 with seven and 11 with ten.
  In each, the others were all killed while up to f of them ran ahead, and those lost their logs or all of `data/`. About half had a cut link too. The chain always went on, within 9 s of the last start.
  In 71 of the bouts the records were sampled for two votes of one step, and every block was compared between the nodes. There were no clients' orders.
- **Liars** were not run as real processes. Twelve seeds of the adversary passed, though it has no scenario for this rule.
  By reading, liars that claim later votes can keep only some honest validators moving, but more slowly than the rest follow. A lock's polka is still forwarded, as the next round begins.
- **Each part of the fix was undone in turn:** the timeout, the wait, and the change to repair. The tests failed as described above.

Reading found one slip. A peer that announced height 0 to a validator that had not yet voted made `ownLastVotes` follow a nil pointer. CometBFT catches a panic there and closes only that peer's connection.
It is mended, and `TestAValidatorThatHasNotVotedShowsNothingOfHeightZero` fails without that.

Another tester put the old line back, and saw that test panic.

# A second review of the consensus protocol

After the first review's defects were mended, the engine had an intake, a new way to handle its log, and new rules for skipping and for locks. This is
our own review of those changes, not a third party's. The reviewer had written none of them, and read them as someone would who controls 19 of 60
validators. It covered `internal/consensus/engine`, `internal/consensus/skip`, `internal/consensus/signguard` and `internal/orders/voter`, with the parts of CometBFT v0.40.1 that they use.
It took under an hour, so finding nothing in an area is weak evidence.

It found no way to fork the chain or to make a validator with an intact disk sign twice. It found one permanent halt, one way to exhaust memory, and
three stalls that outlast the liars. Each test below failed before its fix.

| | Needs | What happened | Test |
|---|---|---|---|
| 1. A stale lock | Liars, and one honest validator that lags | The height was never decided. The test gave up after 90 s, with the liars gone | `TestAValidatorThatIsDrawnPastAPolkaGivesUpItsOlderLock` |
| 2. A commit of empty signatures | One peer, at any time | One unasked message of 31 MiB allocated 7,283 MiB | `TestACommitOfEmptySignaturesIsRefusedBeforeItIsDecoded`, and the client's `TestAnOversizedHeaderIsRefusedBeforeItIsDecoded` |
| 3. A lock that others believe released | Liars with two turns in a row | Every round failed until the locked validator's own turn | `TestALockThatOthersBelieveReleasedDoesNotWaitForItsTurn`, `TestALiarsVoteInAQuorumForNilCountsWhateverItSentBefore` |
| 4. A locked block that is forgotten | Liars with four turns in a row | No round succeeded until that turn | `TestLaterBlocksDoNotMakeValidatorsForgetTheLockedOne` |
| 5. A polka that is forwarded only once | Liars, and one lost message or a restart | The same as 3 | `TestAForwardedPolkaThatIsLostIsSentAgain` |

A *polka* is a quorum's prevotes for one block. With 60 validators, the locked validator's turn can be 59 rounds away, and each failed round is longer
than the last. So 3 to 5 broke the promise `recovers`, and 1 broke `live`.

With the fixes in, `make adversary SEEDS=24 JOBS=6` passed. The adversary had found none of these five by itself.

## 1. A stale lock

Tendermint releases a lock when a later round has a polka for something else. CometBFT tests that only as it adds a prevote of a round that it has
already reached. If the polka's last vote is the one that draws a laggard into the round, the test is not made. The laggard's own prevote usually makes
up for it, but liars can draw it on again before it prevotes. It then prevotes the old block for ever, and the others prevote the new one.

**The fix** applies the same rule again as each round begins (`lockIsOutdated`). It is the only change here that bears on safety, so
`TestOnlyALaterPolkaForSomethingElseOutdatesALock` has the cases in which it must not fire. The defect is CometBFT's, and is in
[the report for its maintainers](../../decisions/consensus/cometbft-report.md).

**Two wrong tries.** The first test passed without the fix: the laggard saw that the others had left, skipped the round, and so prevoted in it. The second
passed too, because the liars' own engines had voted honestly and handed out a commit. The test now waits out the time for skipping, and stops the liars.

## 2. A commit of empty signatures

A fetched block's commit was limited to `MaxCommitBytes(10000)`. That looks like a megabyte, but this release allows for post-quantum signatures, so it
is over 32 MiB. An empty signature is two bytes on the wire and eighty in memory, and the message was decoded before anyone asked whether it was wanted.
The intake already guarded blocks against this. The fetcher, the status poll, pages of past blocks and the Go client did not.

**The fix** counts the signatures before decoding them. A signed header is instead limited to the size that this validator set can need.

## 3 to 5. Three ways round the forwarding of locks

Votes are not gossiped, so `locks.go` has a locked validator forward its polka, and the next proposer offer that block again.

- Proposers took a later quorum for nil to have released the lock. Liars can show that quorum to all but the locked validator. They could even make it
  uncountable there, since a backed vote for nil shared its ticket with any other second vote. Nil now has its own ticket. A proposer that has the block
  offers it regardless, and one that lacks it forwards the quorum for nil.
- A validator kept the last three valid blocks, and looked for the polka's only in its own turn. Three liars' blocks pushed it out. Every validator now
  adopts it as soon as it knows the polka.
- The polka was sent once, on a queue that drops. A locked validator now sends it to each round's next proposer too.

**Rejected:** to decline every turn for lack of the block, even after a quorum for nil. Liars could then reveal an old polka whose block nobody still had,
and 40 turns would be declined. **Also rejected:** to send the polka to everyone in every round, which with 40 locked validators is 97,000 messages a round.

## A data race

The new tests now and then failed under the race detector. CometBFT writes a proposal's signature back into it, and repair could be reading the same
proposal. The bytes written are the same, so nothing came of it. CometBFT is now given a copy.

## Left open

These are from reading, and none was run. They are now in [the guarantees](../../../docs/internals/attacks.md#lies-that-cost-time) and [recovery.md](../../../docs/internals/recovery.md).
[The third review](third-protocol-review.md) has since dealt with the second and the third.

- **A certified cut can be held** for as long as liars have turns, because voters have no clock.
- **Relays amplify unverified parts sevenfold.** To relay only for the next five awaited rounds would cut that to a seventh. By arithmetic, that still leaves
  400 MB a height for each relay, so it was not done. A cure needs relays to verify parts, and a queue of their own.
- **About 6,000 useless votes a height** get tickets: two for each liar and step, in 42 near rounds and 38 far ones.
- **"A third" counts the validator itself.** With 19 liars that is 20 of 60, and none of its peers is honest. So a validator that reaches only liars stays
  current, and after five seconds clears a height on their word.
- **A log of over 1 GiB within one height** loses the mark at which the height begins, and is then discarded as if it held nothing. The guard still has
  the last vote and the peers' answers. It takes 32 of the largest blocks at one height, which is more turns than liars have in a rotation.

## Examined and found sound

| Area | What was checked |
|---|---|
| One encoding for each header | The header's hashes, the last commit's height, round and ID, the addresses in its signatures (CometBFT checks them), evidence, an empty last part, and the first block. Every vote, proposal and part goes through the intake, on whichever channel it comes |
| Proofs of decisions | A commit for nil is refused. A block's bytes are decoded only under a valid commit. `overtaken` counts only a peer's own votes |
| Honest peers are not dropped | What a relay, a helper or a locked validator forwards passes every check for which a receiver disconnects |
| Honest proposers are not blamed | A repeated block has its polka's prevotes behind it. A proof of a double vote that an honest validator holds always passes the rules. None can be made of an honest validator's votes |
| Tickets | A liar cannot spend an honest validator's, or use up its far rounds |
| Skipping, and `NoQuorum` | It only fires timeouts. With at most f faults, the liars' word alone leaves a quorum, so it takes an honest validator's leaving too. Votes of a skipped round are always cast. One that is drawn past a round is found through repair |
| The sign guard | The bound of M+2, postponed votes against a lock that is handed back, and rule 4. Liars can hand back only what the validator did sign, which makes it more careful |
| The log | Parts are logged in order on every path, and votes are saved before the log is moved |
| Block time | It is a median with an honest majority, and no verdict on a cut depends on it |
| The level check | The voter no longer has anything that switches it off. `Idle` only sizes cuts |

CometBFT's gossip goroutines have no recovery from a panic. They were read for one that a peer's announcements could cause, and none was found.
Sketches, the remote signer and jumps were read only briefly.

# Checking blocks before CometBFT does

Status: current.

## The problem

Our review of consensus found three ways for one or two liars to do lasting harm, each with a failing test.
[The report for CometBFT's maintainers](cometbft-report.md) has the details.

- A block in a second encoding crashed f honest validators, and their logs crashed them again at every start.
- A block whose last commit had another round passed CometBFT's cache of validated blocks, and committed though it was invalid.
- 20,000 double votes, sent in two seconds, made the next start take 78 s.

The first two have one cause: CometBFT treats a header's hash as the name of a block, but that hash does not fix all of the block's bytes.

## Blocks

| Option | Verdict |
|---|---|
| Fork CometBFT, by about ten lines | It works, and the report suggests it. But we would own a fork of the code that prevents forks |
| Check in `ProcessProposal` | Too late. The bytes are in the log by then, and CometBFT keeps a rejected block, so the crash still follows |
| Refuse only odd encodings | Not enough: a changed round is a second canonical encoding of the same header |
| **Put blocks together ourselves, and let one set of parts pass for each header** | Chosen. CometBFT's comparisons by hash then become correct, including any that we have not found |

Working out "one set of parts" turned up two more ways to get a second. The first block's empty commit has a round and a block ID that
nothing checks. And a block that fills its last part exactly can be given one more, empty, part. `TestNoChangedByteGivesATwin` and a fuzz
test look for others. They found none, in 310,000 inputs.

**CometBFT pulls the parts.** Pushing a proposal and its parts together would miss the other times that CometBFT wants a block: for a
quorum's prevotes or precommits, and after a replay that ended in mid-block. Its `NewValidBlock` announcement looked like the signal, but
one path empties the set of parts without announcing it. So after each message the engine looks at which set CometBFT is collecting, and the
intake fills each new one once. That is one mechanism for all of those cases.

**What it would have broken.** Helpers could no longer gossip a block that they hold only in part, as CometBFT has not seen it. With a
failed relay in every group, nobody but the proposer would have had anything to give. So helpers now send the intake's pieces too
(`TestValidatorsPutTogetherABlockThatNoneOfThemHolds`).

**Not waiting.** A refused block, or a second proposal, makes the round `spoiled`, and it is skipped at the next poll, within 50 ms. A
validator that learns of a quorum for a block that was never proposed to it asks for help at the next tick, and not after 400 ms.

### What it costs

`go test ./internal/consensus/engine/intake -bench Intake` is all of the intake's work for one block among 60 validators. It took 1.2 to 1.7 ms for an
empty block, and 4.8 to 5.4 ms for one of 1 MiB. That is under 1% of the 720 ms that a fill takes at the peak.

Below, 16 engines in one process decided blocks of 1 MiB with no pause, before and after the change. Figures are medians of five
alternating runs of 30 blocks. The machine was overloaded, so the intervals are rough: they ranged from 75 to 212 ms.

| For each block | Whole blocks, before | After | With sketches, before | After |
|---|---|---|---|---|
| Processor time of one validator | 20.2 ms | 22.6 ms | 22.4 ms | 21.9 ms |
| Interval | 78 ms | 89 ms | 85 ms | 92 ms |
| Written to the log | 1,233 KiB | 1,037 KiB | 2,218 KiB | 1,037 KiB |

A block that came both as a sketch and through relays used to be logged twice, and that saving pays for the checks.

CometBFT still hashes the parts and verifies the last commit again. We could spare it the commit by priming its cache, or skip the
signatures that we have already seen as votes. Neither seemed worth the code for 1.5 ms. A fetched block's last commit is verified only once.

## The proposer's name

CometBFT checks only that a header names some validator. A new block must now name the round's proposer. A block that is proposed again
keeps its maker's name, so it needs another rule.

| Option | Verdict |
|---|---|
| Trust a proposal that has a `POLRound` | No. CometBFT accepts a quorum for nil in that round |
| Require that round's quorum to be for this block | True, but it can stall. Liars can show their part of the quorum to one validator alone, which locks, and whose block then nobody else would prevote |
| **Require the prevotes of over a third, in any round** | Chosen. One of them is honest and made this check. Any real quorum has that many honest votes, which were sent to everyone |

A validator that lacks those votes prevotes nil and blames nobody.

## Votes and evidence

One report for each validator and height fixes the review's test. But the pool would still grow with the heights, and CometBFT
logs every vote before it looks at it. A flood would lengthen the replay, and could push the lock out of the log's 1 GiB.

- **The pool is replaced** by an array with one proof for each validator, in memory. A block may carry one for each, at most 100 blocks old.
  The lie is dated by that block. A running validator reports each proof once; one that has restarted can be shown it again within those 100 blocks.
- **Votes need tickets.** Verifying every vote first would have doubled the cost of the 120 in each block. So a validator's first vote
  over its own connection goes in unverified, since it can waste only its own ticket. Dropping all second votes would be wrong, because a
  liar's second vote may be part of a quorum that others saw. It gets in once over a third has voted for that block.

Liars can still use every ticket: about 6,000 votes at a height for 19 of them, or an estimated 0.3 s of CometBFT's time. We did not measure that.

## The log

| Option | Verdict |
|---|---|
| Treat it as a damaged disk | It throws away the ledger for one bad entry, and gives up the third time |
| Cut the log before the entry that panics | It keeps the lock, but also the state that was about to panic |
| Set it aside, and rely on peers to hand back the votes | A lost lock makes a validator faulty. An attack that poisons f logs would then double the faulty |
| **Set it aside, but first save our own votes and the locked block** | Chosen |

The votes go to the sign guard, which keeps the lock. The block is for liveness: validators that are locked on a block that nobody holds
can vote for nothing else. [recovery.md](../../../docs/internals/recovery.md#never-signing-twice-and-timelines) has the rules.

Two things were wrong at first.

- **The round could hang.** CometBFT leaves the prevote step only when a prevote arrives, and counts on its own to be one. After a restart
  its own may have been sent again and counted earlier, with all the others. A test of a network of one hung on this. The same could
  happen before, when peers handed a prevote back to a validator that had lost its disk. `TestPrevotesThatOutliveTheirLogsEndTheirRound`.
- **The saved block could be the poison.** With the rule on encodings taken out, to see the review's test fail, a victim crashed again
  on the block that it had saved. An unknown defect could do the same. So a second failed replay at one height keeps only the votes.

A replay that hangs, or a panic on another goroutine, is caught by [counting the replays that did not finish](../../bugs/fixed/storage/bug-59-panics-and-hung-replays.md).

## Do the tests notice?

Each of these was taken out in turn, and a test failed or hung each time: the rule on encodings, the check of the last commit, the pool with
the tickets, the proposer's name, skipping a spoiled round, sharing pieces, telling the guard, restoring the block, and closing the log.

# Bug 742: among laggards on slow hosts, liars that stop voting can hold up fills for 15 s

**Status: open.** Half of the seeds failed, and now few do. We called it fixed, until [a worse draw](#a-worse-draw) came. It costs time, and gives no wrong answer.

**How it showed.** To size the cost of [another fix](../fixed/ordering/bug-741-a-lagging-cut-prolongs-a-halt.md), we edited `row.withholds` so that the liars of `starved` send honest validators no vote after round 0, once the lag has begun.
With `-extra=starved -validators=10`, 6 of seeds 11 to 22 then fail with "no order could fill for 15s", with that fix or without it. A run ends there, so we do not know how long the wait would last. The edit is now the scenario `deserted`.

**The likely cause,** from the code and the times of the rounds. Three of ten lie and three lag, so only f+1 honest validators keep up, and a block needs f+2 to save its batches.
The liars have voted at the last heights, so a proposer counts on them and takes a fresh cut. They withhold their votes, and its turn fails too.
With the liars' own turns the gap passes 5 s and is a halt. A cut at a laggard's pace then commits, but its reports are too old to end the cancel-only blocks.

**Its reach.** Each failed round takes over a second on these hosts, and these liars never rest. In a real network each failed turn earns four minutes of rest.
Of 60 validators, 19 would have to lie while at least 21 others lag. We did not try that size.

**Options that were set aside at first.**

- Never count a caught liar as a voter. That saves the honest turn, but every cut then goes at a laggard's pace, so every slow block is a halt again.
- Accept older reports after a long gap. That changes the protocol, and weakens P52.

**Two attempts that failed.** [The leads of lanes](../fixed/ordering/bug-925-laggards-stop-fills.md) let laggards witness a cut at their own pace, so we tried again when a proposer should stop counting on the voters. These are seeds 11 to 16 of `deserted`, on 10 validators:

| It doubts the voters | Seeds that fail |
|---|---|
| After three failed turns, as before | 3 of 6 |
| After one | 3 of 6 |
| Always | 1 of 6 |

The last is no cure, and it would put all trading at a laggard's pace whenever a third lag, with no liar at all. Neither was kept.

**It shows on real processes too.** In `workloads/audit/lying-and-lagging.toml` (13 validators, scale 0.005, seed 679678), blocks with fills were 21 s apart while four lied and five got orders late.
Laggards gave up on four honest turns, and none refused a cut as not level. The gap between cuts was a halt, and the next two cuts filled nothing. That fits the cause above.

## The fix

We traced the failing seeds after each change, and each time found one more cause. The scenario is unchanged, and its laggards lag on [detours](../../decisions/ordering/detours.md) too.

| Changes, each on top of the last | Seeds that fail |
|---|---|
| None | 2 of 11 to 13 |
| A proposer does not count on caught liars to save its batches. And in protocol 3 [a further gap is no halt](bug-127-starved-hosts.md#a-halt-goes-by-the-reports) if the reports are at most the halt gap old. Either alone had been set aside, since the first needs the second | 1 of 11 to 26. Most others still went 11 to 14.7 s without a block that could trade |
| Nobody waits for a caught liar while a halt is near or blocks are cancel-only, so its turn costs 0.6 s and not 1.5. And [laggards are no relays](../fixed/ordering/bug-1250-laggards-as-relays.md) | 2 of 11 to 28, both as the lag began |
| The one more timeout that a block with a third's prevotes gets now stops as the first does. Laggards had failed the first fresh cut moments before its batches came | 0 of 11 to 38. The median of the longest waits is 7.4 s, and the longest 14.1 s |

Evidence counts only while at most f have been caught, since many honest validators may sign twice after losing their disks.

**Not built.** To drop the rule that a first gap is always a halt would remove these halts altogether, but it would weaken P52. To date a cut back to what it reads would hide real halts.

**The cost.** If caught liars do vote while only f+1 honest validators keep up, cuts now wait for a laggard all the same. A round whose block has a third's prevotes can last 3 s longer at a validator that cannot witness.
A validator that was once caught loses the turns that fall in a slow height.

**Tests.** `TestLiarsThatStopVotingAmongLaggardsDoNotStopFills` was the expected failure.
`TestAProposerDoesNotCountOnACaughtLiarToSaveItsBatches`, `TestOnlyAFewCaughtLiarsAreShunnedBeforeAHalt`,
`TestProposerThatIsShunnedIsNotWaitedFor` and `TestTheLastTimeoutOfARoundStopsAsTheFirstDoes` show the parts.

## The last seed in 44

Seed 26 still failed on cc29bd76. Its trace showed three causes, of which we had guessed only the third.

1. **A laggard failed an honest turn.** It had only the block's sketch, which it could not complete, and the four prevotes for the block came before the parts that it had asked for.
   After a wasted turn only a whole block earned one more timeout, so it prevoted nil. Every honest vote was needed, and the round took 4 s to fail. A sketch now counts as its block.
2. **Each liar had been caught by only some.** CometBFT has no block checked that comes after its own nil prevote. A false block often came late, or behind its maker's nil prevote.
   So three validators shunned a liar while four waited for it, and counted on its vote. Now the blocks of a height's failed rounds are decoded, and a malformed one is evidence.
3. **A proposer counted on liars that had just deserted.** After a height of several rounds it now counts only those who prevoted for a block as late as it did.

| Build | Seeds | Failed | Longest wait for a block that can trade: median, and worst | Over 10 s |
|---|---|---|---|---|
| cc29bd76 | 26 to 44 | 1 | 5.1 s, over 15 s | 5 of 19 |
| cc29bd76 with 1 alone | 26 and 30 | 0 | Seed 26's turn commits. Cause 2 then makes a wait of 13.5 s | 2 of 2 |
| With 2 and 3 | 11 to 66 | 0 | 4.4 s, 12.8 s | 6 of 56 |
| With all three | 49 from 11 on | 0 | 4.3 s, 12.8 s | 4 of 49 |

So few seeds cannot show by themselves that a rate of 1 in 44 has fallen. The trace is the better evidence.

**What is left.** The longest waits come when the lots put five liars and laggards first. Their rounds take 0.7 s or more each on these links, which makes a halt, and the reports that end it come at a laggard's pace.
A worse draw than any that we saw might still pass 15 s. A liar that leaves no evidence is still counted on after a height of one round, and a well-formed false block that comes late leaves none.

**The cost.** Each block of a failed round is decoded once more. A liar can gain the one more timeout with a sketch, as it could with a whole block, if a third has prevoted for its block.
After a height of several rounds, a cut may wait for a laggard because a timely validator's vote was late.

**Tests.** `TestASketchedBlockIsExpectedAfterAWastedTurn`, `TestAMalformedBlockLeavesEvidenceThoughItsRoundWasGivenUp` and `TestAPeerThatVotesOnlyInFirstRoundsIsNotCountedOn` each fail without their fix.
The last was an expected failure. `TestAFailedRoundsBlockIsExaminedOnce` shows that no lie is counted twice.

## Without the older reports

The rule that accepted reports of up to 5 s [was taken back](../fixed/ordering/bug-1443-slow-blocks-on-older-reports.md). The other changes are enough: seeds 11 to 58 all pass without it.

## A worse draw

On 944255f9 seed 11 fails. Later fixes had changed what that seed does. It fits what was left above:

- Block 15 trades at 31.6 s. Height 16 takes four rounds and 7.4 s, and its block is empty, so the next cut follows a halt.
- Blocks 17 to 19 are cancel-only. They wait for a quorum's reports from after the halt, and every quorum has a laggard or a liar.
- Two liars have the first turns of height 20, and the 15 s end at 46.6 s.

We did not try whether the seed passes with the older reports. That rule spares only a second gap, and it weakens P52, so it stays out.
To end the cancel-only blocks on fewer reports than a quorum's would weaken P52 too. Why height 16 took four rounds has not been traced.

Seed 11 passed again once the fixes of bugs 1500 to 1511 were in. None of them touches this stall, so that is a new draw and no cure. The test of seeds 11 to 26 is unchanged, and any change may fail it again.

**The expected failure** therefore uses no seed. `TestAHaltAmongLaggardsStopsFillsForAtMostFifteenSeconds` shows the ledger's part: a gap of 8 s, and then blocks 2 s apart with reports 5.5 s old, give 16 s with no trading.
The gap and the pace are about those of seed 11. The age of its reports was not measured.

## A cut that was dated twice

With [holders saving cancels](../fixed/ordering/bug-1470-cancel-only-on-its-origins-disk.md), seed 14 failed. All three laggards withheld their word from an honest, level cut as the lag began, and the height took 10 s.
The proposer's request for the next height had ended their first reading of that cut. They read it again a second later, to save it, and dated its batches from then. Their own lanes then seemed to have been left out for too long.

A reading now dates a cut from the last one that was given up (`firstNamed`). That hides no cancel, since a cut names its batches by their hashes. `TestALaggardDatesACutByItsFirstRead` fails without it.
Seeds 11 to 26 then passed. The bug stays open, since its expected failure is unchanged.

## The bound with the pause

From protocol 4 [a pause](../../decisions/consensus/voting-by-floors.md#the-pause) follows a halt, whatever the reports say. A gap of 8 s now stops fills for 10 s, where it was 16, and that test passes.
The failed rounds remain, so a gap of over 12 s still breaks the 15 s. The expected failure is now `TestTwelveWastedRoundsAmongLaggardsStopFillsForAtMostFifteenSeconds`.
Seeds 11 to 26 of `deserted` on 10 validators pass before and after. Their longest stalls average 5.7 s on a55afadd and 4.3 s with floors, now that caught liars raise none.

## On 60 machines

With 19 liars that did vote, and 20 lagging, one run of `workloads/audit/sixty.toml` at the peak had no fill for 16.7 s (seed 7104, before the release). The release's one run had 5.3 s. The README's line now covers both kinds of liar.

## With timeouts that measure

[Those](../../decisions/consensus/timeouts-that-measure.md) do not cure it. Seeds 11 to 26 of `deserted` pass, and their longest stalls average 4.8 s.

The new scenario `uncaught` has liars that leave no evidence: they have adjacent turns, offer an empty block at the last moment, and vote only in a height's first round. They never rest, which is harsher than a real network.
On 10 validators 1 seed of 8 fails, both before and after the change, and the others' longest stalls average 8.5 and 9.2 s. On 22 validators 3 of 3 fail.

In the one trace that we read, on 10 validators with the liars drawn at random, no honest turn was given up as overdue. Each liar's turn took about 2 s, since par is high on such hosts.
Two of them made a halt, and the only honest cuts in the next 10 s fell in the pause after a halt. So it would not have helped to stop counting on a validator that has just wasted a turn, and we did not build that.

`TestUncaughtLiarsAmongLaggardsDoNotStopFills` is now an expected failure on whole validators.

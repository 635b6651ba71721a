# Bug 742: among laggards on slow hosts, liars that stop voting can hold up fills for 15 s

**Status: open.** It is fixed in part: about one seed in 40 fails, where half did. It costs time, and gave no wrong answer.

**How it showed.** To size the cost of [another fix](bug-741-a-lagging-cut-prolongs-a-halt.md), we edited `row.withholds` so that the liars of `starved` send honest validators no vote after round 0, once the lag has begun.
With `-extra=starved -validators=10`, 6 of seeds 11 to 22 then fail with "no order could fill for 15s", with that fix or without it. A run ends there, so we do not know how long the wait would last. The edit is now the scenario `deserted`.

**The likely cause,** from the code and the times of the rounds. Three of ten lie and three lag, so only f+1 honest validators keep up, and a block needs f+2 to save its batches.
The liars have voted at the last heights, so a proposer counts on them and takes a fresh cut. They withhold their votes, and its turn fails too.
With the liars' own turns the gap passes 5 s and is a halt. A cut at a laggard's pace then commits, but its reports are too old to end the cancel-only blocks.

**Its reach.** Each failed round takes over a second on these hosts, and these liars never rest. In a real network each failed turn earns four minutes of rest.
Of 60 validators, 19 would have to lie while at least 21 others lag. We did not try that size.

**Options that were set aside at first.**

- Never count a caught liar as a voter. That saves the honest turn, but every cut then goes at a laggard's pace, so every slow block is a halt again.
- Accept older reports after a long gap. That changes the protocol, and weakens P52.

**Two attempts that failed.** [The leads of lanes](bug-925-laggards-stop-fills.md) let laggards witness a cut at their own pace, so we tried again when a proposer should stop counting on the voters. These are seeds 11 to 16 of `deserted`, on 10 validators:

| It doubts the voters | Seeds that fail |
|---|---|
| After three failed turns, as before | 3 of 6 |
| After one | 3 of 6 |
| Always | 1 of 6 |

The last is no cure, and it would put all trading at a laggard's pace whenever a third lag, with no liar at all. Neither was kept.

**It shows on real processes too.** In `workloads/audit/lying-and-lagging.toml` (13 validators, scale 0.005, seed 679678), blocks with fills were 21 s apart while four lied and five got orders late.
Laggards gave up on four honest turns, and none refused a cut as not level. The gap between cuts was a halt, and the next two cuts filled nothing. That fits the cause above.

## The fix

We traced the failing seeds after each change, and each time found one more cause. The scenario is unchanged, and its laggards lag on [detours](detours.md) too.

| Changes, each on top of the last | Seeds that fail |
|---|---|
| None | 2 of 11 to 13 |
| A proposer does not count on caught liars to save its batches. And in protocol 3 [a further gap is no halt](bug-127-starved-hosts.md#a-halt-goes-by-the-reports) if the reports are at most the halt gap old. Either alone had been set aside, since the first needs the second | 1 of 11 to 26. Most others still went 11 to 14.7 s without a block that could trade |
| Nobody waits for a caught liar while a halt is near or blocks are cancel-only, so its turn costs 0.6 s and not 1.5. And [laggards are no relays](bug-1250-laggards-as-relays.md) | 2 of 11 to 28, both as the lag began |
| The one more timeout that a block with a third's prevotes gets now stops as the first does. Laggards had failed the first fresh cut moments before its batches came | 0 of 11 to 38. The median of the longest waits is 7.4 s, and the longest 14.1 s |

Evidence counts only while at most f have been caught, since many honest validators may sign twice after losing their disks.

**Not built.** To drop the rule that a first gap is always a halt would remove these halts altogether, but it would weaken P52. To date a cut back to what it reads would hide real halts.

**What is left.** A liar that has not been caught is still counted on, and can so cost an honest turn 3 s. The longest waits came from that.
On a later commit, whose seeds have other histories, seed 26 of 11 to 26 failed. It was not traced. A fix left to try is to count only on those who prevoted in the round that decided the last height.

**The cost.** If caught liars do vote while only f+1 honest validators keep up, cuts now wait for a laggard all the same. A round whose block has a third's prevotes can last 3 s longer at a validator that cannot witness.
A validator that was once caught loses the turns that fall in a slow height.

**Tests.** `TestLiarsThatStopVotingAmongLaggardsDoNotStopFills` was the expected failure. It now fails too seldom to be marked so, and yet on some commits.
`TestAPeerThatVotesOnlyInFirstRoundsIsNotCountedOn` is the steady expected failure. `TestAProposerDoesNotCountOnACaughtLiarToSaveItsBatches`, `TestOnlyAFewCaughtLiarsAreShunnedBeforeAHalt`,
`TestProposerThatIsShunnedIsNotWaitedFor` and `TestTheLastTimeoutOfARoundStopsAsTheFirstDoes` show the parts.

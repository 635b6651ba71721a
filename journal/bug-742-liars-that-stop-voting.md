# Bug 742: among laggards on slow hosts, liars that stop voting can hold up fills for 15 s

**Status: open.** It costs time, and gave no wrong answer.

**How it showed.** To size the cost of [another fix](bug-741-a-lagging-cut-prolongs-a-halt.md), we edited `row.withholds` so that the liars of `starved` send honest validators no vote after round 0, once the lag has begun.
With `-extra=starved -validators=10`, 6 of seeds 11 to 22 then fail with "no order could fill for 15s", with that fix or without it. A run ends there, so we do not know how long the wait would last. The edit is now the scenario `deserted`.

**The likely cause,** from the code and the times of the rounds. Three of ten lie and three lag, so only f+1 honest validators keep up, and a block needs f+2 to save its batches.
The liars have voted at the last heights, so a proposer counts on them and takes a fresh cut. They withhold their votes, and its turn fails too.
With the liars' own turns the gap passes 5 s and is a halt. A cut at a laggard's pace then commits, but its reports are too old to end the cancel-only blocks.

**Its reach.** Each failed round takes over a second on these hosts, and these liars never rest. In a real network each failed turn earns four minutes of rest.
Of 60 validators, 19 would have to lie while at least 21 others lag. We did not try that size.

**Options, none of them built.**

- Never count a caught liar as a voter. That saves the honest turn, but every cut then goes at a laggard's pace, so every slow block is a halt again.
- Accept older reports after a long gap. That changes the protocol, and weakens P52.

**Tried since, and failed.** [The leads of lanes](bug-925-laggards-stop-fills.md) let laggards witness a cut at their own pace, so we tried again when a proposer should stop counting on the voters. These are seeds 11 to 16 of `deserted`, on 10 validators:

| It doubts the voters | Seeds that fail |
|---|---|
| After three failed turns, as now | 3 of 6 |
| After one | 3 of 6 |
| Always | 1 of 6 |

The last is no cure, and it would put all trading at a laggard's pace whenever a third lag, with no liar at all. Neither was kept. To define a halt by the validators' reports, and not by the time between cuts, is left to try. It changes the protocol.

**It shows on real processes too.** In `workloads/audit/lying-and-lagging.toml` (13 validators, scale 0.005, seed 679678), blocks with fills were 21 s apart while four lied and five got orders late.
Laggards gave up on four honest turns, and none refused a cut as not level. The gap between cuts was a halt, and the next two cuts filled nothing. That fits the cause above.

**Test.** `TestLiarsThatStopVotingAmongLaggardsDoNotStopFills` is the expected failure.

# Early words, and a body before its proposal

Status: current, and extended by [words for all](timing-and-words.md).

## The problem

With 19 of 60 down, every block waits for the slowest of the other 41. On separate virtual machines at the peak, half had prevoted 782 ms after the cut, and the last at 1,372.
That one was a host short of CPU, whose book trailed. It lost 239 ms getting the block, 76 waiting for the others' prevotes and 256 checking the fills, all in a row and after the proposal.
Yet the proposer had had the block for 330 ms by then, while it waited for the parent to commit.

**The roofline** is that such a voter prevotes when the proposal reaches it, as a witness does.

## The choice

A validator whose own match is not done 100 ms after a proposal says that it *trails*. For 4 s each peer then sends it the header of every block that it has witnessed and saved (`witness/words.go`).
The word of f+2 stands for their prevotes: two of them are honest, and have matched the block and saved its batches. The voter still judges the date and its floors itself, and checks every fill.
At the first word it asks that peer for the body, and checks it as soon as the parent has passed (`witness/previews.go`). The sketch is then completed from that body.

| Option | Why not |
|---|---|
| The proposer sends its body to all who trail | It is up to 20 copies over long, idle links. The first word comes from whoever is quickest and nearest, with no rule about regions |
| Ask for the body only at f+1 words | A liar could then waste no check, but the check would begin 200 ms later. A liar now wastes one in five minutes |
| Words for everyone, always | 3,500 more messages a block, for nothing while a quorum keeps up |
| The proposer does not wait for its own save | Witnesses must save before they prevote, and they begin a crossing later, so the path is no shorter |

A validator that trails also reports the greatest strain, so the rota rests it. At the calm peak the p99 had been the failed turns of four such hosts.
It does not report itself unready, since liars can make others trail, and only rests have a limit.

**Not built:** always resting the third whose turns cost most, for which the model gave 25 ms, and cheaper steps for each vote. The traces put votes within 25 ms of their distance at the calm peak.

## What it gains

| At a hundredth of the peak, on one machine | Before | After |
|---|---|---|
| 12 validators, 3 down and 4 lagging: time between blocks, p50; one run of each | 410 ms | 374 |
| The same, in the first 5 s of the lag: fill p50/p99 | 1,057/1,631 | 764/1,158 |
| 60 validators, 19 down and then 20 lagging: from the cut to the fill, the median of three runs. Before is a55afadd | 576 | 492 |

Those runs have no host that is short of CPU, so they show only the crossing that the words save. **The gain for a starved host has not been measured by itself.**

`deserted` (10 validators, seeds 11 to 26) passed with 689 blocks and stalls of 4.3 s on average, and `starved` (9 validators, 12 seeds) with 4.4 s. a55afadd gave 667 and 5.7 s, and 4.8 s.
Our first runs of `spenders` and `-spoil` passed without their attacks, since [no cut could enter the liars' runs](../../tests/changed-tests-of-floors.md). Mended, `spenders` passes 8 seeds, and `-row=10 -spoil` its 7. Of `-row=60 -spoil` only seed 3 was run again, and it stalled for 2.7 s.

On the final rules, 47 new seeds of the usual scenarios passed: 19 on 4 validators from 440002, 19 on 7 from 740002, and 9 on 10 from 1040002. Another 100 on 4, from 430001, passed before the fix of bug 2120. That is far short of 2,000.

# Bug 700: after dozens of restarts of most validators, their lanes drain slowly

**Status: fixed.** It cost time, and gave no wrong answer.

**How it showed.** `make adversary SEED=1036878 ARGS='-extra=seats'` fails on 28054da8 with "no order could fill for 15s". It was the one failure of 150 new seeds, from 1036750 on.

**The cause.** The seven honest validators of ten, and two that were retiring, started about 240 times in 30 s, while four blocks committed. Each run left an incarnation in its lane, and a block reads one incarnation of a lane.
The proposers then took careful cuts, which read only one restarted lane a block (`limitToSpread`). We logged each cut's credits: after 14 s, lanes had come about 20 s into those 30.
A lane's fresh reports wait behind its old incarnations. So no quorum reported from after the halt, and blocks stayed cancel-only. By the rules that ends after 20 s, but the run stops at 15.

**A wrong guess.** A retired validator kept saying that its cancels were backed up, and we first blamed that. It has no power, and one lane holds blocks for 10 s at most.

**The fix.** A careful cut read one such lane because each might be held by other witnesses than the next. The proposer now checks that (`addFork`): it reads a further lane if 2f+1 validators hold it and all those before.
So liars gain nothing: f+1 honest witnesses still hold all the forked lanes, and those still come to one batch's worth in all. That bound is lifted only if the lanes are too many to be liars', by the rule that rare lanes already had.
An origin is not trusted to hold what it sealed before its restart, or the 2f+1 could each lack one lane.

**What it gains.** The fix gives the seed another history, so its passing shows little. We therefore also built it with the new rule switched on only at 40 s, which keeps the storm and the first cut after it, at 40.5 s.

| Careful cuts | The last cancel-only block |
|---|---|
| Read one restarted lane | After 55.9 s, when the run failed |
| Read all that the same witnesses hold | At 46.9 s |

**What is left.** Lanes now drain side by side, so the time goes by the lane with the most incarnations, and not by the sum over all lanes. A block still reads one incarnation of a lane, and a careful one waits for adverts of it.
By our estimate that is up to three blocks each. So 15 s would still pass if over a third of the validators had each left about 20 incarnations with their peers in one halt. No seed has done that, and the rules end cancel-only blocks after 20 s.

**Options that were not built.**

- Skip incarnations that hold only reports. Adverts, chases and pulls all go by a lane's next batch, and would have to agree on what to skip. A proposer may also lack an incarnation's last batch, which has the cancel.
- Let a block read several incarnations of a lane. That removes what is left, but changes what a cut is, and so the protocol.

**Tests.** `TestACarefulCutReadsAllRestartedLanesThatTheSameWitnessesHold` fails without the fix. The two tests after it hold the bounds on liars and on origins.

**On 60 validators.** `faults-in-brief.toml` ran on 24 cores of an idle machine, with d0952aca and 1e4992ad in turn. None had a violation, and the fix makes no difference that three runs can show.

| | d0952aca | 1e4992ad |
|---|---|---|
| The longest wait for a fill, s | 5.9, 2.6, 2.0 | 2.3, 2.1, 1.7 |
| Fill p99 as the 19 restart, ms | never, 3,167, 3,249 | 4,586, 3,227, 2,959 |

The first old run waited 28 s for its host's cores, and did not sustain that phase.

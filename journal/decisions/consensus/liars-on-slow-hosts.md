# Liars and laggards on slow hosts

Status: current.

`make faults` failed on a machine that was short of processors, whose links were late by 69 ms at the median. No client got a fill for the 15 s in which 19 validators lied and 20 lagged.
Its logs were lost. On 16 cores the same commit went 8.1 s without a fill, and those logs showed why.

## The cause

A proposer offered an empty block if a round had failed, the last block was 3 s old, and a third was unready. That rule is for cuts that nobody can witness.
But on slow hosts a liar's round takes over a second. So the first honest proposer after two or three liars gave an empty block, took a strike, and left the next height to liars.
Seven liars were pardoned in that test, so there were always more. A gap of over 5 s then counted as a halt, and the next block was cancel-only.

Our first guesses were wrong: the timeout was not too short, and no honest proposer with timely gossip lost a round in that span.

## The changes

| Change | What it gains by itself |
|---|---|
| Rounds of caught liars do not call for an empty block, and one other failed round does so only after 6 s | In the adversary's new `starved`, among 15, the longest stalls of four seeds went from over 15, 9.3, 6.1 and 8.7 s to 6.9, 7.1, 5.9 and 7.0. Those liars never rest |
| A proposer declines as soon as its book proves to be behind, and not only as its turn begins | Such a round was `overdue`, and made the next cut a careful one. In eight simulated onsets of a lag with f down, 26 of 27 lost rounds were now declined. Not timed by itself |
| f+1 prevotes stand for a witness. The engine wanted *over* a third, which among 60 is 21 and not 20 | With 19 down and 20 lagging, all 21 books had to witness. One refusal was seen to fail a round. No test of the engine had a number of validators that divides by three. Not timed by itself |
| The rest for strain is at most 8 s | 19 restarted validators all had turns again 9 s after they were ready. By the old formula it was up to two minutes |
| So the lab pardons no liar in this test, and the honest run the shipped binary again | Each liar is caught once |
| No memory is warmed for a live heap under 512 MiB | The shipped binary touched 500 MiB at its start, which the lab's never did. The run had 45 GB and 29 heights after 31 s; afterwards 28 GB and about 117, with cheaper relays and gossip too |
| A proposer adopts the cut that its book is still matching, if that cut's proposer has crashed | The height of the adversary's seed 443 went from 11.2 to 5.8 s |

## Runs of `make faults`

Each is one run, on a machine whose other cores were busy. The gaps are the longest waits for a fill in the five phases, in seconds.

| Code | Cores | Links late, p50 / p99 ms | Gaps | Lying turns | |
|---|---|---|---|---|---|
| Before | 16 | 2 / 13 | 1.3, 2.0, 3.3, 8.1, 1.1 | 15 | Passed |
| Empty blocks, declining, strain and no pardon | 16 | 400 / 873 | 2.8, **18.0**, 5.4, 5.4, 3.3 | 7 | **Failed,** and on its pace afterwards too. By mistake the relays had the lowest priority |
| The same | 16 | 84 / 1,011 | 10.6, 2.7, 3.6, 2.8, 0.8 | 19 or more | Passed. The 10.6 is from warming memory |
| And f+1, no warming, [smaller relays](../testing/lab-relays.md) and cheaper gossip | 16 | 3 / 30 | 1.0, 1.0, 1.2, 3.2, 0.8 | 20 | Passed |
| The same | 10 | 10 / 124 | 3.8, 2.1, 2.3, 11.5, 3.5 | 11 | Passed |
| And adopted cuts | 13 | 6 / 63 | 1.3, 1.7, 1.8, 2.5, 1.5 | 17 | **Failed** on its pace afterwards: 1.8 blocks a second against 2.5 |
| The same, with profiles | 13 | 6 / 66 | 0.9, 1.5, 2.5, 3.2, 0.8 | 17 | Passed, with 2.4 against 2.5 |
| 53435e0b | 16 | 3 / 32 | 1.4, 1.5, 1.3, 2.6, 1.7 | 19 | Passed, with 2.5 against 2.6 |

From the third run on the relays had no priority, as is likely on the machine that first failed.

The first run that failed is the one that showed the 21st prevote. After the crash two honest cuts were refused, the second by one witness, and seven dead validators had turns. Ten seconds of cancel-only blocks followed.

For the second failure we looked for a cost that outlasts the lies. Profiles of the first and the last ten seconds of the next run showed none.
A linter was running on all cores during the span that failed, which is the likely cause but not a proven one. On a full machine the pace follows whatever else runs there.

The adversary passed 300 new seeds before cuts were adopted, and 200 others after.

## What is left

- **The first height of a fault goes by lots.** No report yet shows who lags or is down, and each lost round costs two or three crossings. On 10 cores three laggards and two liars came first, and the height took 7.8 s.
- **Slow hosts rest too many honest validators.** On 10 cores 21 of 41 rested for slow turns, most of them from while the 19 restarted. If such rests did not count in later rounds,
  the chance of a good proposer at the lag's onset would have been 40% and not 34%. We left it, since a slow host would then get the large block that follows a failed round.
- **The run needs seven lying turns.** With blocks at a fifth of their usual pace it got exactly seven.
- **A book that is catching up parks its gossip,** so it cannot be the 21st to save a fresh cut. With 19 down and 20 lagging, cuts then go at the laggards' pace.
- Liars that a block has convicted of a double vote could rest at once. That was not built: real liars need not vote twice, and in this test one equivocation would end all the other lies.

The adversary seldom finds the undone fixes 2, 3 and 5. All three patches still apply, and each fails ordinary tests: four in `lane`, one in `engine`, and four in `intake`.

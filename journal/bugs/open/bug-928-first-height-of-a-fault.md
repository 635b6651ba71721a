# Bug 928: the first height of a large fault can take seconds

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** When 19 of 60 crash as 20 begin to lag, no report yet shows who they are. So the rounds of that height go by lots, and each lost one costs its timeout. On 10 cores, `make faults` has gone 11.5 s without a fill.

**An attempt that failed.** With [half the timeout after a failed turn](bug-934-liars-in-a-row.md), the expected failure passes. But that is only because the model charges each lost round a timeout.
The engine waits none for a proposer that is down or declines, and such rounds cost only their votes. So real validators would gain nothing, and it was not kept.

**Why no order can do it.** A height's order is fixed before the fault, so its first 39 proposers can be those that the fault strikes. Tendermint leaves a round only after two steps of votes, which with crossings of 100 ms makes 7.8 s.
Lots make that unlikely, and no other order does better against faults that it cannot foresee. To leave several rounds in one step would need a change to CometBFT.

**The expected failure.** `TestTheFirstHeightOfAFaultCausesNoHalt` tries 60 onsets in the rota's model. The worst takes 5.5 s, which counts as a halt.

## The bound with the quick skip

With [the quick skip](../../decisions/consensus/voting-by-floors.md#the-quick-skip), the round of a proposer that is down or declines takes one step of votes and not two. The worst order above so costs 3.9 s and not 7.8, by arithmetic.
It was not measured on slow hosts. The rota's model charges each lost round a timeout, so the expected failure stands.
[On 60 hosts at the peak](../../runs/measurements/a-third-missing-on-uneven-hosts.md), the crash of 19 made a block of 1.0 s in two runs. The 20 began to lag only later there, so those runs did not try this onset.

## With timeouts that measure

[Those](../../decisions/consensus/timeouts-that-measure.md) do not cure it, since these rounds wait for no timeout. The new scenario `struck` crashes a height's first f proposers, and has the next third lag.
On 13 validators with crossings of 300 ms, the longest stalls of 8 seeds average 2.9 s before the change and 3.2 s after it. On 28 with crossings of 400 ms, three seeds had halts of 5.6 to 6.0 s.
One seed on 22 validators, with crossings of 100 to 400 ms, had a gap of 12.3 s between cuts.

`TestTheOnsetOfALargeFaultCausesNoHalt` is now an expected failure on whole validators.

# Bug 320: under faults at the peak, rounds can fail one after another

**Status: fixed.** On 60 machines, none of the four workloads with faults now goes 5 s without a fill. [The last causes](../../../decisions/consensus/wasted-turns.md) were slow choices of careful cuts, and turns given to hosts that were behind.

## How it showed

On 60 machines of 4 cores at the full peak, clients went 10 to 20 s without a fill when 19 validators that were down and 20 that lagged all came back. With 19 stalling liars they went 30 s, on a build that also had bug 316. P40 allows 15.
db3998e8 has gone 20 s too. The checker did not judge these runs.

## Cause

With 19 validators not voting, a round needs every other vote, so one validator that stops waiting fails it. The next cut is larger and slower to match. Validators then disagree about who is next, and each
book must match all their cuts. After 5 s without a cut, blocks are cancel-only until the backlog has drained, which takes 4 to 11 s more. [collapse-under-faults.md](../../../decisions/ordering/collapse-under-faults.md) has the evidence.

## Fix

Proposers follow from committed state, so that there is one cut to a round, and a round is given up only by a quorum. On 21 validators at the peak, [the longest wait for a fill was then 4.9 s](../../../decisions/consensus/the-rota.md#measured).
Thirty had not shown this bug before either, so that is no proof.

## Tests

The lab's `trading` check fails such a run. No test on one machine shows it whole. `TestProposerThatDoesNotVoteIsNotWaitedFor`, `TestAProposerMayBeLateByTheTimeOfAMatch`,
`TestCaughtLiarsDoNotComeAgainInLaterRounds` and `BenchmarkCarefulCutAfterAHalt` show its last causes.

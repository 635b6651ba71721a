# Bug 937: many restarts in one halt stop fills for 15 to 20 s

**Status: fixed.** The fix is in protocol 4. The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** A block reads one incarnation of a lane, and after a halt trading waits for the lanes to drain. It is what [bug 700](bug-700-many-restarts-drain-slowly.md) left. The time is an estimate: no seed of the storm shows it.

**An attempt that failed.** A cut may already pass over incarnations, so we had a lane go straight to its newest. That drops the cancels that the others carry, and `TestRestartedLaneIsDrainedAndThenLeft` fails.
To pass over only those with no envelopes would satisfy the expected failure, whose batches are empty. But traders send their cancels again after each restart, so under load it would gain little. It was not built.

**The fix.** The cancel-only blocks after a halt now last a fixed pause, which waits for no lane. We first thought that enough, and the test showed that it was not:
with two of four validators restarted 60 times each, fills stopped for 15.0 s, since the index needed price reports that waited behind those runs.
So a proposer now reads the last entered run to its end, and then passes over all but the three newest (since replaced by [counted runs](bug-1990-two-ways-past-a-floor.md)). [Floors](../../../decisions/ordering/claims-and-floors.md) make that safe, since no cancel is called received in a run that no block has entered.
The price is that the orders of the runs between are dropped, as are those that a crash catches unsent, along with cancels that were answered `unknown_outcome`.

**What lost.** Several runs in one cut, as the plan had it, would have changed the log of cuts, following, the book's sync and the store.

**Test.** `TestTradingResumesInTimeHoweverOftenValidatorsRestartedInTheHalt` in internal/node allows 12 s, of which the pause is 10. Founded with protocol 3 it takes 15.5 s.
With only one validator restarted, protocol 3 took 9.9 s, so the estimate above holds only if the restarted are needed for a quorum of reports.

**On a55afadd itself that test passes,** in under 2 s. `TestTradingResumesInTimeThoughEveryProposerHoldsTheOldRuns` [fails there](../../../tests/floors-tests-on-a55afadd.md), with 16.2 s.

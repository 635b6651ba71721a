# Bug 806: a restart ended the warning that finished orders are missing

**Status: fixed.** The test of restores found it. By the manual, the last copy could then be removed.

**The cause.** What had been given up was counted only in memory, and `Whole past` ignored it in any case.

**The fix.** A start reads it from the list of the forgone. `Whole past` is `no` while anything is gone, outcomes included. `--wait ready` still ends once nothing more can be had.

**The tests.** `TestWhatWasGivenUpIsStillReportedAfterARestart`, `TestTheWaitEndsWhenNothingMoreCanBeHadThoughThePastIsNotWhole`.

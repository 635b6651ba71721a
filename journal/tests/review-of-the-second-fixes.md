# A review of the tests that changed with the second fixes

Someone who wrote none of them read every change to an existing test, model or checker between fb5fc5f6 and c2510af8, and those of ba99de88. They were read, and not run.
No test was deleted, and no seed or limit of time was changed. **One check is weaker than its fix needs, and two are narrower.**

## The ledger's model is weaker than it need be

In cc114a13 the ledger began to close nothing if the spare margin pays more than the share's worth less the *actual* cost of closing.
The model's check "closed less than the book would take" (`closeShare`) had to allow for that. But it now passes a withdrawal with no fills whenever the spare margin is above the worth less the *whole allowance* for that cost.

The traffic draws an allowance of 50% for half of its withdrawals, and of 3% for a quarter. So at 50%, a ledger that wrongly closes nothing passes whenever half of the share is spare, and the holder may be paid as little as half.
Nothing counts how often that excuse is used. The lab's checker does not fill the gap, since it already passed a withdrawal that closed nothing while anything was spare.
`TestALeaverIsPaidTheSpareMarginIfClosingWouldPayLess` holds one case on each side of the line. No fault was seen in the ledger itself, which compares the actual cost.

The check applies only where one known order would take all the lots. So the model could take the cost from that order's price and the fee, and be exact. That has not been done.

The model's other changes are as strict or stricter. Fills that pay less than the spare margin now fail. With only specks to sell, it works out which way pays more. It refuses a deposit to a vault that has ended. A long run must also meet a deposit that would dilute the leader.

## The rest

| Test | Verdict |
|---|---|
| `TestACancelOfAShedOrderDoesNotKeepAnOverloadUp`, and its twin in TypeScript | Narrower, as bug 4262 requires. It still allows 6 cancels in 25 s, but a block now comes each second, where none came. So it no longer bounds cancels at busy validators whose blocks are over 5 s apart. The new test beside it asks only that they go on |
| `TestAPendingCharterIsNotCalledANewProtocol` | A little narrower: it compares only the first line. A new test checks when the next line is there, but not its whole text |
| `checker/vaultexits.go` | As strict. It fails fills that pay less than the spare margin. It skips the limit on cost only where it requires that nothing was closed |
| `TestTicketsEndByWhatHeadersProve` | Stricter: one more cancel, with its own assertion |
| `TestNobodyIsPaidWhoCouldNotSpendIt`, `TestGivenUpBlocksInAStoreDoNotHideTrueLaterOnes` | Stricter: assertions were added |
| `TestExpiresAfterBoundsALateIOC`, `TestAVoterRemembersAnIOCForItsWholeWindow` | Stricter: the same waits and assertions, under protocol 4 and now the newest too |
| `TestAWithdrawalClosesWhatTheThinnestMarketTakes` | The same numbers. Its setup moved to a helper, which adds an idle account |
| `TestANodeThatHasLostItsDataAdoptsNoBareMountPoint` | The same. Its body moved to a helper |
| `TestEveryRenewalPassesInALastingOverload` | Stricter: two markets, and each cancel must be carried as well as taken |
| `TestBooksAreGivenUpOnlyAfterLiarsAndTwoLostDisks` | The same, with a helper drawn out. It still requires what the expected failure of bug 117 forbids, so a fix must change it |
| `TestNothingIsBuiltUntilThereIsRoomForIt`, `TestASlowReaderLosesOnlyItsOwnSocket` | As strict. The whole budget is taken in eighths, and all must still come back |
| `TestAnAddressGetsAnEighthOfABound` | As strict. A large piece may no longer have the last quarter, which it asserts. The totals are the same |
| `TestASpentBudgetLeavesRoomForThoseWhoKeepPace` | As strict. The same room is left of a larger budget |
| `TestStrangersThatDoNotReadHoldOneBudgetAndHoldUpNoAdmittedObserver` | The same, with one more argument |
| `TestAFilteredListIsWholeOrRefused` | Stricter: it checks the refusal's text too |
| The two tests of snapshots in `hlapi/lists_test.go` | As strict, and they now go through the feed |
| `hlapi/readers_slow_test.go` | One more question, and the same limits |
| `replica/disk_test.go` | Its history can now be slow. The old tests leave that at zero |
| The adversary | Two new scenarios, outside the lineup |
| Every other changed file of tests | Only new tests |

# A review of the changed tests of the bridge, the trader's command and the screen

The test of the bridge read each altered test against 76b2f28f. It did not run them. None was deleted outright.

| Test | Verdict |
|---|---|
| `internal/bridge/relay_test.go` | As strict. Only an argument was added |
| `guard_test.go`, `vet_test.go` | Only additions |
| `TestTheBridgePaysOnATimelineOnlyIfItKeptWhatTheContractHasTaken`, now `…GoesOnWithARestartedLedgerAndIsNeverLedBack` | One refusal is gone by design (bug 3013): it no longer refuses a timeline that gave up a taken withdrawal. The tests of rollbacks in `lab/crossing` take its place. Both checks against being led back stay |
| `TestTheBridgeHearsOfARollbackThoughNobodyWithdrawsAfterIt` | As strict |
| `TestTheBridgeKnowsTheTimelineThatRelease030Accepted` | Stricter. But it fixes in place the rule that nothing is given back on such a timeline, even if nobody pays by hand |
| `lab/crossing/late_test.go` | As strict. A helper was drawn out. The new test is marked as the open bug 3928 |
| `decree_flags_test.go` | Stricter: a vault is added |
| `order_test.go` | As strict in form. `checkMarketOf` now swallows a failed query, and the test drops `isChecked`. Its wrong-market half still catches that |
| `payee_test.go` | Stricter: one shared table. Text with `/1` is tried for each row, and key names moved to a test of their own |
| `exits`, `halt`, `payee`, `payments`, `slips` and `vaults.spec.ts` | Only additions, and one stricter text |
| `false-answers.spec.ts` | The same. A helper moved |
| `forgery.spec.ts` | Still requires "Forged", and now surely meets the altered proof. It is narrower in that honest histories are cut off |
| `meanings.spec.ts` | As strict. "64.500" became "64.5", since the first is now refused earlier. The table of numbers covers that form |
| The adapted script of bug 4126 | Weaker, as the fix requires. It accepts the order's refusal, so the cap is never lowered. A refund that does end up above the cap is still not paid, and the script no longer reaches that |

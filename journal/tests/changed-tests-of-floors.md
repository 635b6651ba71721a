# Tests that changed as floors were finished

| Test | Change | Why |
|---|---|---|
| `TestARunThatOnlyALiarKeptCannotPassOverAReceivedCancel` | It moved from `floor` to `lane`, and has real Writers number the runs | [Bug 1990](../bugs/fixed/ordering/bug-1990-two-ways-past-a-floor.md) was mended at the origin, so a run that the test made up by hand showed nothing |
| `TestWriterLeavesAnIncarnationThatCannotCommit`, `TestALaneThatIsLeftForAnotherIncarnationKeepsItsCancels`, `TestRestartsBehindAnIncarnationOfTheFutureDoNotForkTheLane` | They found their networks with protocol 3 | They are about runs that a clock numbers. `lane/runs_test.go` has the like for counted runs |
| `TestDuringTheNoticeOfFloorsAReceiptNeedsBothRules` | It requires that no receipt comes before a block has entered a counted run, and then goes on as before | The same bug |

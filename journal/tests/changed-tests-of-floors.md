# Tests that changed as floors were finished

| Test | Change | Why |
|---|---|---|
| `TestARunThatOnlyALiarKeptCannotPassOverAReceivedCancel` | It moved from `floor` to `lane`, and has real Writers number the runs | [Bug 1990](../bugs/fixed/ordering/bug-1990-two-ways-past-a-floor.md) was mended at the origin, so a run that the test made up by hand showed nothing |
| `TestWriterLeavesAnIncarnationThatCannotCommit`, `TestALaneThatIsLeftForAnotherIncarnationKeepsItsCancels`, `TestRestartsBehindAnIncarnationOfTheFutureDoNotForkTheLane` | They found their networks with protocol 3 | They are about runs that a clock numbers. `lane/runs_test.go` has the like for counted runs |
| `TestDuringTheNoticeOfFloorsAReceiptNeedsBothRules` | It requires that no receipt comes before a block has entered a counted run, and then goes on as before | The same bug |
| `TestAFrameHasOnlyWhatIsNewUnlessItIsWhole`, and the harness and scheduler of `floor` | Frames are by recipient and brief, and a validator asks for hashes as gossip does | The frame changed. The checks are the same, and `tell_test.go` adds three |
| `TestOnlyAWastedTurnMakesAProposerWaitForBatchesToSpread` | With no wasted turn it tries one empty block, where it tried two | Two call for a fallback, and it required that one with no base be an ordinary cut. That was the fault |
| `TestTurnsThatCaughtLiarsWasteCastNoDoubtOnTheVoters` | All of its batches count as spread | Its fallback has no base, so it is now careful. The test is about laggards |
| The tests in `protocol3_lateness_test.go` | They found their networks with protocol 3 | Leads serve only the level check, and are now off where floors bind |
| The adversary's `-validators` | It now also sizes the usual seeds, which had ignored it | Earlier runs that name it without `-extra` had networks of drawn sizes |
| The adversary's `spenders`, `overdrawn` and `-spoil` | Their liars' own runs are numbered 2^50, and not by a clock an hour ahead | Counted runs are above any clock's, so those batches were never read. `overdrawn` said that it could not be set up, and the other two passed without their attack |

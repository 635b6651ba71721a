# Tests that changed with the signed restart

[They have been reviewed](review-of-recovery-and-speed.md). [The decision](../decisions/recovery/timelines.md) says why.

| Test | What changed | Why it is as strict |
|---|---|---|
| The four tests of `signguard/search_test.go` | Deleted with the old rule 10 | A validator in doubt now never signs by its peers' go-aheads. `TestACertificateIsAQuorumThatIncludesTheValidatorsOwnGoAhead` requires that |
| `TestEveryPeerIsNotEnoughWithoutWitnesses`, and three tests of `lostvotes_relearnt_test.go` | More peers answer, or give go-aheads | One go-ahead no longer suffices. The added peers have no lock and no vote, so the validator must still have kept its own |
| `TestALeaversGoAheadLastsBeyondTheHandover` | It is `TestAGoAheadLastsBeyondAHandover`, and the validator has its own go-ahead | It inferred its peers' before |
| `TestAFailedSearchIsToldToTheOperatorAndThePeers` | It is `TestAValidatorWhoseOperatorWasRefusedSignsNothing` | **The node no longer searches by itself.** Its operator is told by the command. The chain must still wait, and go on once the store is back |
| `TestTheColdStoreStopsAGoAhead`, `TestATornCopysNewestBlocksAreNotGivenUpUnasked`, `TestACopyOfAnArchiveStopsAGoAhead` | They run the command's search, where they waited for the node's, and expect its words | Each go-ahead must still be refused. A copy that comes after the start is now read at once |
| `TestAStoreWithFilesNeedsTheMarkOnlyIfTheDiskRemembersIt` | It is `TestAStoreWithFilesNeedsTheMark` | The mark is now always needed |
| `TestWhatARestoreSetsAsideStopsAGoAheadOnlyIfItMayHoldABlock` | Its second half asks the search, and not the deleted `setAsideNoBlock` | A damaged part must still be a finding. **A sound copy with no block now passes under any name** |
| `TestEachGoAheadHasAFreshSearch` | Deleted | Each command searches anew, and nothing is kept between two |
| Three tests of a go-ahead's files, and three of what it must give up | Moved to `mailbox` and `restart`, and two of the latter joined | They have the same cases |
| `TestABackupWithAChangeThatWasGivenUpStillRestores` | Both validators get go-aheads | Two of two are a quorum |
| `TestHeadIsNotFooledByAnOldBlock` | Its two validators share their first block | They had different ones, which the client now calls a fork |
| The test of the ledger's pauses | It expects them only in protocol 3 | Protocol 4 has timelines |
| The storm | It takes its go-aheads from `halyard recover`, and judges the timelines | |

# Tests that changed with the one snapshot

[The design](../decisions/recovery/one-snapshot.md) removed checkpoints on demand, copies under protocol 4, and the rations. Every test of whole nodes is unchanged. [It has been reviewed](review-of-recovery-and-speed.md).

| Gone | In its place |
|---|---|
| `TestACopyIsTakenOnlyIfItProvesItself`, `…WhoseAnchorTheLedgerLacks…`, `…ItsVoterRetiredDuringTheStall`, `TestACheckpointIsFetchedOnlyOnceItIsRecorded` | `TestOnlyARecordedSnapshotIsTakenThoughItsVoterHasRetired`, `TestTheEmptyBookOfGenesisNeedsNobodysWord`, `TestASnapshotOfProtocol3NeedsTheSignaturesOfFPlusOne` |
| The five on how long liars put off a reset, and `TestJunkDoesNot…` | `TestLiarsPutOffAResetForNoLongerThanOneDownload`, `…ThatKeepBatchesBack…`, `…GainOnlyTheTimeForBlocksThatMayCome`, `TestJunkDoesNot…`, `TestAPromiseOfACopy…`. **The bound differs:** 25 s in place of 2 minutes or two tries, and 2 s more for each block |
| `TestASlowHonestCopy…` (two), `TestALateDownloadOutlasts…`, `TestAnOfferOfACopyTakesBackNoConsent` | `TestASlowHonestDonor…`, `TestAResetWaitsForALargeBook…`, `TestADownloadOutlastsARestartOfItsDonor`, `TestAnOfferTakesBackNoConsent` |
| The four on a node's own anchor | `TestTheLastBookIsRebuiltFromItsOwnSnapshot`, with a damaged one too |
| The six of `copy_steps_test.go`, and `TestLiarsCannotFillTheDisk…` | `TestAnAskerThatLacksSteps…`, `TestLiarsCannotHaveTheWholeChainRead`, and the replica's `TestFalseStepsOrAFalseSnapshotGiveNoBook` |
| The twelve on retired signers, and the two on what an observer believes | `protocol3_test.go`, where most run with both releases' offers. An observer now has the validators' seeker |
| `TestTheLastAnchorIsKept…`, `TestAVoteIsRepeated…`, `TestAnAnchorOutlivesItsFirstSigners` | `writer_test.go` |
| `TestOnlyFPlusOneCanVouch…`, `TestSilenceIsNoGround…` | `TestOnlyWhatAThirdOffers…`, `TestWhenAValidatorDespairsOfABook` |
| Those of the book's ration, the donor, the trend, the rest, lone checkpoints, and a holder that writes a copy or is satisfied | Nothing: a donor writes nothing for an asker. `TestATrailingBookIsReplacedOnly…` has the new rule for a leap, and state sync keeps its test of a debtor |
| `TestADrippedDownloadIsGivenUp`, `TestASlowLinkGetsABookInTheEnd` | `TestADrippedDownloadDoesNotHoldUpTheNext`, `TestASlowLinkGetsAFileInTheEnd`. A silent donor may now be asked for 3 chunks, and was for 2 |
| `TestALatePeerIsPardonedOnlySoOften` | Nothing: a download ranks no peers |
| `TestABookOutlastsADownloadThatFails` | Nothing: the replica is given only a whole file |
| `TestOnlyBlocksThatTheBookFollowedOneByOneAreShelved` | Nothing: the cut log now says what it has |
| `TestAnAnchorOutlastsAnyNumberOfCheckpoints`, in the ledger | `TestASnapshotStaysRecordedUntilEightMoreAre` |
| The last row of `TestRetention` | `TestABookThatIsFarBehindKeepsItsNextBlocksWhenMemoryIsFull` |

The adversary's `loseBook` now takes the node's snapshots too, two times in three, so that it must fetch one. `too-few-books.patch` has a book fetched only if a third offer it.

**The simulator had stopped catching two of its plants,** `chunks-are-not-checked` and `one-voucher-suffices`, in 200 seeds each. A seed ends before the first snapshot, so no book was ever downloaded.
It now draws a period of 16, 32 or 256 blocks, a lost book mostly takes the snapshots with it, and a counterfeiter sends chunks unasked. Both plants also remove the check of a replay's headers, which refutes most false books by itself. They are caught at seeds 5 and 16, as books that never come.

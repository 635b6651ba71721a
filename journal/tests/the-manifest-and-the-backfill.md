# Tests that changed with the manifest and the backfill

[They have been reviewed](review-of-recovery-and-speed.md). [The design](../decisions/recovery/manifest.md) says why.

| Test | What became of it |
|---|---|
| `node/disk_test.go`, `format_test.go`, `copies_test.go` | `datadir/folder_test.go` has their cases by the manifest. A kill at each step of a move replaces the one on `returning`. An empty `replaced-*` is no longer made |
| `TestAKillWhileDataIsMovedDoesNotPartTheStores` | The same kills, with the move in the manifest. a55afadd's half moves are in `TestWhatA55afaddLeftHalfMovedIsFinished` |
| `archive/restored_test.go`, `TestAFalseHeaderInARestoredCopyDoesNotHideItsBlocks` | Deleted with the check on each read. No node runs on such an archive. `TestNoByteOfAFetchedBlockGoesUnchecked` and `TestRetiredKeysCannotForgeARestoredCopysPast`, now through the backfill, cover its items |
| `TestARestoredLedgerMustBeTheOneThatItsCommitProves` | The same four cases. The last goes through the graft |
| `TestARestoreSaysWhatSurvivesAndKeepsWhatTheDiskHad` | It requires a graft in place of `replaced-*`. A restore that is cut short is now finished, and not refused |
| Tests that put a folder in `data/` | They list it in the manifest, or use `restore --past` |
| `TestNoRecordIsTakenAloneWhileAPeerMayHaveItsBlock` | **Weaker.** A record is now taken alone at once, where a rescue did that after 4 s. The new test requires that the block is still fetched, and is not called gone |
| `signed_hashes_test.go` | `vouched_test.go`. Forged signatures are left to package vouch's own test, which has fewer kinds of them |
| `TestWhatNoCommitProvesIsNotTakenFromOnePeer` | It lists the finished orders as lacking too |
| `TestTheEndOfAnEarlierPassDoesNotFinishABackfill`, `TestLiarsThatStall…`, `TestOldBlocksThatFewHold…`, `TestEveryPartOfTheNewestHeights…`, `TestAHoleTooLargeForOneAnswer…` | Written again for rounds. The last now requires that no lost file is read |
| `storage/migration_test.go` | The move is offline, so the tests of reading and writing during it are gone. The power cut after each share stays, with tombstones |
| `TestBorrowedCandlesAreNotCountedTwiceByTheLastRelease` | Deleted. 0.2.0 no longer runs on this release's data |
| The trial `rolling` | All but one validator go by way of a55afadd. `rolling-third` now also goes back once |

`TestAReceiptOutlastsItsHeadersAndItsSigners` now takes the old headers from the heir too. A new book comes with the records since its snapshot, so the heir had got them back, and the test's own premise failed. The late observer still gets the receipt with no header.

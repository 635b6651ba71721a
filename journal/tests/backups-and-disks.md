# Tests that changed with backups and the log of batches

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestTheGuideCopiesWhatLinksPointTo`, `…GivesTheValidatorWhatItRestoresBehindALink`, `…CopiesAndRestoresAroundWhatAStoreHasSetAside`, `…RestoresAnArchiveWhateverTheDiskHas`, `…RestoresAllOfAValidatorsCopy` | Deleted with the shell programs that they ran on made-up folders | `TestARestoreSaysWhatSurvivesAndKeepsWhatTheDiskHad` has their cases on a real node's data: linked `data/` and stores, disks with no archive, owners, what was set aside, and a bad copy that replaces nothing. `TestAStoreThatIsNotMountedIsNotPassedOver` and `TestABackupOfKeysHas…` have the backup that fails. `TestTheOperatingGuide` runs the new steps |
| `TestACopyWhoseBookIsOlderThanItsLedgerKeepsSomeOrders` | It was bug 808's expected failure. It is now `TestATornCopyThatLacksABlocksBatchesEndsInAResetAndNoWrongBook` | It asserts the stated bound. No design can pass the old one |
| `TestACopyWhoseBookIsOlderThanItsBlocksKeepsEveryOrder` | The test now puts the later batches where an earlier release kept its twin | The node no longer writes twins, and must still read them. The rest is unchanged |
| `TestAnOlderLogTakesTheCutsAfterItsCheckpointFromItsTwin` | Replaced by `TestALogOfTheLastReleaseTakesWhatItLacksFromItsTwin` | Its files were written by a55afadd's code |
| `TestFilesThatAreWrittenOverDoNotAllGrowToTheLargestCut` | Deleted with `bestFit` | Segments have one size. The two tests that count files remain |
| The other tests of `cutlog` | Each record gets a segment, and damage goes to the new offsets | The same assertions |
| `TestASecondPowerCutDuringTheReplayLosesNothing`, `TestADamagedOrOldSavedBookIsHarmless` | They find a batch's bytes by its place in a page, and not in a file | The old flip would now hit padding. The new one hits every page |
| `TestADraftIsSyncedAsItIsWritten` | Replaced by `TestAVoteNeverQueuesBehindBulkWrites` | It allowed 8 MiB dirty in a draft. The new one allows 3 MiB, also for volumes, tables and logs, and bounds a sync's wait |

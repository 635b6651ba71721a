# Tests that changed with the store's ID, untied blocks and recorded anchors

| Test | What changed | Why it is as strict |
|---|---|---|
| All that save to a cold store | They get it from `coldtest.Adopt` | A store that has not been adopted takes nothing. No assertion changed |
| `TestAStoreThatIsReplacedWhileEmptyIsMarkedOnceFilesHaveMovedThere` | Replaced by `TestAStoreThatIsReplacedIsUsedOnceItIsAdopted` | It required bug 1860. The new one requires that nothing moves before the command, and then the same go-ahead |
| The tests of the mark | They wait for, or remove, `store-id` in place of `marked-store` | That file now says that the disk remembers a store |
| `TestACopyFromBeforeWhatIsGoneIsALastResort` | Replaced by `TestACopyFromBeforeWhatIsGoneIsTakenOnceItIsImported` | It required bug 916. The new one requires a gap first, and the same blocks after the import |
| `TestGivenUpBlocksAreNotTakenOnTheirCommits`, `…AfterManyLongerHalts`, `TestATrueEmptyBlockIsTakenThoughItIsDatedWithinAPause` | The true block below a hole is required after an import, and no longer before | That is the changed promise. The first two also require that it is not taken before |
| The backfill's tests of holes | Their fixtures vouch for a hash that two of the three peers have, as validators do. `blocksFrom` goes up to the chain's head | No assertion changed |
| The tests of book sync that sign an anchor or a checkpoint | Their networks are founded with protocol 3 | Only there do signatures prove anything. The code that fetches a copy is the same in both, and `recorded_test.go` has the proof of protocol 4 |
| `TestTheLastCopyIsTakenThoughItsSignerRetiredDuringTheStall` | An expected failure, replaced by `…ItsVoterRetiredDuringTheStall` | The same stall, under protocol 4, with real votes |
| `TestALiarCannotKeepOthersFromTheLastHonestBook` | Its three cases are of protocol 3. Two more are of protocol 4 | Its liar withheld signatures, and must now withhold votes |
| `TestOneHonestBookIsEnough`, and the three tests of a book that jumped or came as a copy | They wait for an anchor by its height, or keep the next from coming by withholding votes | An anchor no longer has signatures. No assertion changed |
| `TestWhatWasPassedOverForALostRecordIsFetchedOnceThatIsBack`, `TestTheDiskDoesNotCallAHeightWithALostRecordSought` | No peer gives the lost blocks | They would now be fetched again before the test began |
| `TestAValidatorWhoseStoreLacksFilesMakesNoOtherSpare` | The missing files are those of the history | A node now replaces lost finished orders by itself. No assertion changed |

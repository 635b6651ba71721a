# Tests that changed with the store's ID, untied blocks and recorded anchors

| Test | What changed | Why it is as strict |
|---|---|---|
| All that save to a cold store | They get it from `coldtest.Adopt` | A store that has not been adopted takes nothing. No assertion changed |
| `TestAStoreThatIsReplacedWhileEmptyIsMarkedOnceFilesHaveMovedThere` | Replaced by `TestAStoreThatIsReplacedIsUsedOnceItIsAdopted` | It required bug 1860. The new one requires that nothing moves before the command, and then the same go-ahead |
| The tests of the mark | They wait for, or remove, `store-id` in place of `marked-store` | That file now says that the disk remembers a store |
| `TestACopyFromBeforeWhatIsGoneIsALastResort` | Replaced by `TestACopyFromBeforeWhatIsGoneIsTakenOnceItIsImported` | It required bug 916. The new one requires a gap first, and the same blocks after the import |
| `TestGivenUpBlocksAreNotTakenOnTheirCommits`, `…AfterManyLongerHalts`, `TestATrueEmptyBlockIsTakenThoughItIsDatedWithinAPause`, `TestValidatorsGetBackThePastThatOneHasSetAside` | The true block below a hole is required after an import, and no longer before | That is the changed promise. The first two and the last also require that it is not taken before |
| The backfill's tests of holes | Their fixtures vouch for a hash that two of the three peers have, as validators do. `blocksFrom` goes up to the chain's head | No assertion changed |

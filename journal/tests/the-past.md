# Tests that changed with the store's ID, untied blocks and recorded anchors

| Test | What changed | Why it is as strict |
|---|---|---|
| All that save to a cold store | They get it from `coldtest.Adopt` | A store that has not been adopted takes nothing. No assertion changed |
| `TestAStoreThatIsReplacedWhileEmptyIsMarkedOnceFilesHaveMovedThere` | Replaced by `TestAStoreThatIsReplacedIsUsedOnceItIsAdopted` | It required bug 1860. The new one requires that nothing moves before the command, and then the same go-ahead |
| The tests of the mark | They wait for, or remove, `store-id` in place of `marked-store` | That file now says that the disk remembers a store |

# Tests that changed when the log was compressed and warming was deleted

Nobody but their author has reviewed these yet. [The decision](../decisions/storage/write-less.md) says why.

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestABatchIsWrittenOnceHoweverManyCutsReadIt` | It counts the batch's compressed bytes on the disk | They must still be there exactly once |
| Four tests of `cutlog` that set the log's limit | They set both of the limits into which it was split | Each has the value that it had |
| `TestATornCutIsSavedAgain`, and the callers of `savedbook.Store.Begin` | A type, and an argument | Nothing else differs |
| `TestTheHeapMayGrowThroughWarmMemory`, `TestALightlyLoadedNodeWarmsNoMemory`, `TestTheReserveIsWarmedByDegreesAndOnlyWithMemoryToSpare` | Deleted | So is the warming |
| The simulator's plant `save-is-not-synced` | It takes the sync out of both of the archive's commits | There was one |
| `5-evidence-flood.patch`, and the simulator's edits of the period and of `runtime.GC` | A line of context, and two files' names | They plant the same |

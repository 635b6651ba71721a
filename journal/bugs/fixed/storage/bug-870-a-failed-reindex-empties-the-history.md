# Bug 870: a reindex that failed emptied the history, and it failed on relative paths

**Status: fixed.** The test of the operator's tools found both.

**The cause.** A rewind trusted references to a cold store. A stream then tried its first stored block for ever. The command took the config before its paths were resolved.

**The fix.** A rewind reads every stored block before it deletes anything. A running stream leaves what the store does not give as a hole, and mends it later. The command uses the resolved settings; no other took a path from the raw config.

**The cost.** A reindex reads the store twice.

**The tests.** `TestAReindexWithoutItsStoreDeletesNothing`, `TestANewIndexTakesNewBlocksWhileTheStoreIsDown`, `TestCommandsReadAStoresCredentialsAsAStartDoes`.

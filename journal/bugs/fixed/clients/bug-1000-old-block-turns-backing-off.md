# Bug 1000: a fast clock or a trailing EVM node turns the check of backing off

**Status: fixed.** Found by the test of clients and connectors. With its clock 65 s ahead, a program paid 40,000 that no tokens backed, and logged nothing.

**Cause.** A reading was skipped, as a success, if the latest block was over a minute old by the program's clock.

**Fix.** The reading is always made. Age does not matter in itself: an old block misleads only if it lacks deposits that the ledger has credited. So a shortfall is excused only if the block is old enough to
raise `BridgeChainStale` and the ledger has credited the next deposit's number. That is a failure of the loop, and the program signs no batch while it lasts.

**Options.** To excuse nothing would have a node that is syncing lock the bridge. To excuse on the next number alone would let a thief turn the check off by crediting it.
To lock whenever there is no reading would lock a program that reaches only its peers.

**Test.** `TestBlocksThatLookOldDoNotTurnOffTheCheckOfBacking`.

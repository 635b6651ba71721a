# Bug 1073: an observer that prunes refuses `userFills` to new accounts

**Status: fixed.** The test of clients and connectors found it. An observer with `keep_blocks` joined an older network. `userFills`, and `halyard fills`, failed with `not_kept` for an account that was opened afterwards.

**Cause.** Hyperliquid's lists are refused while they reach into a gap, and this gap was never to be fetched. Separately, `halyard fills` dropped what it had found when a step back met pruned blocks.

**Fix.** The index tells such a gap apart. A snapshot, or a list that names no start, goes back only to the end of it, as it does to the end of what has been pruned. So a list never has a hole.
`halyard fills` stops where the blocks do, and says that more may exist.

**Options.** To call the gap `pruned` would have given lists with a silent hole, if the node had history from before it. To raise the index's floor would have deleted that history.
The native API still calls the gap `missed`, so that clients ask another node. A `startTime` before the gap's end is still refused, since the list would not be what was asked for.

**Cost.** Such a list is read twice. At such a node it may be shorter than at others.

**Shown by** `TestAGapIsForgoneOnceItsBlocksAreTooOldToBeFetched`, `TestTheLatestEventsGoBackToAGapThatWillNeverBeFilled` and `TestAListOfFillsStopsAtPrunedBlocks`.

[Bug 1452](bug-1452-lists-cut-at-a-gap.md) has since replaced this fix and its tests.

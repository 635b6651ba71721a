# Bug 865: a slow cold store stops recent answers, and `halyard cancel`

**Status: fixed.** The test of restores found it. With a bucket that took 2 s a read and 16 traders who listed old fills, `GetAccount`, `GetOpenOrders`, `GetDepth` and `GetWithdrawal` were refused with `overloaded`, and `halyard cancel --all` failed.

**Cause.** A query held one of the node's four turns while it waited for the store. So did searches for an order, replays and Hyperliquid's `/info`. `GetWithdrawal` also tried the stored block before the receipt on the node's own disk.

**Fix.** A query runs under a context that forbids the store (`coldstore.Forbid`). If it turns out to need the store it fails at once, gives up its turn, and is run again among four turns that serve only the store.
Streams and sessions know their height, and go straight to those turns. A receipt whose block has moved is read from the disk.

**Options.** A query could give up its turn in the middle of the read. But it would then queue while it held the index's lock and an iterator. To choose the queue beforehand fails for history, where only the walk shows whether a page reaches a bundle.

**Cost.** A query that reaches the store repeats its local part. Four more reads may use the cores at once.

**Shown by** `TestOnlyWhatIsInTheStoreWaitsForItsTurns` and `TestHistoryInTheStoreIsWhatHappened`. In the first case all four answers now come within 30 ms.

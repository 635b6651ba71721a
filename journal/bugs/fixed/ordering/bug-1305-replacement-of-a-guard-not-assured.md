# Bug 1305: a reduce-only or triggered replacement was called received on one process's word

**Status: fixed.** It broke P51.

The check of the record found it. A validator whose links were cut, or that was killed at once, called such a replacement received within milliseconds. A taker that came 4 s later filled the old order.

**Cause.** One test, `HasCancel`, answered two questions: whether something of an envelope acts when it is split, and whether its sender relies on the receipt. These replacements are never split, so nothing waited for them.
For the same reason a validator could leave one to another lane, against the manual.

**Fix.** `EndsOrders` answers the second question. The gate, admission's marks and standby, the batches that await assurance and an observer's inquiries use it. Whatever splits an envelope still uses `HasCancel`.
An observer still forwards such a replacement in line with the account's orders, since it would otherwise overtake the stop that it moves.

**Cost.** The receipt for moving a stop takes as long as a cancel's. A batch with one goes directly to all peers, within the lane's quota.

**Tests.** `TestAReplacementThatCannotBeSplitIsAssuredLikeACancel`, `TestAReplacementThatCannotBeSplitIsAssuredBeforeItCommits`, `TestAReplacementThatCannotBeSplitIsNotLeftToAnotherLane` and `TestABlockAssuresAReplacementOnlyIfItTakesItWhole`.

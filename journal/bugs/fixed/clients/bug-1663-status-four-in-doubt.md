# Bug 1663: `halyard order` exited with 4 when it could not tell whether anything was done

**Status: fixed.** The fourth check of the record saw it once in 2,700 commands: nothing was done, and the status was 4. It broke P99.

**Cause.** The fix of [bug 196](bug-196-status-one-after-a-twaps-self-trade.md) reads the blocks of an order that filled nothing, in search of a self-trade. If it could not, it gave 4, which says that something was done.

**Fix.** It gives 3, unless it has already seen a removal.

**Cost.** None. A script must not repeat the action after either status.

**Test.** `TestAnOrderWhoseBlocksCannotBeReadHasAnUnknownOutcome`.

# Bug 1642: at the block that resets the book, nodes served the charter before

**Status: fixed.** Found by the fourth check of the record. It is what was left of [bug 1060](bug-1060-old-terms-in-empty-blocks.md).

**How it showed.** A charter began in the empty blocks before a reset. At the reset's height `GetMarkets` went back to the old fee, and called a settled market live (P161). No fill paid a wrong fee.

**The cause.** A reset enters the charter but amends no market. `State.AsOf` compared only the charter, and so took the state to be up to date.

**The fix.** `AsOf` also makes its view after a reset whose markets lag. No root changes, so it holds under every protocol.

**The cost.** Until the next block that is not empty, each query copies the markets, as it does in the empty blocks before.

**The test.** `TestAResetServesTheCharterThatBeganInTheEmptyBlocksBeforeIt`.

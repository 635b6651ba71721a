# Bug 819: a price source keeps a dead connection

**Status: fixed.** Found by the test of the bridge. One lost HTTP/2 connection left 40 markets of 40 stale.

The cause, the fix and the test are those of [bug 817](../bridge/bug-817-dead-connection-to-the-evm-node.md). The connection is now given up within 10 s.

# Bug 3004: going back to a55afadd in one stop dropped every resting order

**Status: fixed.** Found by the test of upgrades, on real validators.

**How it showed.** All validators stopped cleanly under protocol 3, and started on a55afadd. After 27 s the book was reset, and 102 open orders were gone.

**Cause.** a55afadd reads neither a delta nor the cut log's segments, so it needed a peer with a book.

**The fix.** Before protocol 4, a clean stop writes a whole checkpoint of the book's present height, and a file in the old form for each later cut. Those are the block that the book had yet to follow and any that was still being decided. Going back to 76b2f28f needs nothing: that was tried with all four validators at once.

**What it cost.** Such a stop writes the whole book once, and the batches of a block or two a second time. No vote waits for either.

**What is left.** A validator that was killed must be started on this release, and stopped, before it goes back. A mark that made a55afadd refuse such a disk was considered. The old `halyard check` is run beside the running node, and would refuse that mark too.

**Test.** `TestAllValidatorsOfProtocol3CanGoBackInOneStop`, which was seen to fail without the fix.

# Bug 3907: a node with no data adopted a bare mount point as its cold store

**Status: fixed.** It was among the known issues of 76b2f28f.

**How it showed.** It moved blocks there and deleted its own, and the mount later hid them.

**Cause.** The store's ID was only in `data/MANIFEST`, so such a node took any folder for its first store.

**The fix.** The ID is also in `cold-store-id`, beside the keys and in their backup. A node whose data has no ID adopts only a store that gives that one. `halyard recover` counts any other as unread.

**What it cost.** A node that has lost its store together with its data now needs `halyard adopt-store`. A backup of the keys from before this release has no ID, so it should be taken again.

**Test.** `TestANodeThatHasLostItsDataAdoptsNoBareMountPoint`, which was seen to fail without the fix.

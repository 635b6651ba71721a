# Bug 4232: keys that lacked the cold store's ID let a node adopt a bare mount point

**Status: fixed.** Found by the second test of restores, on real validators. 76b2f28f has it too.

**How it showed.** The keys were backed up after a store was named, but before the start that adopted it. The machine was lost, and the new one moved blocks to the unmounted folder, with no warning.

**Cause.** A home without `cold-store-id` was taken for one that had never had a store.

**The fix.** A restore of keys whose config names a store leaves an empty `cold-store-id`, if there is no other. The node then adopts only a store that gives a validator's mark. That also covers the backups of 76b2f28f, which a warning at the time of the backup would not.

**What it cost.** After such a restore, a store that no validator has used needs `halyard adopt-store`, as `status` says. That includes an observer's own store. A wrong prefix that another validator uses still passes.

**Tests.** `TestANodeWhoseKeysLackTheStoresIDAdoptsNoBareMountPoint` and `TestARestoreOfKeysSaysThatItsStoreIsUnknown`. Both were seen to fail without the fix.

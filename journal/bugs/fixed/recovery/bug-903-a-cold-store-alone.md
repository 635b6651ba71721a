# Bug 903: a cold store alone gave nothing back

**Status: fixed.** It was known from [the work on rescues](../../../decisions/recovery/rescuing-the-past.md), and stated as a limit.

**The cause.** The references to a store's files, and values under 256 bytes, were only in `data/`.

**The fix.** Small values get a copy in a volume as their blocks are gathered or fetched. A node goes through its older blocks once more for that. `halyard reclaim` lists the store, reads each volume's keys, and makes an archive of references, which the rescue treats as any other copy. So nothing in the store is trusted.

A manifest for each volume was not needed, since frames carry their keys, and it would not have covered the files that are stored already. It is a command, and not done unasked, because it downloads the whole store and needs the right to list it.

**The cost.** A few hundred bytes a block in the store at most, and one pass over the old blocks' keys after the upgrade, during which the engine prunes nothing.

**The tests.** `TestAColdStoreAloneGivesItsBlocksBack`, `TestAVolumeGivesItsReferencesAgain`, `TestABucketListsItsFiles`.

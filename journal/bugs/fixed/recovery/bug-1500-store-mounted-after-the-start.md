# Bug 1500: a go-ahead reverted the blocks of a store that was mounted after the start

**Status: fixed.** Found by the third test of the fixes to signing.

Four validators went back to block 120, and started with an empty mount point. The store, with blocks up to 194, was mounted 8 s before the go-aheads. Those were taken, and fills were reverted.

**Cause.** The store was searched once, and an empty folder counted as an empty store.

**Fix.** Bugs 1201, 1206, 1430 and 1431 each patched a case. There is now one rule, in `checkSearched`: a validator in doubt goes on by a go-ahead, its own or [its peers'](bug-1501-refusers-sign-the-second-chain.md),
only if each place that may hold later blocks has been read or [given up by name](bug-1502-any-give-up-covered-the-store.md), and each block found there is given up.
The store is read anew for each such decision, and counts as read only if it gives every file that the archive moved there.

A search may outlast the 5 s for which a go-ahead waits. It then serves the next try, within a minute of its end. Otherwise a large store could never be searched in time.

**Cost.** Each go-ahead takes about three ranged reads for each stored file. A store that has lost or damaged any file of the archive, however old, needs `--give-up-store`.

**What is left.** [Bug 1600](../../open/bug-1600-an-older-copy-of-the-store.md). Copies are still read only at the start, and one that appears later asks for a restart.

**Tests.** `TestAnEmptyMountPointStopsAGoAhead` and `TestEachGoAheadHasAFreshSearch`.

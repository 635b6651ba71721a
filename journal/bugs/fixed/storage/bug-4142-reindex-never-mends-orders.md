# Bug 4142: reindex could not mend the orders' history after a store had lost a file

**Status: fixed.** Found by the test of the operator's tools.

**How it showed.** `halyard reindex` exited with 0, but `ListOrders` was still refused, and the node never had its whole past again.

**Cause.** The stream of orders went back only as far as outcomes are kept. Every file in a cold store is older than that.

**The fix.** A reindex also takes the filled orders back as far as the archive has their endings. The unfilled orders of that time stay in place, and a stored time says from when they are to be read again, so a reindex that is cut short goes on rightly. It fails if history still lies in a lost file. The salvage of a damaged index is unchanged.

**Cost.** A reindex reads the endings of the whole chain twice: once to see that they are there, and once to index them.

**Tests.** `TestARebuildMendsFilledOrdersThatAreOlderThanTheOutcomes`, seen to fail without the fix. The script that found it now passes, and so does its control.

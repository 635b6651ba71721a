# Bug 4125: an observer brought back an order from a halt

**Status: fixed.** Found by the test of clients.

**How it showed.** A stock bot sent one IOC to an observer as the validators froze for 15 s. It filled 24 to 72 s after the halt, far from the index.

**Cause.** The observer offered it again for up to 330 s, until an upstream took it for the new request of a counter.

**The fix.** An observer offers an order for 5 s, which is as long as it could wait at a validator. A validator notes when it first read a wallet's nonce, even if it refused the request, and a copy is as old as that.

**Cost.** If no upstream takes the order in 5 s, its answer is held until no block can take it. A forwarded request that is over a second old has its signature checked even in an overload.

**Tests.** `TestACopyOfARequestIsAsOldAsTheFirst`, which was seen to fail without the fix. The script that found it now passes, and so does its control.

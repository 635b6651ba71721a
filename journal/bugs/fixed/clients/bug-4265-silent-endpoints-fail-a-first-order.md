# Bug 4265: three silent endpoints failed a new client's first order

**Status: fixed.** Found by the second test of admission, in TypeScript by running and in Go by reading.

**How it showed.** With three silent endpoints at the head of the list and four healthy ones after them, the first order failed with `unreachable`.

**Cause.** A client sought its first block from one endpoint at a time, for 2 s each. Since the fix of [bug 3050](bug-3050-stale-order-after-a-slow-start.md), that counts against the order's 5 s. Only a waiting cancel made it ask all nodes at once.

**The fix.** Every start that is late asks all nodes at once, in both clients. A cancel then starts from the best block that any proved. Anything else asks for the last block again, beginning with that node, so an order's expiry comes from a block that has passed the same checks as before.

**Cost.** A client whose start is late makes two more small calls to each endpoint.

**Tests.** `TestANewClientsOrderPassesManySilentEndpoints`, and TypeScript's "a new client starts without waiting for each silent endpoint in turn". Both failed before the fix. The script that found it now passes, and so does its control.

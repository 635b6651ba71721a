# Bug 3918: a new client proves a given-up block from one stale node

**Status: open.** The test of the clients' record showed it on real programs.

**How it shows.** After a rollback, an observer that had been cut off still served a given-up fill and a receipt for $5,000. A new TypeScript client that knew that observer and all four validators proved the receipt. `receipt verify` with no node passed it too.

**The cause.** A given-up block keeps its valid commit. Only a later header tells that it was given up, and a client asks one node at a time. [The proof](../../impossible.md) covers only a client that can hear nobody else.

**What was tried.** Nothing yet. A client could hear over a third of the validators before it believes its first block.

**The test.** `TestANewClientRefusesAGivenUpBlockFromOneStaleNode` is the expected failure. It gives the Go client one stale endpoint and four current ones.

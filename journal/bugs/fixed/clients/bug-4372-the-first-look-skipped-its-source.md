# Bug 4372: a new client's first look left out the node that it had asked

**Status: fixed.** The test of the newest fixes found it, on real programs. [The fix of bug 3918](bug-3918-a-new-client-proves-a-given-up-block.md) left it.

**How it showed.** A new client knew a healthy validator and a stale observer. It fetched an old, true receipt from the validator, and then proved a given-up one for $5,000 from the observer.

**Cause.** The look asked only the other nodes, as if the first had shown all that it knew. But an old block says nothing of later restarts, and the look is made only once.

**The fix.** It asks every node.

**Tests.** `TestANewClientLearnsOfARollbackFromTheNodeThatGivesItsFirstBlock`, and its twin in `timeline.test.ts`.

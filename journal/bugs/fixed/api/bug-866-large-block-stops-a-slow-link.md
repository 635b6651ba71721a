# Bug 866: one large block stops a client on a slow link for good

**Status: fixed.**

The test of the shipped clients found it. 5,000 of an account's quotes filled in one block, at 1 Mbit/s. After 130 s neither client had heard of any, and no later ticket ended.

**Cause.** Only a whole block counted as progress, and the patience stopped doubling at 16 s. Each validator began the block again.
An order whose receipt waited behind the block ended the session even sooner.

**Fix.** From the third attempt that runs out of time at one height, both clients ask that validator for its newest block. If it answers and has the height, the attempt's time counts as *wasted*.
The next validator gets a *grace* for its first block: twice the wasted time, divided by f+1, and at most 10 minutes. The first block that arrives clears it.
While a session has a grace, orders go by calls of their own.

**Other options.**

- Letting the patience double without end would let an outage, in which attempts fail at once, leave a client that waits for hours on the next silent node.
- Counting bytes as progress would let a liar hold a client by trickling, and a browser's WebSocket does not show them.
- Pages within a block, with a cursor to resume at, would waste nothing. That changes the session's messages, and would not help against nodes of the last release.

**Cost.** The client recovers, but not quickly. In that case the TypeScript client had every fill after 47 s, for 24 s of data. By the formula, it takes two or three times the block's own time with four endpoints, and about ten times with sixty.
Liars that answer calls and withhold a stream can make it about a quarter slower to get past 19 of them in a row.

**Tests.** `TestABlockThatTakesFarLongerThanThePatienceArrives`, and its namesake in `follow.test.ts`.

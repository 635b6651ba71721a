# Bug 1970: floors called a cancel received that its block could find too soon

**Status: fixed.** [The first check of protocol 4](../../../runs/reviews/first-check-of-protocol-4.md) found it by reading. A test of gossip showed the receipt. It was not tried on real processes.

**Cause.** Floors make a block read a cancel's batch. But a block does nothing for a cancel whose ID is over `nonce_ahead_us` after its date, so a later taker could still fill the quote. There were two ways:

- The trader's clock is 2 to 5 s ahead, which the gate allows. A liar dates its cut up to 3 s back, which witnesses allow.
- The clocks of the trader and of its validator are both fast. [Bug 1312](bug-1312-cancel-committed-too-soon.md) gave that as its bound, but P51 has no such assumption.

**Fix.** Floors give a receipt only if the earliest date of a block that reads the batch is late enough. That is the last cut's date, or in a stall that date and the time since, less 4 s.
Neither uses the origin's wall clock. Any other cancel is floored as before, and its receipt waits for the book.

| Option | Verdict |
|---|---|
| Go by the last cut's date alone | It assumes nothing, but no cancel would get a receipt once a stall has lasted 5 s |
| Go by the origin's clock | It leaves the second way open |
| Have a block heed a cancel however far ahead | The book would have to remember its marks for as long |

**The bound.** Once the last cut is over 4 s old, the rule trusts that an honest witness's clock is at most a second behind the chain's.

**Cost.** If a block took over a second to commit and a stall follows, cancels from about 4 s into that stall get `unknown_outcome`. They are still carried.

**Tests.** `TestFloorsGiveNoReceiptForACancelThatItsBlockMayFindTooSoon` and `TestACancelThatItsBlockFoundTooSoonGetsNoReceiptBeforeTheBookHasFollowed`. Both failed before the fix.
For them the ledger of `claims_test.go` gained a date and the usual `nonce_ahead_us`. No assertion there changed.

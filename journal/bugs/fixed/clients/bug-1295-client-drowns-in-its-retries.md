# Bug 1295: after an outage of 8 s, a busy TypeScript client drowns in its own retries

**Status: fixed.** The retries are bounded. A client with no processor time to spare is still slow to recover.

The test of clients found it. A maker sent 80 replacements a second. For over 40 s after its link's return none was placed, and it had 500 to 700 files open.

**Cause.** Each parcel was retried on its own timer, in its own call. Each stale replacement added a cancel under its own signature.

**Fix.** Retries, and the signing of the client's own cancels, happen at eight moments in a row and then ten times a second. All that is due shares those calls.
While no validator answers, new orders join them. A cancel's first offer never waits.

**The case.** The tester's bot never began a new chain, since its callback set another iteration's variable. That showed only once [broken chains were dropped](../matching/bug-1290-replacement-of-an-unseen-order.md), and a copy mends it.
In three runs the maker quoted again 9, 15 and 17 s after the link's return, with at most 160 files open. **The last is over the script's limit of 15 s.**
The four validators and the client shared three cores of a busy machine, on which the maker placed 114 to 275 of each 320 quotes before the outage. The one run with the old client could not be set up.
In a profile, signatures took the most time, and then the outbox, which still reviews every parcel at each answer.

**Cost.** With much to send again, a retry waits for up to 100 ms more. The Go client is unchanged, and was not tried.

**Test.** "The retries of a busy maker share a bounded number of calls", in `outbox.test.ts`. It allows 440 calls in 10 s, and the old client makes over 10,000.

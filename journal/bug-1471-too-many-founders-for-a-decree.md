# Bug 1471: a network that is founded with over 359 equal validators can pass no decree

**Status: open.** It is what the fix of [bug 1045](bug-1045-seats-end-decrees.md) left, and was first listed as a limit. The review of the promises judged it a bug. No network of that size has been run.

**How it shows.** A genesis may have 1,024 validators. With 360 equal ones a quorum is 241, and a decree with so many signatures is `malformed`. That network trades, but can never change a validator, a market or its protocol.

**The cause.** A decree travels in one envelope of 16 KiB, which has room for 240 signatures.

**Why it is no limit.** The manual says that a decree makes the next charter once operators with over two thirds of the power have signed it. Founding accepts such a network, and cannot be undone.

**Fixes to try.** Neither has been tried, for lack of time.

- Let a decree be larger, or come in several envelopes. That changes the protocol, so it cannot help a network that exists: it would take a decree.
- Refuse such a genesis, by the rule that bug 1045 gave changes of seats. That takes away networks which the last release could found, and which need no decree, as for a test.

**The test.** `TestEveryNetworkThatCanBeFoundedCanPassADecree` is the expected failure. Its control has 359 founders.

# Bug 1471: a network that is founded with over 359 equal validators can pass no decree

**Status: fixed.** It is what the fix of [bug 1045](../ledger/bug-1045-seats-end-decrees.md) left, and was first listed as a limit. The review of the promises judged it a bug. No network of that size has been run.

**How it showed.** A network could be founded with 1,024 validators. With 360 equal ones a quorum is 241, and a decree with so many signatures is `malformed`. That network trades, but can never change a validator, a market or its protocol.

**The cause.** A decree travels in one envelope of 16 KiB, which has room for 240 signatures.

**Why it is no limit.** The manual says that a decree makes the next charter once operators with over two thirds of the power have signed it. Founding accepted such a network, and cannot be undone.

**The fix.** `halyard genesis` and `halyard init` refuse such founders before they write anything, by the rule that bug 1045 gave changes of seats. The error names the cause and the number.
No edit of the powers gets round it, since the 240 strongest of at most 359 always have over two thirds.

| Set aside | Why |
|---|---|
| Refuse it in `CheckNew`, with the other checks of a new genesis | This was written first. But every node with an empty disk runs those, so a validator of such a network that exists could never have come back |
| A larger decree, or one in several envelopes | Not built. It changes the protocol, so it cannot help a network that exists: that would take a decree |

**The cost.** Nobody can found a network of 360 to 1,024, not even one whose powers were to be made unequal afterwards. One that an earlier release founded runs as before, with no decrees.

**The tests.** `TestNoNetworkIsFoundedThatCouldPassNoDecree` tries both ways to found one, and fails without the fix.
`TestEveryNetworkThatCanBeFoundedCanPassADecree` was the expected failure. It now requires that 359 founders are accepted and pass a decree, and that 360, whose decree cannot be read, are refused.

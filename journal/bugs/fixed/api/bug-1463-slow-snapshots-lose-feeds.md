# Bug 1463: subscriptions behind slow snapshots go unanswered until a stock client forgets them

**Status: fixed.** A lead of the second test of clients, by reading.

**How it showed.** In a test that held up one snapshot, the subscription behind it had no answer in 60 s. `@nktkas/hyperliquid` forgets one after 10 s, as bug 1281 showed. It was not run against real nodes with a slow store.

**The cause.** A socket's snapshots are made one at a time, and each acknowledgement was sent with its snapshot.

**The fix.** Once a subscription has waited 7 s, all in the line are acknowledged, and their events are held until their snapshots are made. If one is then refused for good, the socket ends with the reason.
To close the socket at 7 s would meet the same wait on each new one. To acknowledge always at once would keep a client from matching a refusal to its request.

**The cost.** After such a wait, an acknowledgement is not followed at once by its snapshot, and may pass the answer to another topic's unsubscription.

**The tests.** `TestSubscriptionsBehindASlowSnapshotAreAcknowledgedAndMissNothing` and `TestASubscriptionThatFailsAfterItsAcknowledgementEndsTheSocket`.

# Bug 1281: after a reconnection, a bot with many feeds loses the last of them

**Status: fixed.** Found by the test of clients.

**How it showed.** A maker had 122 subscriptions at an observer 100 ms from its upstream. After one dropped socket the node took 17 s to acknowledge them.
`@nktkas/hyperliquid` forgets those that take 10 s, so the bot never heard of its orders or fills again.

**The cause.** A socket's subscriptions are answered in order, and each asked for a read index of its own.

**The fix.** One confirmation serves every subscription that had arrived before it was asked for.

**The cost.** None. A socket whose snapshots alone take over 10 s, as from a slow cold store, would meet the same client's limit. That is [bug 1463](bug-1463-slow-snapshots-lose-feeds.md).

**The test.** `TestSubscriptionsThatWaitTogetherShareOneRoundTrip`.

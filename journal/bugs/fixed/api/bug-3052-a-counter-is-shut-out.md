# Bug 3052: after a pause, a bot that counts its nonces could place nothing for minutes

**Status: fixed.** Found by the test of stock bots.

**How it showed.** Three wallets shared one counter. After a pause of 3 s their validator refused 525 orders in 267 s as held up.

**Cause.** The gate knew a counter by steps of at most 2, and dated all other requests by their nonces.

**The fix.** The guess is gone. A request that may have an old nonce is dated by when this node first read its wallet's nonce or a higher one. For 2 s after the validator was frozen, it is dated from the start of the freeze. Other envelopes keep the date of their nonce, since only that shows that a shed order has been sent again, or has waited in its sender's buffers. Their window is 30 s, so a slow clock is not shut out for long.

**Cost.** A wallet's order that was held up before it reached the node passes for new. In protocol 5 that is so only of one that asks for old nonces. In protocol 4 it was so of every wallet, which was [bug 4261](bug-4261-a-wallets-order-outlives-a-halt.md).

**Tests.** `TestACountersRequestIsTakenToBeNewWhateverItsStep` was seen to fail without the fix. `TestARequestThatMayHaveLainInAFrozenValidatorsSocketIsNotTakenToBeNew` holds the rule for a freeze. The script that found it passed under protocol 4, and so did its control.

# Bug 4261: in protocol 4, a wallet's order from a halt filled long after it

**Status: fixed.** Found by the second test of admission. The fix of [bug 3052](bug-3052-a-counter-is-shut-out.md) caused it.

**How it showed.** A bot whose nonces are its clock sent an order as a halt of 12 s began. Its link delivered it 10 s after the halt, and it filled 22 s after it was signed. Release 76b2f28f refuses it as held up.

**Cause.** The gate dated every request that may have an old nonce by its first coming. Before protocol 5, that is every wallet's.

**The fix.** Before protocol 5, the gate doubts a wallet whose last nonce came within 2 s of the clock, and whose next is over 4 s old and more than 2 higher. It also doubts a wallet whose first request here is over 4 s old but within the nonce window. While the doubt lasts, the wallet's requests keep the dates of their nonces. It lasts as long as that request was late, and 30 s at most, whatever the wallet sends meanwhile. A counter in use falls behind by degrees, and is never doubted.

**Cost.** A counter that stops while it is still on time, or meets a restarted node while it is under 30 s behind, can have its orders refused for up to 30 s after a halt. An order still passes for new if it was held up for under 4 s, if its wallet's clock is over 2 s slow, if it comes after the doubt has ended, or if it is the wallet's first at this node and is older than the window. A request's `expiresAfter` guards against all of those.

**Tests.** `TestAnOrderThatWasHeldUpIsNotTakenToBeNew` is back, and is stricter. It, `TestAWalletsFirstOrderThatWasHeldUpIsNotTakenToBeNew` and `TestACounterThatSeemsHeldUpSoonTradesAgainWhateverItsStep` were seen to fail without the fix. The script that found it passes, and so does that of bug 3052 under protocols 4 and 5.

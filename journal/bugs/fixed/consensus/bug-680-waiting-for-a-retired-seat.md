# Bug 680: a validator on an old disk waited for a retired seat

**Status: fixed.** The fix is 4139910c. The bug cost time, and broke P220's "nobody waits for it".

**How it showed.** In a storm with a cold store (seed 824187), a validator came back on a disk from before a change of seats, 56 blocks behind. It stood still for 51 s, until it was far enough behind to jump.

**The cause.** Its peers' engines no longer had its next block. A validator whose book has orders waits a minute for that block, unless every peer says that it is gone.
It counted the peers by the seats of its own height, and one of those had retired and been switched off.

**The fix.** A seat that has retired by the newest proven height need not answer. `TestARetiredPeerNeedNotSayThatABlockIsGone` holds it. With the same seed, the fix's author saw the storm go on after 9 s.

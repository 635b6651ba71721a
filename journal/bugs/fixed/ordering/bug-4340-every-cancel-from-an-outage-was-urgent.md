# Bug 4340: after a restart of all, every cancel from the outage was urgent

**Status: fixed.** Found by the runs on separate machines, in `power-twice.toml` on 60.

**How it showed.** Within 3 s of the start the lanes held 2.3 million units of work, and soon 3.3 million, which was all their credit. Every validator verified that beside its replay. Blocks then took 1.1 to 2 s each, and were cancel-only for 17 s. The first fill came 34 s after the power.

**Cause.** A validator that has just started doubts every order that was signed before, and a cancel of an order that may be open goes first. But no lane had taken the orders that were signed in the outage, and most cancels named those. Clients had also left a copy of each at one more validator every 2 s, and each validator carried its own.

**The fix.** A validator that has a saved book, and has missed no blocks, keeps such cancels until its book has caught up or a cut ends the halt. It keeps those of orders from the halt until their orders appear (`admission/outage.go`). A kept retry waits for a lane that has taken it up first.

**Cost.** A cancel that comes while the book is being read is answered `unknown_outcome`, where it could be called received. [The decision](../../../decisions/recovery/a-quick-start.md) has the gain.

**Tests.** `TestAfterAnOutageOnlyTheCancelsOfOpenOrdersAreCarried` and `TestAKeptRetryWaitsForTheLaneThatHasTakenItUpFirst`. The first form of the fix also held back a wiped validator's cancels through the pause, which the adversary's `-extra=wiped` showed in every seed. `TestAValidatorThatHasMissedBlocksKeepsNoDoubtfulCancelInAnOutage` covers that.

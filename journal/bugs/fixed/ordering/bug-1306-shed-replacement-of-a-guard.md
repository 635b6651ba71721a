# Bug 1306: `placements_shed` called a cancel received that no block would carry out

**Status: fixed.** It broke P51 and P117.

The check of the record found it. In a short halt, the plain replacement of a bracket's entry was answered "the cancels were received". The block left the entry, as it leaves every guard, and a taker filled it.
The same held for an envelope with a cancel beside the replacement of a stop.

**Cause.** Admission saw only the new order, and took any envelope that f+1 validators held, or that a block had taken, for assured.

**Fix.** Admission now knows which orders are guards: from the book, from a checkpoint, and from the lanes, where a replacement may inherit a bracket. An envelope that goes without its placements is assured
only if, for each replacement, both orders are known to be plain. Otherwise it is answered `unknown_outcome`, until it goes whole. An observer leaves that question to its upstream.

| Option | Why not |
|---|---|
| Let a split cancel end a guard | P58 forbids it |
| Always carry such a replacement whole | Its new order renews the right to priority, so an overload would have no bound |
| Answer `overloaded` | The envelope's other cancels must still be taken, and an order that has not been seen may be a quote |

**Cost.** In an overload, more envelopes get `unknown_outcome` in place of `placements_shed`: those that also replace an order which has ended or was shed. Admission keeps a key for each guard, and looks into that set for each outcome. The time was not measured.

**Tests.** `TestASplitReplacementIsAssuredOnlyIfABlockWillEndItsOldOrder` and `TestABlockAssuresAReplacementOnlyIfItTakesItWhole`.

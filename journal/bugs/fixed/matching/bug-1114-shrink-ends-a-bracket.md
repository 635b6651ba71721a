# Bug 1114: a shrink in the block of an entry's replacement ends the bracket

**Status: fixed.** The fix is part of protocol 3. Found by the test of protocol 3 and of Hyperliquid's feeds. The fix of bug 834 caused it, and no release had it.

**How it showed.** A shrink came before the replacement that it named, in one block. It was `done`, both entries were cancelled, and the exits were dropped.

**The cause.** The shrink judged the replacement as it was signed. That became an entry only later, and was then cancelled since it could not be shrunk.

**The fix.** The shrink looks at what the order will replace, also through other replacements of the block, and is refused if that is an entry.

**The cost.** It follows at most one envelope's worth of replacements, to bound the work. Beyond that, or if the shrink comes a block earlier, the replacement is cancelled on arrival, and has ended the old order.

**The test.** `TestAShrinkAheadOfAnEntrysReplacementLeavesItsBracket`.

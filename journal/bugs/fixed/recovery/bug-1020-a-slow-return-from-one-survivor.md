# Bug 1020: the chain took over 10 s to resume from one surviving disk

**Status: fixed.** The storm's seed 718544 showed it, once the past was no longer lost there. It broke P39 with 10.0 s on busy cores, and then with 10.4 s.

**The cause.** The logs of a third run gave three waits in a row. The wiped validators took 3 s to believe that the chain had halted, before they would jump. They then listened 3 s for later validators, and a round of 2.3 s failed while they had no book.

**The fix.** A validator with no block waits 1 s before that jump, since it has nothing to lose by it. Counting the time before the jump as listening was dropped: a commit that had been shown is forgotten at the restart, so that could have weakened the rule against forks. The seed then passed, in one run.

**The tests.** `TestAnEmptyDiskDoesNotKeepAHaltedChainWaiting`.

**Later.** The same case took 20.5 s on a very busy machine. The failed round is [bug 1711](../consensus/bug-1711-a-lone-book-offers-a-cut.md).

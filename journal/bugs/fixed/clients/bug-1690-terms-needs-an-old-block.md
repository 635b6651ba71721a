# Bug 1690: the Go client's `Terms` failed at a node that had jumped

**Status: fixed.** Found by the test of the fixes to rules. It came from the fix of [bug 1640](../ledger/bug-1640-margins-rise-after-a-halt.md), and is in no release.

**How it showed.** A market's margins had once been set with a time, and a pending decree set them again. At an observer that had just joined, `Terms` failed with `not_kept` until the charter began.
The bridge calls `Terms` before it credits deposits, so it would have waited too.

**The cause.** Overridden margins hold only if they began before the decree. A charter has no time, so `Terms` fetched the decree's block, and returned that error.

**The fix.** If no endpoint keeps the block, `Terms` works out every answer that some time of the decree would give, and takes the one whose margins `GetMarkets` serves.
The bridge reads its custodians and rules from the charters alone.

**Not chosen.** The oldest block that the node has bounds the decree's time only from above. That can prove that margins had not begun, but never that they had, which is the common case.
The ledger's time of margins is not in a `CharterProof`, whose layout is fixed.

**The cost.** In that case a lying validator can choose among margins that decrees have named. All else stays proved. If the margins change between the two questions, `Terms` fails once with `catching_up`.

**The test.** `TestAClientsTermsHaveOverriddenMarginsOnlyIfTheyBegan` now asks a node without old blocks too.

# Bug 1242: liars win two polls in a row, and a program that started late pays an unbacked withdrawal

**Status: fixed.** Found by the test of the bridge's fixes.

A program started in the second half of an unbacked payment's dispute period, among 60 validators of which 19 understated `custody`. It never locked, and claimed the payment.

**Cause.** Each reading drew six validators afresh, and liars won about 7% of the draws. Any two wins in a row, among hundreds of readings, cleared the payment for good.

**Fix.** All validators are asked after a start and after any short reading, until two readings in a row find enough. A draw can then only prolong a cover that all have confirmed,
and the first draw that liars lose ends it. Always asking all was rejected: the load grows with the square of the network. The median is still of those that answer.

**Cost.** While the contract is short every validator is asked, and a reading waits for the slowest: two seconds for one that hangs, and about nine for one that drags out every answer.

**Test.** `TestAMinorityOfLiarsNeverWinsAReadingWhileTheBackingIsInDoubt` in internal/bridge.

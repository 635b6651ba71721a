# Bug 1003: one lying validator makes an honest custodian lock the bridge

**Status: fixed.** Found by the test of clients and connectors. The first validator listed a credit at a height that does not exist, and the program locked over an honest refund.

**Cause.** The search stopped at its first error, and never came to another validator.

**Fix.** A height that nobody has is passed over. The search at a random validator runs whatever became of the first, which now has a time limit. Whether a number is credited is the word of most of seven validators.

**Test.** `TestAValidatorThatMisplacesACreditHidesItFromNobody`.

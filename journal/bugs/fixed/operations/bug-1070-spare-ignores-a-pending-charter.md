# Bug 1070: `--wait spare` passed though a pending charter needed the validator

**Status: fixed.** The test of the operator's tools found it. The chain halted at the charter.

**The cause.** Only the present seats were counted.

**The fix.** The others must also be a quorum under each pending charter.

**The cost.** A newcomer does not vote before its charter, and so does not count. A small network is then not spare until that has begun.

**The tests.** `TestAValidatorThatAPendingCharterNeedsIsNotSpare`.

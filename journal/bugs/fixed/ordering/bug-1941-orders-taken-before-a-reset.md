# Bug 1941: a validator with no book took orders that a reset then voided

**Status: fixed.**

**How it showed.** Envelopes were sent once each to four real validators, which were killed and lost their books. About one in six that was called received came to nothing. Those were sent up to 4.6 s after a kill.

**Cause.** A lane closes when its own batches have long been left out, or a quorum is silent. After a restart it has no batches, and empty blocks keep the quorum heard. The reset then voids all that was signed before it.

**Fix.** A validator with no book takes only cancels, deposits and the like, unless a cut from after its start has committed in the last 1.5 s (`mayAwaitReset`, in `admission/trouble.go`).

**Cost.** One that has just lost its book refuses orders until the next cut, and whenever cuts are over 1.5 s old when it sees them. Its traders move to another.

**Test.** `TestAValidatorWithNoBookTakesOnlyCancelsWhileTradingIsStopped` failed before.

# Bug 2729: a whole backup was taken for a foreign archive

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes. No release had it.

**How it showed.** One validator's backup was restored whole on another. Its first start logged "the archive is another node's", and moved that to `data/restored-*`, of which the command and the runbook had said nothing.
It then needed room for the past twice, and refused old blocks as `not_kept` until it had copied them back. Nothing was lost.

**Cause.** A start knows that stores came together by their labels. A running validator's backup had the engine's database, but not its label. A stopped one's had both.

**Test.** `TestABackupThatIsTakenUnderLoadRestoresEveryRestingOrder`, whose case on another validator failed before the fix.

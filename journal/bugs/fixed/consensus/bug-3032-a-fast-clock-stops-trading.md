# Bug 3032: one clock that was 7 s ahead stopped trading

**Status: fixed.** The test of agreement and progress found it on real processes.

**How it showed.** One of four validators was down, and another's clock was 7 s ahead. After 10 s every market was stale. The guarantees allow 15 s.

**Cause.** The ledger ignores a price report that is over 5 s ahead of the cut, and an index needs a quorum's reports.

**Fix.** A batch is sealed before the cut that reads it. So when a block reads one of a validator's own batches whose stamp is over 4 s after the cut, its clock is surely fast.
It then dates its reports back by that lead, and says that it is unready, since nobody would witness its cuts. No protocol changes.

**Options that were set aside, by reading.**

- Accept reports up to 15 s ahead, in protocol 5. A vault's request waits until no earlier report can count, so that wait would grow from 15 to 25 s. And a third of fast clocks would make every right one seem unready.
- Date reports by the last cut's time plus the time since it came. After a slow block or a restart that would backdate every honest report, and a slow block would then count as a halt.

**Cost.** A validator's reports are still ignored until a block has read one batch with the fast stamp.

**Test.** The adversary's `fastclock`, which fails without the fix. The tester's case passes, with its control.

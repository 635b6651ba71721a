# Bug 4242: a clock that was 10 to 15 s ahead still stopped trading

**Status: fixed.** The second test of consensus and observers found it on real processes. It is the rest of [bug 3032](bug-3032-a-fast-clock-stops-trading.md).

**How it showed.** With one of four down and one clock 11 s ahead, every market was stale for 80 blocks.

**Cause.** The validator dated its reports by the chain, but held each venue's quote against its own clock, and so had no price to report. The adversary's `fastclock` hands prices over with no feed, and missed that.

**Fix.** The feed takes the same lead off its clock.

**Test.** `TestAClockThatIsKnownToBeFastLosesNoPrice`, which fails if the lead is ignored. The tester's case passes, with its control.

# Bug 908: candles vanished when pruning validators got new disks in turn

**Status: fixed.** It was left over from [bug 111](../storage/bug-111-history-outlasts-blocks.md), and the check of the promises showed it on real processes.

**The cause.** Candles were made only from blocks.

**The fix.** A validator asks its peers for the candles of exactly the time of each hole that its archive will not mend, and believes them on equal hashes from a third of the power (`history/borrow.go`, `catchup/vouch`). They are added to its own. If the blocks come after all, they add nothing twice. It votes only after that, and status says if they cannot be had.

Whole minutes would have been simpler, but a node would have had to wait for the minute to end, which in a halt it never does. So a lender splits a candle by its finer ones, and checks by the count of trades that it has them all. A borrower keeps the parts of minutes that it got, so that it can lend in turn.

**The cost.** Candles that under a third of the power holds cannot be had, and validators of the last release lend none. Observers [came later](bug-1215-observers-get-no-old-candles.md).

**The tests.** `TestCandlesOutliveOneNewDiskAfterAnother`, `TestAnIndexWithAHoleLendsNothingOfIt`, `TestOnlyWhatOverAThirdVouchForIsBelieved`.

# Bug 1450: one wrong bit took a pruning node's old candles, and it said `Whole past: yes`

**Status: fixed.** The third test of the operator's tools found it. The hour's candle had 120 trades where the peers had 244.

**The cause.** A salvage leaves holes with no heights, and only holes with heights were borrowed for. Borrowing adds to the stored candles, which is right only if the index has nothing of that time.

**The fix.** The candles of a damaged time are lacking until the peers' have taken their place (`history/restore.go`). They are replaced from the start of an hour, in whole minutes, and the hour and the day are summed anew. That also mends damage that 0.2.0 salvaged.
A second list says which spans have been replaced, and new damage strikes them off. To strike them off the list of borrowed spans instead would have let a hole under the damage be added twice.

**The cost.** One question for each damaged hour that has minutes, and for each older day. If the damage reaches into the present minute, the node waits for that to end before it is whole, for at most 70 s. If no peer can vouch, `Whole past` stays `no`, though the damage may have spared the candles.

**Not mended.** Other entries of that time stay a `missed` gap in the native API, as documented.

**The tests.** `TestCandlesThatDamageTookComeBackFromThePeers`, `TestBorrowedCandlesComeBackAfterEachDamageAmidAMinute`.

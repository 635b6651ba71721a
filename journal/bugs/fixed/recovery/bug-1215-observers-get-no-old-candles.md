# Bug 1215: an observer that prunes got no old candles

**Status: fixed.** The fix of [bug 908](bug-908-replaced-disks-lose-candles.md) left it, and stated it as a limit. Candles of whole hours are to be kept for ever, and such an observer named a gap for all that was older than its blocks.

**The cause.** Candles are believed on the word of a third of the power, and an observer may hear from no validator.

**The fix.** Each validator signs its hash of the answer. An upstream validator gathers those and passes them on with the answer, through any observers between (`vouch/relay.go`). The observer checks them against the sitting validators.

**The cost.** A signature for each answer. A validator puts one observer's question at a time, and rests after it. While its upstreams run 0.2.0, a pruning observer with a gap warns that no peer has the candles, and no longer says `Whole past: yes`.

**The tests.** `TestOnlyWhatOverAThirdVouchForIsBelieved`, `TestAPruningObserverGetsOldCandles`.

# Bug 836: a healthy validator holds a received cancel until a later taker has filled the quote

**Status: fixed.**

**How it showed.** The check of the promises had makers send each envelope to two validators, over links of 150 ms, while one of the two lagged by 3 s. Takers that were signed 1.3 s after the healthy one's receipt filled 9 to 17 of 40 quotes.

**The cause.** A standby held a cancel for 450 ms and the other lane's lag, or until its book had followed a cut that was 750 ms later. Both grow with the network's delays.

**The fix.** No envelope with a cancel is held for another lane, or put on trial, even if that lane has been heard to carry it. The counts of owed cancels and the review by fetched outcomes went with that.
A short hold by the clock was set aside: one that is shorter than a link saves no copy. So was holding the cancels that seem to end nothing, since a validator whose gossip is late cannot tell which those are.

**The cost.** A bot that sends to k validators has its cancels and replacements carried k times, where they were carried once. Trials in a full network, which used cancels, now use orders, and fail if the other lane sheds that order. `copies.toml` was not measured again.

**Tests.** `TestACancelIsNeverHeldForAnotherLane`, and the storm's schedule `races`.

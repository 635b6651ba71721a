# Bug 2120: trading resumed before a halt's cancels were read

**Status: fixed.** The adversary's `deserted` found it, in about one seed of 30 on 10 validators. It was in no release.

**How it showed.** "Block 18 fills a quote whose cancel v1 received during a halt, 4.6 s ago." An honest validator had taken the cancel. With a third caught lying and a third lagging, it could have no receipt, so P52 was not broken. But protocol 3 had protected it.

**Cause.** Cuts went at the pace of laggards, 3 s behind. Protocol 4's pause after a halt of 5 s is 1.25 s, whatever the cuts have read. So the first cut that traded stopped short of the halt's end.

**Fix.** After a cancel-only block, a cut that waits for laggards still owes what 21 of 60 claim, as far as half a second past the end of the last halt (`witness/cuts.go`).
To prolong the pause until reports are fresh would have brought back the stalls that the pause was made to end.

**Test.** `TestACutAtTheLaggardsPaceReadsWhatCameDuringAHalt` fails without it.
Seed 45 of `deserted` failed before it, and with it has the same halt and passes.

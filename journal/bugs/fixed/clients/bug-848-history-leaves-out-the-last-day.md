# Bug 848: `history --to DAY` leaves out that day

**Status: fixed.**

The test of the shipped clients found it. `history transfers --from DAY --to DAY` listed nothing, where `statement` had two entries.

**Cause.** `history` read a date as its first moment, in both flags.

**Fix.** Every list of `history` reads `--to` as `statement` does. A script that gave the next day's date now gets that day too.

**Test.** `TestAHistoryUpToADateIncludesThatDay`.

# Bug 232: outcomes that were written while the clock was behind were dropped early

**Status: fixed.**

## How it showed

A tester of the fix of [bug 218](bug-218-start-with-clock-ahead-drops-outcomes.md) ran one of four validators for 70 s with its clock 2 h behind, and restarted it with the right time.
It was to keep outcomes for 90 s, but said `not_kept` of some that were 24 s old. That breaks P71. It showed in two runs, and a validator that was only restarted kept them.
Two shorter runs did not show it, probably because a start writes the newest outcomes again.

## Cause

Outcomes were stamped by the machine's clock. A restart forgets that the clock has leapt, so those stamps then looked old, both by the clock and by the newest block.

## Fix

They are stamped by the clock or by the newest block, whichever is later (`writeBooks` in `archive/book.go`).

## Cost

While a node's clock is behind the chain, it keeps outcomes longer by as much, and needs the disk for them.

## Tests

`TestOutcomesThatWereWrittenWithTheClockBehindTheChainAreKept` in `internal/store/archive` fails without the fix. The tester's script was run again, and the validator kept what the control kept.
That tester wrote the fix.

## Attempts to break the fix

Another tester ran four real validators that were to keep outcomes for 60 s. Their build had an offset in Go's `time.Now`, since the machine's clock could not be changed.
One ran for 75 s with its clock 2 h behind. It was then killed and restarted with the right time, with its clock 2 h ahead, and with the right time again.
At five points it was asked for about 56 heights that it had served in the last 57 s. It had dropped none. With the fix undone it had dropped 38 once its clock was right.
Outcomes of over 72 s ago were kept while the clock was behind, and had gone once it was right. Each build was run once.

The test fails with the fix undone. A wrong clock together with a halt or a jump was not tried.

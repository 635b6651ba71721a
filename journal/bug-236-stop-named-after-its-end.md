# Bug 236: `order --with-stop --wait` named a stop that had ended

**Status: fixed.**

## How it showed

A tester of the clients found it in plain use. An entry rested, and then filled in part and was cancelled, or filled in a block that also fired its stop into an empty book.
The command printed "Order N is its stop-loss" and exited with 0, though the position had no stop. That breaks P32 and P99. The fix of [bug 167](bug-167-stop-called-armed.md) had left this out.

## Cause

The command read the exits' outcomes before it waited for the entry's end, and printed them afterwards.

## Fix

It now describes each exit as the entry's last block left it (`exitAtEndOfEntry` in `cli/trader/exits.go`), and exits with 4 if one has failed. The exits of an entry that filled nothing had nothing to guard, so their end is no failure.

## Cost

The command reads one more block's outcomes. If no node can give them, it says that the exit may have ended, and exits with 4.

## Tests

`TestAStopIsReportedAsTheEndOfItsEntryLeftIt` in `cmd/halyard` fails without the fix. The tester's script was run again, and both of its cases gave status 4.

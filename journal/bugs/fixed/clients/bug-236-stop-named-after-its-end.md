# Bug 236: `order --with-stop --wait` named a stop that had ended

**Status: fixed.**

## How it showed

A tester of the clients found it in plain use. An entry rested, and then filled in part and was cancelled, or filled in a block that also fired its stop into an empty book.
The command printed "Order N is its stop-loss" and exited with 0, though the position had no stop. That breaks P32 and P99. The fix of [bug 167](../api/bug-167-stop-called-armed.md) had left this out.

## Cause

The command read the exits' outcomes before it waited for the entry's end, and printed them afterwards.

## Fix

It now describes each exit as the entry's last block left it (`exitAtEndOfEntry` in `cli/trader/exits.go`), and exits with 4 if one has failed. The exits of an entry that filled nothing had nothing to guard, so their end is no failure.

## Cost

The command reads one more block's outcomes. If no node can give them, it says that the exit may have ended, and exits with 4.

## Tests

`TestAStopIsReportedAsTheEndOfItsEntryLeftIt` in `cmd/halyard` fails without the fix. The tester's script was run again, and both of its cases gave status 4.

## Attempts to break the fix

A tester of fixes ran the first script again on four validators, and it passed. The test fails with the fix undone.
It also tried entries with both exits. One expired after filling in part, one expired unfilled, one was replaced after filling in part, one had its stop cancelled first,
and one had its stop fire and fill in part in the entry's last block. Each report agreed with the account's open orders. No faults were tried, nor a reset of the book.

A stop that its own account had cancelled gave the right status, but the text "error: : ... docs/api/refusals.md explains this code", since it has no reason.
The tester mended that (`exitFailure`), and added the case to the test, which fails without it.
A second tester cancelled the take-profit, and then both exits, before the entry filled on four validators. Each was named with its height, the status was 4, and the stop that was left was reported rightly. The first script still passed, and the new case fails with the change undone.
The stop of an entry that was replaced is still called its stop-loss. It is open, but waits for the replacement to fill, and the command does not say so.

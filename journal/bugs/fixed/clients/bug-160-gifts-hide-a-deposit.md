# Bug 160: a stranger's gifts kept a deposit's outcome unknown for good

**Status: fixed.**

## How it showed

A tester of the operator's tools sent a payee 1,100 gifts of $0.000001. `deposit send` for a deposit that had been credited then said `unknown_outcome` every time, although the guide says to run it until it answers.

## Cause

The command looks in the payee's history for the block that proves the deposit. It read only the newest 1,000 transfers.

## Fix

It reads pages of 5,000 until it finds the deposit or its timeout ends. A longer `--timeout` searches further.

## Cost

A lying validator can keep the command reading until its timeout, and the outcome is then unknown, as before.

## Tests

`TestGiftsCannotHideADepositInItsPayeesHistory` in `internal/cli/trader`. The tester's script now gets `replayed`, with the height.

## Attempts to break the fix

A tester undid the fix, and its test failed. The first script was run again on real validators, and got `replayed` after 1,100 gifts. Nothing more was found by reading.

# Bug 245: a rollback that was run again brought the bad binary back

**Status: fixed.**

## How it showed

A tester of the operator's tools suspected it from reading the guide, and running the steps showed it. An operator goes back to the last release with `NEW=$BIN.old`, and is interrupted, as when the wait for `spare` times out.
Running the steps again installed the bad release, with no error. After an interruption just before the `mv`, no copy of the good binary was left.

## Cause

Going back made the two binaries change places, so `$BIN.old` was the bad one by the second run.

## Fix

The steps leave `$BIN.old` alone if it is what they install.

## Cost

Going back no longer keeps a copy of the binary that it replaces.

## Tests

`TestTheGuidesRollbackCanBeRepeated` in `cmd/halyard` interrupts the steps after each line, and runs them again. Without the fix it fails for five of the seven lines. No validator runs in it; `TestTheOperatingGuide` goes back under load.

## Attempts to break the fix

A tester who wrote none of it saw the test fail for five lines with the guide's earlier command. With scripts in the place of binaries, the steps then upgraded twice to one release,
went back three times (once by a relative path), upgraded to another, and went back again. The right release was installed each time, and the good one was always kept. No validator ran.

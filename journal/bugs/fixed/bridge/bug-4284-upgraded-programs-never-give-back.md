# Bug 4284: programs that were upgraded after a rollback gave no displaced withdrawal back

**Status: fixed.** The second test of the bridge found it.

## How it showed

Two of four programs were of the last release at a rollback. After all were upgraded, a withdrawal of $700 was debited, and was neither paid nor given back.

## Cause

The last release writes `timeline.json` by itself. The new programs took that file to mean that everything displaced on its timeline is paid by hand, for ever.

## Fix

An upgraded program saves the first fresh block that it proves, and the file covers only withdrawals up to that block. Earlier ones may have been paid by hand, so they are still left to the custodians. The programs now log each of them, and the guide says so. `bridge owed` cannot know of a payment by hand, and goes on listing such a withdrawal.

## Tests

`TestWhatIsDisplacedAfterTheUpgradeFrom030IsNotLeftToBePaidByHand`.

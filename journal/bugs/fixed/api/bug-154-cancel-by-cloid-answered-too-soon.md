# Bug 154: a `cancelByCloid` was answered `success` before any block had taken it

**Status: fixed.**

## How it showed

A tester of the clients found it on four validators with links of 75 ms, and no fault. A maker requoted under one cloid, and soon afterwards cancelled the new quote.
That second cancel was answered `success` by the block that had the first cancel and the new quote. Of 78 cancels, 26 were answered so, and 7 of those quotes then filled. That breaks P83 and P86.

## Cause

A cancel whose ID has been used has no outcome of its own. So the API took a cancel by cloid for done once a block had cancelled any earlier order of that name. But many orders can have one name, and another cancel may have ended that one.

## Fix

A cancel by cloid is answered only by a block that is known to have had it: one with an outcome that names its envelope.
A cancel by `oid` is still answered by the end of its order, since there is only one such order.

## Cost

A `cancelByCloid` whose IDs were all used or too old still cancels, but is now answered `unknown_outcome` after 8 s. A bot then signs it again, as it must after any unknown outcome.

## Tests

`TestACancelByCloidIsNotAnsweredByAnEarlierCancelsEffect` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and no cancel was answered too soon.

## Attempts to break the fix

The first tester's script ran on four validators: of 71 cancels, none was answered too soon. The code was read, and no hole was found. The test fails with the fix undone.

# Bug 55: a skipped propose step stalled a restarted validator

**Status: fixed.**

## How it showed

It was found by our reviews of the protocol and of the project's own records.

A log held the validator's own prevote, a split quorum of prevotes and the whole block, all before the height's first timeout. After the replay the validator stayed in the prevote step for ever.

## Cause

CometBFT goes straight to the prevote in that case, and the engine made a round's exit only with its propose timeout.

## Fix

The height's first timeout, which every height has, makes the exit too. Whether to leave the prevote step is now asked between messages, and not only as the prevote
is withheld, since during a replay the exit comes later than that.

## Cost

None.

## Tests

`TestASkippedProposeStepDoesNotStallARestartedValidator` stalled for its 30 s, and now passes in 2 s.

## Attempts to break the fix

Ten sets of logs were written with the prevotes, the block and the first timeout in random orders, or with no timeout, and differently at each validator. The height was decided after each replay.

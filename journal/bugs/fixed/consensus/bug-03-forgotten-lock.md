# Bug 03: a validator with an intact disk forgot its lock

**Status: fixed.**

## How it showed

It was found by our reviews of safety and of the project's own records.

A validator precommitted a block, prevoted in the next round, and then lost its write-ahead log: to a second crash while CometBFT mended a torn end, or because
one height had outgrown the log. It came back unlocked. With one liar of four, two honest validators committed different blocks.

## Cause

The lock was only in the log. The record held one signature, which by then was the prevote.

## Fix

The record of signatures holds the last precommit for a block, in the same write as each signature. The sign guard is given it at every start, and
keeps it until its height opens if the blocks were lost too. A torn end is now cut off with a truncation and a sync, before CometBFT sees the log.
Both causes are in [the report for CometBFT](../../../decisions/consensus/cometbft-report.md).

## Cost

No further sync. The record is under 2 kB. If every holder of a locked block loses its log, the chain halts, where it might have forked.
That takes a height of over 1 GiB of messages, and then a crash of them all.

## Tests

`TestACrashDoesNotMakeAValidatorForgetItsLock` forked in both ways, and passes. `TestTheLockOutlivesLaterSignatures`, `TestARecordThatOutlivesTheBlocksKeepsTheLock` and
`TestATornEndIsCutOffBeforeCometBFTSeesIt` cover the parts.

The adversary now checks the locking rule on every prevote, and its blackouts take every log away while some validator is locked.
With `UNDO=forgotten-lock ARGS=-disasters` it found a forgotten lock within 15 seeds.

## Attempts to break the fix

The lock was followed through the record, the guard and the replay by reading, and the adversary's blackouts were run again. A restart loses it nowhere.
The fix of [bug 87](bug-87-unheard-signature.md) could break it, and is mended.

A third attempt looked for a halt in place of a fork, and found one: a lock that outlives its block was never proposed again. That is [bug 122](bug-122-lock-without-its-block.md).

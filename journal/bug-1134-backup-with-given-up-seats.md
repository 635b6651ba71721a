# Bug 1134: a backup from before blocks were given up stops the validator that is restored from it

**Status: open.** The test of the fixes to signing found it.

Blocks with a change of seats were given up. One validator was later restored from a backup that had their proof. It exited with `wrong Block.Header.NextValidatorsHash`, and the others went on. Without the backup's `seats` it came back.
A peer that is catching up could learn the proof from it; that was not shown.

## Cause

The proof of the seats only grows, and is believed over the chain. A quorum did sign both.

## Why it is not fixed

The node would have to forget a handover on the word of the validators that it retired, and that is just what must not mislead it. No safe rule was found in the time left.
A node that applies the contradicting block now names the file, unless consensus has failed first. The steps for giving up end with a new backup. Neither is a fix.

## Test

`TestABackupWithAChangeThatWasGivenUpStillRestores`, which is marked as expected to fail.

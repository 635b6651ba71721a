# Bug 50: one flipped bit silenced a validator that said that it voted

**Status: fixed.**

## How it showed

It was found by our review of recovery.

A bit turned the recorded height from 1x into 9x. The validator refused every signature as a step back, and still counted as voting.

## Cause

The record was believed if it was valid JSON, and `Voting` never looked at it.

## Fix

The record has a checksum. A damaged one is a lost one: the validator keeps its blocks, and learns from its peers what it may sign. `halyard signer` uses the same file.
A validator whose record is above its open height does not count as voting, and `status` says why.

## Cost

A hash of under 2 kB for each signature, which was not measured. A remote signer's record of the old format counts as lost.

## Tests

`TestAFlippedBitInTheLastSignatureDoesNotSilenceAValidator` failed, and passes. `TestNoFlippedBitChangesWhatIsBelieved` flips every bit in turn.

## Attempts to break the fix

On four real processes, one validator's record had a random bit flipped, was cut in half, emptied, zeroed, and replaced by `null`. Each time it came back, and the chain went on when it was needed.
So did the chain when a bit was flipped in all four records at once. Nobody was caught signing twice.

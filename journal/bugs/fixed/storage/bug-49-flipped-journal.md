# Bug 49: one flipped bit in the block store, and a validator never starts again

**Status: fixed.**

## How it showed

It was found by our review of recovery.

After a kill and one wrong bit in LevelDB's journal, every start ended with a nil pointer or a missing set of validators. Nothing was set aside.

## Cause

LevelDB drops a bad stretch of its journal and applies the rest. A start compared only the stores' end heights.

## Fix

A start loads every block that is to be replayed, with its commit and validators. It also loads the older blocks that can have been in the journals, so a hole
among those is not left unseen. Anything missing is damage: the data is set aside, and fetched again. A strict journal was not used, since it would call the torn end of a power cut damage.

## Cost

A start reads up to 32 MiB of blocks more. That was not measured. One lost block costs the validator a state sync and a backfill.

## Tests

`TestAFlippedBitInTheBlockStoresJournalIsNamedAsDamage`: 20 of 24 flips left a validator stuck, and none does now.

## Attempts to break the fix

One file of a real validator's data at a time had a bit flipped, a page zeroed or its end cut off, or was removed, 19 times in all. It always came back by itself, and then agreed with a steady validator.
The draw never struck the history index, nor the block store's journal, which the test above covers.

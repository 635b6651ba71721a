# Bug 4333: the lab could not collect a block of over 65,536 fills

**Status: fixed.** It was in the lab. A run of `crash-with-liars.toml` on separate machines found it.

## How it showed

Block 296 had 76,426 fills. Every validator answered `too_large`, so the record ended at block 295, and the checker reported 12,207 false violations.

## Cause

The lab asked for each block whole, though the API gives such a block only in pages. It also took the refusal for a limit on its rate, and asked again for a minute.

## Fix

It takes such a block in pages, and does not repeat a question that was refused as `too_large`.

## Tests

`TestABlockWithVeryManyFillsIsCollectedWhole` in `lab/run/network`.

# Bug 86: receipts, the genesis and configs are empty after a power cut

**Status: fixed.**

## How it showed

It was found by our review of power cuts.

The power was cut 20 s after `withdraw`, `init`, `enrol`, `genesis`, `join` and `keys new` had succeeded. Every file that they had written, except the keys, had 0 bytes.

## Cause

None was synced. The keys were, but not their folders.

## Fix

Every command writes through `internal/base/durable`: a draft, a sync, a rename, and a sync of the folder and of any parent that is new. So does the devnet's faucet.
A file that is replaced keeps its mode, and a link stays a link.

## Cost

Two syncs for each file. A command needs leave to write in the file's folder, and not only to the file.

## Tests

`TestWhatACommandHasMadeSurvivesAPowerCut` traces the syncs, and needs `strace`. On a real ext4 that was shut down 20 s after the commands, 18 files were empty before the fix and none after it.
The receipt then verified, and the homes passed `check`.

## Attempts to break the fix

The power was cut again 20 s after the commands, on a real ext4: no file was empty, and the receipt verified. A search for other writes that bypass `internal/base/durable` found no command that reports success before a sync.

# Bug 02: a power cut tears a block that clients have seen

**Status: fixed.**

## How it showed

It was found by our review of safety.

The power was cut while LevelDB was writing out its last 16 MiB, with blocks of over 640 KiB. The store then had a block's header and commit, and lacked
some of its parts. Clients had been shown that block. Validators exited at every start, and those that had begun together were hit in the same block.

## Cause

CometBFT writes the parts of a large block with no sync, and counts on the synced write that follows. LevelDB closes a full journal without syncing it,
so that sync covered only the new journal. Both halves are in [the report for CometBFT](../../../decisions/consensus/cometbft-report.md).

## Fix

The engine opens LevelDB itself, on a folder that syncs the old journal before it makes the next, and then syncs the new one's name
(`internal/consensus/engine/database.go`). So a synced write makes every earlier write durable. A block that cannot be loaded at a start is now damage,
and is fetched again ([bug 49](../storage/bug-49-flipped-journal.md)).

The order of syncs in the other stores was read again. Pebble syncs a log as it closes it. The archive writes the ledger and its blocks in one synced batch.
The history index stores entries and progress in one batch, and may lose only what it can index again. What was wrong in folders and commands is in bugs
[85](../storage/bug-85-killed-rebuild.md), [86](../storage/bug-86-unsynced-files.md) and [88](../storage/bug-88-killed-move.md).

## Cost

Two more syncs for each 16 MiB of blocks, which was not measured. Halyard now has its own adapter between CometBFT and LevelDB. The format is unchanged.

## Tests

- `TestEveryValidatorStartsAgainAfterAPowerCut` drops every byte that no sync had covered. It failed on all four validators, and passes. It needs `strace`.
- `TestASyncedWriteCoversTheWritesToEarlierJournals` checks the rule itself, and needs nothing.
- On a real ext4, four validators under load were cut off after 20 s, and all started with the block that had been shown.

## Attempts to break the fix

The power of four real validators on ext4 was cut just after a block of over 800 kB had been shown during a change of journals. The load was lighter than the review's, with one block a second, so that three cores could carry it.
With the fix undone, three validators found their data damaged. With it, in two runs, none did, and the block was still served.

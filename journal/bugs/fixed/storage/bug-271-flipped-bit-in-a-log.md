# Bug 271: one flipped bit in a database's log silently dropped synced writes

**Status: fixed.**

## How it showed

After 200 synced writes and one flipped bit early in the log, a Pebble store opened without an error and held 20. [Bug 191](bug-191-damaged-outcomes-log.md) was one symptom.

## Cause

Pebble takes a bad record in its newest log for the end that a power cut tore. It treats the end of its manifest in the same way.

## Options

| Option | What it misses |
|---|---|
| Raise the format to `FormatWALSyncChunks` | The first log of a new or upgraded store, which Pebble begins before it raises the format. Also the last block of 32 KiB and the last write, since only a later block can prove that one was synced. In a quiet store that is the whole log |
| Pad each sync to a new block, and sync again | Nothing, but it doubles the syncs. Not built |
| **Raise the format, begin a second log at once, and note the synced length and checksum beside the log** | Chosen. See below |

The note is written after each sync, and is itself synced only at a clean stop. So after a stop or a kill every wrong byte is found. After a power cut the note may be
half a minute old, and damage to the last block or write of that time still looks like a torn end. The validator then has an old disk, and catches up.

A wrong guess was that a note can always be believed. A copy of a running node may have a note that is newer than its log, and may be the last copy of some blocks.
So a note names its own inode, and counts in a copy only if the database had been closed.

## Every store

| Store | A flipped bit |
|---|---|
| The archive's two, and the engine's | Is damage: the data is set aside and fetched again. A network of one stops with `damaged_data`, where it used to go on |
| History | The index is replaced. All before the bad record is carried over, and the rest is indexed again from the archive. Merely to refuse the store would have thrown away 30 days for one bit |
| CometBFT's write-ahead log | Unchanged. Damage before the end sets the log aside. A bad end is cut off, which loses nothing that safety needs, since votes and the lock are in the record of signatures |
| The cut log | Unchanged. Each head and batch has a hash, and a bad batch is fetched from peers (`TestADamagedFileIsPassedOver`) |
| The saved book | Unchanged. A checksum covers the file (`TestEveryFlippedByteAndEveryTruncationIsNoticed`) |

## Tests

`internal/store/kv/damage_test.go` flips a bit in every byte of a first log and of a manifest, and cuts the power 150 times to look for false alarms.
`TestAFlippedBitInTheLogCostsNoHistory` covers the index.

## Attempts to break the fix

A reviewer who did not write it flipped a bit in every fifth byte of every file of a killed store that had tables and had changed its log three times. No write was lost silently.
But nine flips in Pebble's `OPTIONS` file gave an error that was not damage, so the node would never have started. That file is no longer read.
The test is `TestNoFlippedBitInAnyFileOfAUsedDatabaseLosesAWriteSilently`.

The fix's own tests fail without the notes, and with the older format. A log that the first release wrote has neither, so damage to it still passes for a torn end at the first start after the upgrade.
Not run: a real power cut, or flips in the stores that are not Pebble.

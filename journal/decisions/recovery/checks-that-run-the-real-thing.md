# A backup's check makes a restore's checks, and reads all of it

Status: current.

## The problem

`backup` compared hashes, and `restore --check` read the newest block. Both passed a backup that had lost its old blocks ([bug 3002](../../bugs/fixed/storage/bug-3002-the-check-passes-a-damaged-backup.md)). The check also unpacked the whole backup into the node's `data/`.

## Where the check reads

| Option | Verdict |
|---|---|
| Check each volume's trailer as it streams past | It misses a file that is absent, and a damaged table |
| Unpack everything in a scratch folder | It needs the backup's size again, and writes all that beside a node that votes |
| A file system in memory over the tar | Labels, seats and the book are read by path, and opening a book writes |
| **Unpack all but the tables and volumes** | Chosen. Those are nearly all the bytes, never change, and are read through one interface. Each is an empty file in the scratch folder, and its bytes come from the tar |

A backup that is piped or compressed cannot be read back, and is unpacked whole. If there is no room for that, `backup` still finishes, and says that it is not known to restore.
The check uses one goroutine, and its reads rest as the backup's own do. Its effect on votes at the peak was not measured.

A real restore makes the same checks but does not read the past, since a halted chain may be waiting. The node checks each old block when it takes or reads it.

## What it cost

Four validators on four shared cores, with 1,450 blocks, 14,000 resting orders and 26 MiB, three times each in turn:

| | 76b2f28f | Now |
|---|---|---|
| `backup` | 125 to 209 ms | 440 to 474 ms |
| `restore --check` | 151 to 196 ms | 367 to 425 ms |

## What a kill leaves

A test copies a node's folder at every sync and rename, around a checkpoint: over 400 copies of a validator, and over 50 of an observer. It checks each, and restores and starts some.

- **A checkpoint waits for the archive.** To wait for the archive's own next write would cost no write. But at a fast pace that is 80 blocks away, which is more than the book may run ahead of its checkpoint. So it asks for a write, and the schedule starts again from there.
- **The empty book of a reset does not wait.** It is saved while its block is being applied, so the wait would never end.
- **The file of seats cannot wait.** A ledger with a handover that the file lacks cannot prove its own signers, so either order can be torn. The last three versions are kept instead.
- **I expected only the checkpoint to be at fault.** The test then showed the reverse on an observer: a block without its batches ([bug 4000](../../bugs/fixed/recovery/bug-4000-an-observer-saves-a-block-before-its-batches.md)).
- **A wrong guess in the test.** It first counted the orders after the chain had restarted, and found one too few. The load has cancels in flight, which can commit then. It now counts at the restored block.

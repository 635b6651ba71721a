# One database where there were two

Status: current.

CometBFT's stores were in LevelDB, and all others in Pebble. LevelDB needed [a patch](../../bugs/fixed/consensus/bug-02-torn-block.md) to sync its journals in order, and a draft folder to be created safely.
It [dropped damaged stretches of a journal](../../bugs/fixed/storage/bug-49-flipped-journal.md) without a word. The cures of [bug 271](../../bugs/fixed/storage/bug-271-flipped-bit-in-a-log.md) and [bug 272](../../bugs/fixed/storage/bug-272-full-disk.md) would each have been needed twice.

All four stores are now opened by `store/kv`. CometBFT's own adapter for Pebble was no use, since it gives no say in the file system beneath it.

## The migration

| Option | Verdict |
|---|---|
| Copy into a draft, and rename it | Needs twice the room, so a validator whose blocks fill half its disk could not upgrade |
| Read from both for ever | Keeps two databases |
| Before the start, copy 4 MiB at a time, and delete each share from LevelDB if under 4 GiB is free | Built first (96466d41). It moved 512 MiB in 2.9 s with room and 5.2 s without, so 500 GB would have kept every validator from voting for 45 minutes |
| Copy beforehand, while the old release runs | Changes a home before its operator agrees, and needs twice the room |
| **Move the shares in the background, and read from both until LevelDB is empty** | Chosen. The start waits only for LevelDB to open, and for the few saved proposals to be copied |

Writes go to Pebble alone. So a deletion leaves a tombstone there, in the same batch, or else a pruned block would come back. A share is copied under the database's lock, and skips
each key that has been written or deleted since. A full disk gets back the room of pruned blocks only as the move passes them. LevelDB remains a dependency for this alone.

`BenchmarkMigration` times the opening, the move and the writes that it delays. In one run of 512 MiB on three overloaded cores, the database opened in 0.14 s and the move took 19 s.
A synced write meanwhile took 1.5 ms at the median, and 216 ms at worst. No larger store has been moved.

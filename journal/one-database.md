# One database where there were two

CometBFT's stores were in LevelDB, and all others in Pebble. LevelDB needed [a patch](bug-02-torn-block.md) to sync its journals in order, and a draft folder to be created safely.
It [dropped damaged stretches of a journal](bug-49-flipped-journal.md) without a word. The cures of [bug 271](bug-271-flipped-bit-in-a-log.md) and [bug 272](bug-272-full-disk.md) would each have been needed twice.

All four stores are now opened by `store/kv`. CometBFT's own adapter for Pebble was no use, since it gives no say in the file system beneath it.

## The migration

| Option | Verdict |
|---|---|
| Copy into a draft, and rename it | Needs twice the room, so a validator whose blocks fill half its disk could not upgrade |
| Read from both for ever | Keeps two databases |
| **Copy 4 MiB at a time, and delete each share from LevelDB if under 4 GiB is free** | Chosen. Every key is always in one or both, so after a crash it copies again what LevelDB still has |

One run of each moved 512 MiB in 2.9 s with room, and in 5.2 s without, on three shared cores. The validator does not vote until the migration has ended. LevelDB remains a dependency for this alone.

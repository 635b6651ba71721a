# Bug 1485: one wrong bit in a cold store's file loses every block of it

**Status: fixed.** A lead of the third test of the operator's tools. No release had `halyard reclaim`.

**How it showed.** In a test of the archive, a file had blocks 6 to 10. With one bit of its header changed, the file was left out, though all five were sound. A file holds up to 256 MiB.
That was not silent, since the command named the file. A second loss was silent: if the store also had a sound beginning of the same volume, as a copy of a running node leaves, the blocks beyond it could be unreadable.

**The cause.** The hash in a file's name covers all of it, and a file that failed it was passed over. And references name a volume by its id, so of two files with one id the marker that sorted last stood for both.

**The fix.** A damaged file is searched for Zstandard frames. Each that decompresses, and has a key within the trailer's span, is copied to a volume on the disk. It never replaces a value of a sound file.
If damage has given two values one key, the one whose neighbours have the heights next to it is taken. None of this is trusted: the rescue checks all that a copy gives, and goes on below a false item.
Of sound files with one id, the longest stands for the volume.

The search before a go-ahead still goes by a damaged file's trailer, and not by what is left in it.

**Other options.** References into the damaged file would save the disk, but it may share its id with a sound one. The trailer's checksum could locate one wrong bit, but not a lost sector.

**The cost.** A damaged file is read twice, and takes its size on the disk until the copy is removed.
The block that the damage touches is still lost. If two damaged files have one block, only the newer readable value is tried.

**The tests.** `TestDamageToAStoredFileCostsOnlyTheBlocksThatItTouches` and `TestAWorseFileOfTheSameVolumeHidesNoBlock`. It was not shown on real processes.

# Bug 4341: a replay from a cold disk read its batches one at a time

**Status: fixed.** Found by timing a start on a model of a cold, capped volume.

**How it showed.** With 60 lanes, a replay of 40 blocks took 4.1 s, of which 1.6 s were matches. It made some 170 reads of the disk for each block, one after another.

**Cause.** A cut lists its batches lane by lane, but they lie in the order of their arrival. The log read them as listed, so the kernel saw no sequence to read ahead in.

**The fix.** `cutlog/read.go` sorts them, and neighbours share a read. If that read fails, each is tried alone.

**Test.** `TestACutsBatchesShareAReadAndABadSectorCostsOnlyItsOwn`.

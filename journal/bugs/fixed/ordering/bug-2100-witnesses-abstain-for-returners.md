# Bug 2100: trading stops when f come back beside a few books that trail

**Status: fixed.**

## How it showed

On 60 virtual machines at the peak, 19 validators came back while 2 other books trailed. Every witness then refused with "too many books have yet to fetch the blocks that this validator holds". No fill came for 17 to 19 s, and the checker called `trading` broken.

## Cause

If f+1 books wait for a block, a witness may be its only honest holder, so it must never drop that block. It held such blocks in memory, where twice `retain_mib` is the most. So it abstained at 480 MiB, which is about 70 s of the peak.
A book that comes back after a minute is that far behind from its first moment, and f of those need only one more.

## Fix

The log of cuts has those blocks anyway. It now keeps every cut from the first that f+1 await, peers are told of them and served from the disk, and a witness abstains only once they take 12 times `retain_mib`. That is ten minutes of the peak.
The log's bound on what it keeps only for others rose from 512 MiB to 4 GiB, so that a start, which does not yet know what is awaited, drops none of it.

It still stops trading if f+1 books stay ten minutes behind. Some bound is needed, since the disk is finite.

## Tests

`TestAWitnessGoesOnWhileItsDiskHasRoomForWhatOtherBooksAwait` and `TestAwaitedCutsAreNeverPushedOut`. `TestTheOnlyHonestHolderKeepsABlockThatNoOtherBookHasFollowed` is unchanged.

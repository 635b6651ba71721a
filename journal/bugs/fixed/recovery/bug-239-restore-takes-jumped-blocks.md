# Bug 239: restoring an archive took away the blocks that a validator had jumped over

**Status: fixed.**

## How it showed

A tester of the operator's tools replaced a validator's disk, and later gave it another validator's archive by the guide's steps.
It no longer served the transactions or signed orders of blocks 172 to 687, though three peers had them, and it said `Whole past: yes`.
In a second run three validators had each replaced a disk. After the steps no node served those of blocks 162 to 751. That breaks P3, P48 and P96.

## Cause

The transactions of blocks that a validator has jumped over are in its archive, and not in its engine. The steps move that archive to `data/replaced-*`, which nothing read.
The search of [bug 189](bug-189-older-engine-leaves-a-hole.md) looked only at the oldest blocks and at those above the engine's newest, so the hole between them never became a gap.

## Fix

- A validator looks at every block once it finds a new `data/replaced-*`, and whenever its engine is behind its archive. Each run that lacks its transactions becomes a gap.
- Before it asks its peers, it fills gaps from the replaced archives (`archive/salvage.go`). It takes only transactions whose hashes are in the record that it has now.
  So a replaced archive that is damaged, or that holds blocks which were given up, can add nothing false.

## Cost

After a restore the validator reads all its blocks once, in the background, and gives peers nothing of the past meanwhile. That was not measured on a long chain.
While it has a gap, each start opens the replaced archives. Such a folder gains an empty file, `noticed`.

Only transactions are taken. If the copy lacks a block's record or its finished orders, and no peer has them, they are still only in `data/replaced-*`, as the guide says.

## Tests

`TestARestoredArchiveTakesAwayNoBlockThatWasJumpedOver` in `internal/node` gets the block once from peers, and once from the replaced archive with no peer running. Both fail without the fix.
`TestOnlyABlocksOwnTxsAreSalvaged` in `internal/store/archive` has an old archive with missing and wrong transactions.

The tester's two scripts were run again, once each. The first found nothing missing. In the second all four validators served every block whole, but for the 41 newest, whose transactions were on no disk.

## Attempts to break the fix

A tester who wrote none of it used four real validators, and ran each of these once.

| Tried | Result |
|---|---|
| The first tester's second script | All four served every block whole, but for those above the newest engine on any copy |
| A validator that had jumped was given the archive twice, and was then killed in 12 starts | With no peer running, it served the transactions of every block that it had served before. It still did after `data/replaced-*` was removed |
| Bytes were changed in the replaced archive's tables | It logged that it could not read that archive, kept running, did not say `Whole past: yes`, and later got the blocks from its peers |

With the call that salvages taken out, the test's case that has no peer fails. The search for lacking blocks was not undone. The chains were of 1,300 blocks at most, and no power was cut.

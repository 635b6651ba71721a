# Bug 1201: a go-ahead reverted blocks that an archive's copy or the cold store held

**Status: fixed.**

The test of the fixes to signing saw it by reading. A validator with an empty disk took a go-ahead for block 0, though its own cold store, or a copy of an archive in `data/`, had the chain.

**Cause.** Only the engine of a copy was asked for its newest commit, and only at a start.

**Fix** (`node/later_blocks.go`).

- Each copy's archive is asked too, and its file `seats` helps to check the commit.
- A go-ahead is refused while `data/` has a copy that came after the start. The backfill may have that one open, so the validator asks for a restart.
- A validator that waits in doubt reads the trailers of the store's volumes, and then the highest block. A go-ahead is refused until that has worked, unless it has `--give-up`. Since [bug 1206](bug-1206-bucket-key-refuses-go-aheads.md), a bucket whose key may not list stops only a go-ahead for block 0.

The chain's resuming by itself needs no such check: since [bug 1010](../consensus/bug-1010-witness-missed-the-handover.md) it takes witnesses that would know of any later block.

One run of twelve of the test lost its go-ahead. A starting validator dropped old requests only after it had begun to give its status. It now drops them first.

**What it costs.** One ranged read for each stored volume, and a few whole volumes, once for each such wait.

**Tests.** `TestACopyOfAnArchiveStopsAGoAhead` and `TestTheColdStoreStopsAGoAhead`.

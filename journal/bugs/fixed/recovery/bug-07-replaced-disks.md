# Bug 07: replacing disks one at a time erases old blocks, transfers and signed orders

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the promises from outside and of the project's own records.

Each validator's disk was replaced once, as the guide says, with default settings. Afterwards no node had the signed orders behind an old fill, or listed any
earlier transfer, payment of funding or finished order. `--wait ready` did not wait for the backfill, so fills and receipts could go too.

## Cause

After a state sync the backfill fetched only fills and withdrawals. Nothing fetched the bodies. The notes from which the history of money is made were
taken from no peer, because nothing committed to them. Outcomes were sought for only 512 blocks. So the number of copies could only fall.

## Fix

- **The ledger's root commits to each block's notes.** The index's `rest` is now the hash of two hashes, of which one is the notes'. Clients treat `rest` as opaque, so none changes.
- **The backfill fetches five parts** ([recovery.md](../../../../docs/internals/recovery.md#what-was-missed)). Receipts, whole blocks with their notes, and outcomes are checked against the block's
  commit, so one honest peer is enough. An item of any size is sent in pieces of 2 MiB. A peer that stalls is rested, and gets no more than its share of the time.
- **Two parts have no commitment:** the terms of orders, and the endings of orders that filled, which the archive now keeps as long as its blocks. Both come from the book.
  They are taken only if over a third of the power gives the same hash, as the book's checkpoints are. Committing to them would have changed the header for every client.
- **The history index mends its holes in all three streams,** and not only in fills. A reset of the book inside a hole stays a gap.
- **`status` has a line `Whole past`,** and `--wait ready` waits for it. `/readyz` does not, since the validator answers rightly meanwhile.
- The lab's `same_chain` no longer excuses missing transactions after a fault.

Replaying the skipped blocks would also have made the notes. It was rejected, because it needs every block since the old ledger, and so fails with `keep_blocks`.

## What a replaced disk does not get back

- Blocks that every peer has pruned, and so the part of its history index that came from them. With `keep_blocks` on every node, history older than that
  has only the copies in each node's index. Since [bug 111](../storage/bug-111-history-outlasts-blocks.md), a validator must keep the blocks behind its history.
- An account's past values, which are each node's own samples. The answer names the time that was missed.
- Terms and finished orders, if less than a third of the power still has them, or if the node is an observer. The list then has a gap.

## Cost

- **Protocol:** every ledger root changes, and so do the two messages of the backfill. Data is of [format 2](../operations/bug-57-formats.md).
- **Time for a block:** notes are now made while the block is sealed, beside the other hashing, where they were made after the commit. `BenchmarkPeakBlock` on four
  busy cores gave 60 to 73 ms to check a block without that and 52 to 68 ms with it, so no cost stood out of the noise. A block that pays funding to 20,000 accounts
  of ten positions has 33 to 45 ms of such work, which can now delay its vote. It was not measured on a network.
- **Download:** about four times as much after a jump, at up to 20 MB/s. That is by arithmetic. The endings add to the disk about as much as the fills' records do, also by arithmetic.
- **Availability:** `--wait ready` lasts as long as the backfill, and does not end while the only peers that may have something are down.

## Tests

- `TestReplacingOneDiskAtATimeLosesNothingThatWasCommitted` and `TestReplacingDisksOneAtATimeLosesNoCommittedBlock` failed, and pass with their controls.
- On real processes, after all four disks were replaced in turn, all four validators had the transfer, its outcome, the signed orders and the filled order.
- `internal/catchup/recovery/backfill_test.go`: every part beside a liar, no terms on one peer's word, a change to each byte of a block, a block of over 32 MiB, and peers that stall.
- `internal/store/history/mend_test.go`, and `TestTheWaitForReadyLastsUntilTheBackfillHasEnded`.

## Attempts to break the fix

A second reading found two holes, each shown by a test that failed and now passes.
A peer whose book only trailed said that it lacked a block's terms, and with one liar's denial the newcomer gave up those terms and finished orders for good; such a peer now says that it cannot tell yet
(`TestNothingIsGivenUpBecauseAPeersBookTrails`). And the index mended a hole only from its top, so one block whose outcomes nobody had hid every older finished order; the hole is now split there
(`TestABlockWhoseOutcomesAreLostHidesNoOlderOrder`). The first costs time: `--wait ready` can now wait for a peer's book.

A third attempt found that a node could say `Whole past: yes` while it lacked what it was to keep. Nothing was fetched after `keep_blocks` or `keep_outcomes` was raised,
or after the store of outcomes was lost (`TestRaisingKeepBlocksMakesAGapOfWhatWasPruned`, `TestWhatMayHaveGoneIsSoughtAgain`). A start now makes a gap of what was pruned, and searches again (`internal/store/archive/retention.go`).
So `--wait ready` can take as long after raising either setting as after replacing a disk.
The rule of equal hashes from over a third of the power was read and found sound: one of those peers is honest, and has the item from its own book or by the same rule.

That gap left out blocks whose transactions only the engine had pruned, as it may have just before a kill. A start now makes a gap of those too.
`TestBlocksThatOnlyTheEngineHasPrunedAreFetchedAgain` builds such an archive by hand. It failed, and passes.

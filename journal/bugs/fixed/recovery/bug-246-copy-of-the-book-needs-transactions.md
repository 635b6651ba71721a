# Bug 246: after a restore from a running validator's copy, the book was reset though one validator held all of it

**Status: fixed.**

## How it showed

A tester of the operator's tools copied a running validator folder by folder, so that its `data/engine` was older than its archive and its book, as in [bug 174](bug-174-copy-of-running-data.md).
Every disk was then lost. That validator was given the whole copy and the other three its archive, by the guide. It read its book and was current.
About 70 s later it logged `could not write a copy of the book`, and consented to a reset. None of the 8 orders was left, in three runs of three. That breaks P92 and P42.

## Cause

The writer and the reader of [a copy](../../../../docs/internals/recovery.md#a-lost-book) took each block's header and cut from its transactions. Nobody had those of the blocks between the engine's newest and the archive's.

## The first fix

Where a block's transactions are missing, both now use its *step*: the header, cut and usage that the archive keeps for replaying a saved book.
Each takes it from its own archive, so a donor still chooses nothing. The batches must link the cuts, and each match must give its block's header.

A restored archive is checked only by its newest ledger. So the reader now also requires that matching ends at the ledger which the chain has committed.

## Cost

No format or message changes. A block without transactions costs one more read of the archive, which was not measured.

## What that left open

An archive has the steps of only its last 2,048 blocks that are not empty, and none of a block that it got from a peer. A copy still cannot be used across a block of which a validator has neither the transactions nor the step.
That takes a second loss of disks before the next anchor, or an anchor that is more than 2,048 such blocks old. The first has been shown on real processes, below, and breaks P92. The second is known only by reading.

A fix needs peers to pass on steps, which is a new kind of item in the protocol. A header commits to a block's whole body and not to its step, so a false step would show only once it had been matched.

## The second fix

From protocol 2 [a block's record proves its step](../../../decisions/consensus/block-digests.md), and a copy carries its steps. The asker keeps those that it lacked, so it can be a donor in its turn.
It asks for a copy only once it has every record since the anchor. Records come after the whole blocks below them, and a donor is tried only twice.

`TestACopyIsOfUseToAnAskerThatLacksAStep` shows it, and the test in `internal/node` now loses three disks a second time.
The donor must still have each step or its block's transactions. So a torn restore with an anchor over 2,048 blocks old gives no copy, and nor does a second loss across torn blocks of protocol 1.

## Tests

`TestACopyNeedsNoTransactions` in `internal/catchup/recovery` and `TestRestingOrdersSurviveARestoreFromACopyOfARunningValidator` in `internal/node` fail without the fix.
`TestFalseStepsGiveNoBook` fails without the check of the last ledger. `TestTheStepOfOneBlockIsFoundInMemoryAndOnDisk` is in `internal/store/archive`.
In the tester's script, 20 of 20 orders now rest after 12 s.

## Attempts to break the first fix

A tester who did not write it ran four validators as processes, with default settings.

- The first script passed in two runs of two: 18 of 18 and 9 of 9 orders rested after 12 s.
- **Some 25 blocks later, the three that had been given only the archive lost `data/` again.** The fourth kept its current book, and wrote a copy.
  The others had fetched the records of the blocks without transactions, but had no steps. One log was read, and it said `could not use a copy of the book`, with `the step of block 72 is not kept`.
  The book was reset, and no order was left after 18 s, in both runs. With a first copy that was not torn, 8 of 8 orders survived both losses, in one run.
- The three tests that are said above to fail without the fix, or without its last check, do so.

Not run: liars, false steps on real processes, an anchor other than that of genesis, and one that is over 2,048 blocks old.

## Attempts to break the second fix

A reviewer who did not write it saw the tests fail if the asker keeps no step, and if it keeps one unproved. No network was run.
By reading, an old anchor is not enough to deny a copy, since older blocks still have their transactions. Some block since the anchor must both lack those and be over 2,048 blocks old.
That ends in a reset, which clients are told of, and was left. Keeping 16,384 steps would close it, at eight times the room and the scan.

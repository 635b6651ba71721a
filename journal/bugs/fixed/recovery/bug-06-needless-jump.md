# Bug 06: validators that are one block behind throw away their books

**Status: fixed.**

## How it showed

It was found by our review of catching up.

A liar showed two validators a commit and withheld its block for 7 s. They fetched the ledger of that very block, got the block as they did so, and restarted
their parts all the same. That dropped their books, and the book was reset.

## Cause

The need for a jump was judged once, before the download. A jump to the open height was allowed, though it needs the same block. Five seconds without a block
counted as proof that it could not be had.

## Fix

- No jump goes to the next height, in `recovery/ledger.go` or in the engine.
- The need is judged again once the ledger and its block are here.
- A validator with resting orders that is not far behind asks for its block for a minute more, which is time to ask every peer.

## Cost

Such a validator jumps a minute later if the block really has been pruned everywhere. That needs a `keep_blocks` below `state_sync_after`, or peers that have all jumped.

## Tests

`TestValidatorsOneBlockBehindKeepTheirBooks`, in which none of four attempts now costs a book, and `TestWhenAJumpIsNeeded`.

## Attempts to break the fix

The minute's wait was only for a book that was known to have orders, and one that is still being read from disk after a restart counted as empty. So five seconds without a block could cost a validator its saved book.
`TestABookThatIsBeingReadFromDiskIsWorthWaitingFor` failed, and passes. The rules for a commit that only liars hold, and for a block that all call gone, were read, and nothing more was found.

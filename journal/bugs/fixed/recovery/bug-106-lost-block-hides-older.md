# Bug 106: one block that no peer has hides all older ones from a replaced disk

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

In a test, three blocks of thirteen were on no validator. A newcomer fetched those above them, and said that its past was whole. It never got the older blocks,
receipts, outcomes or finished orders, which two peers had. Replacing those peers' disks in turn would have lost them for good.

Such a hole is left if the nodes that keep everything are away for longer than the others keep blocks, or if the only survivor of a disaster had not finished its own backfill.

## Cause

The backfill of [bug 7](bug-07-replaced-disks.md) goes from the newest item down, and waited at the first that nobody had. The history index also mended its trades and payments only from the top of a hole.

## Fix

Once no peer has an item, each peer is asked where its own older ones resume, and then for those (`internal/catchup/recovery/backfill_sweep.go`). They are checked against their commits as before.
A peer that names one and does not give it is asked no more. The archive's gaps can now be filled in the middle, the search for outcomes passes over a gap, and every stream of the index splits a hole whose top is lost.

## Cost

The request for a page has one more field. `--wait ready` lasts for one more question to each peer if something is gone. Only the newest lost item is asked for again every 30 s; the others are at the next start.

## Tests

`TestABlockThatNoPeerHasHidesNoOlderOne`, which has a liar, and `TestABlockThatIsLostHidesNoOlderTrade` failed, and pass.

## Attempts to break the fix

One peer that was down, or a liar that never said what it held, still hid all that was older (`TestAPeerThatSaysNothingDoesNotHideWhatIsBelowALostBlock`). The search now goes on below an item
once every peer has been asked for it, and takes turns with the asking for that item. And a block that came after it had been called gone never got its outcomes (`TestABlockThatComesAfterItWasCalledGoneGetsItsOutcomes`).
The searches that passed over it now go back. Both tests failed, and pass.

# Bug 191: what a damaged log took from the outcomes' store was not fetched again

**Status: fixed.**

## How it showed

One tester suspected it, and another showed it. A validator fetched 1,227 blocks' past and ran for 1,200 more. One byte of the log in `data/archive/outcomes` was then changed.
It started, said `Whole past: yes`, and listed 49 of 208 finished orders as `missed`, though every peer had them. That breaks P96.

## Cause

Pebble takes a bad record in its last log for the end of the log. What had been fetched after that point was gone. But the note that those heights had been sought was in the ledger's store, and survived.
A start took the note back only to the newest height that the outcomes' store still had, and old heights are fetched after new ones.

## Fix

The note is written to both stores, and the lower counts (`archive/parts.go`). A log that loses fetched items loses the later note with them.

## Cost

Three more synced writes in 1,024 blocks. The first start of this version looks through its kept heights once more.

## Tests

`TestWhatWasFetchedAndThenLostIsSoughtAgain` in `internal/store/archive`. The tester's script lost items with each of four places of the damage, and outcomes too with the earliest. It now loses none.

## Attempts to break the fix

A second tester read the fix for a crash between its two writes, which leaves the lower note and so only costs a search. Its test fails with the fix undone. It was not tried on real nodes again.

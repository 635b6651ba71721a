# Bug 13: a reset disarmed every dead-man switch

**Status: fixed.**

## How it showed

It was found by our review of the promises from outside.

A bot was told `done` for its switch. The book was reset, the bot placed its order again, and the deadline passed. The order went on resting.

## Cause

The deadline was only in the book, which a reset replaces with an empty one.

## Fix

A block lists the switches that it has set, and the ledger keeps one deadline for each account (`ledger/deadman.go`). A book that has yet to match
a block starts from those that have not fired (`match/deadman.go`). Voters take the list on the witnesses' word, as they do every cancel.

Making the setting an account action was rejected: it would spend the allowance of one every 10 s, and bots renew more often.

## Cost

- The body of a block has one more list, and the ledger one more table. Both formats changed.
- Each account that renews its switch adds 28 bytes to that block, and one write to the ledger. That is 560 KB a second if 20,000 bots each renew every second. It was worked out, not measured.
- A block carries at most 30,720 settings, and at least 8,875 however many API wallets it notes. If more accounts send one, the poorest get `block_full`.

## Tests

`TestADeadManSwitchOutlivesAReset`, with switches that were set, renewed, disarmed or had fired. `TestAgreesWithModel` compares the ledger's switches with the model's after
every block. `TestOnlyThePoorestAreRefusedWhenABlockCannotCarryEverySwitch`.

## Attempts to break the fix

The code was read for a setting that the matcher makes and a voter refuses, and for a new book's first block being undone or stacked on. Random signed traffic with room for one
setting a block also passed a voter. Nothing was found.

A second reading followed a setting that is replayed after a reset, a deadline that passes around one, and an account that is emptied in the block that sets its switch. It found nothing, and ran no new test.

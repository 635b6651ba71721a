# Bug 132: the command gave a wrong count for a cancel of many orders

**Status: fixed.**

## How it showed

It was suspected by reading, and shown by two tests with a real book. `halyard cancel --all` said "Cancelled 32768 orders" of an account that had 33,000, as if that were all.
`halyard cancel --client-id` said "Cancelled 3 orders" when it had ended one. It counted an order of another name, and one that lived on as its replacement.

## Cause

The command took all of the account's cancelled orders in the cancel's block for the cancel's work, and for the whole of it.

## Fix

It counts only orders with a lower ID, that were cancelled for no other reason, and that have the name if it gave one. It says that the count is that of one block, and that any other order which the cancel reaches cannot fill.
No block says that a sweep is over, and a cancel also reaches orders that are on their way, so the command cannot know the final count.
An outcome names neither its market nor the cancel that caused it. So an order that another plain cancel ended in the same block can still be counted, as the command's help says.

The clients, the screen and Hyperliquid's API were read for the same fault. They give no such count, and a question about an order that waits for its sweep is refused with `catching_up`.

## Cost

The command's line of text has changed. Its JSON still lists one block's outcomes, and has the new field `more_may_follow`.

## Tests

`TestACancelOfManyDoesNotCountOrdersThatItCannotHaveEnded` and `TestACancelOfManySaysThatItsCountMayNotBeWhole` in `internal/cli/trader`.

## Attempts to break the fix

With the filter and the new wording undone, both tests fail.
The filter was read against the sweep's rule for which orders a cancel ends, and no new fault was found. But the JSON did not say that more orders may follow. It now does, and `TestTheJSONOfACancelOfManySaysThatMoreMayFollow` failed before.

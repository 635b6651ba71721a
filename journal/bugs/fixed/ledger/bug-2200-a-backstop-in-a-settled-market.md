# Bug 2200: a backstop in a market that was being settled left shorts with no longs

**Status: fixed.** It was never released.

## How it showed

By reading. `firstHolders` says that no position in a settled market has grown since the parent, which was written before there was a backstop.
A script then had a decree's price bankrupt a long by $1, which the fund paid, while the backstop was short one contract. The block ended with 18 contracts short, none long, and an open interest of 0.
Every validator would have agreed on that state, and the shorts could never have been closed.

## Cause

The block's opening closes bankrupt pools, and then the settled market's positions. The backstop took over the insured fill, and went from short 1 to long 9.
The closing lists holders by their side in the parent, so it had two longs sell to each other.

The ledger's model knew both rules. Its random traffic never had all of a settlement, a bankruptcy that the fund pays in full, and a backstop that turns round.

## Fix

The backstop takes nothing in a settled market. It would gain nobody anything, since all positions there close at one price.

The other lists that come from the parent were read for the same fault. Deleveraging scores again each account that the block has changed, after the takeovers. The roll of funding counts the backstop as a party.

## Tests

The script `backstop-settled` in `internal/core/ledger`.

# Bug 4251: a withdrawal from a vault went through a maker's protection

**Status: fixed.** It was never released: the fix of bug 3042 caused it. The second test of the ledger found it.

## How it showed

A maker with a limit of $1,000 quoted $15,000 in each of three markets. One withdrawal filled all three, $44,926 in one block, although another maker bid just behind. The same sales as orders fill one quote, and the other two are pulled.

## Cause

A withdrawal's walks are tentative, and the book applies them together after the ledger's verdict. Only that counted fills for protection, so a later market's walk did not know that the maker had reached its limit.

## Fix

The protector keeps a tentative tally for the walks of one attempt. A later walk cancels the quotes of a maker that the tally has tripped, and goes on to the orders behind them. A rollback forgets the tally and those cancels. Voters have no book, so nothing changes for them.

## What it cost

If one protected maker is all the depth in two of a vault's markets, a withdrawal that trips it in the first closes nothing, since the second then has no bids. The holder must ask for less, or wait for another maker, as in [bug 3912](../../open/bug-3912-a-position-with-no-bids.md).
Every other taker pays one comparison with nil for each order that it meets. That was not measured.

## Tests

`TestAWithdrawalStopsAtAMakersProtection`, which fails without the fix.

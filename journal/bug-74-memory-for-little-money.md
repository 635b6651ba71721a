# Bug 74: money that is only held buys every validator's memory

**Status: partly fixed.**

## How it showed

Orders from large requests held 1,384 bytes of the book for each dollar on deposit. And an account whose $10 was traded away stayed in the ledger for ever, at a cost of 6 cents.

## Cause

The limit on open orders counted orders and not bytes. Only a payment closes an account.

## Fix

**The book is fixed.** An order from a request of over 512 bytes counts once more for each further 256. Siblings get no discount, because whether they really share their
request in memory differs between validators, and a rule must not.

**Accounts are still kept for 6 cents each.** Three fixes were considered, and none was built:

- A fee of $1 on a transfer that opens an account is sound. It changes the amount of a payment, which every client, the history and each checker takes to be exact.
- Closing a flat account with under $1 takes its owner's money, against the promise that an account with no position never loses any.
- Refusing a trade that leaves under $1 stops an honest trader from closing, and a thief can lose the money to a friend by a real move instead.

## Cost

An honest order from a batch of 1,500 bytes needs $25 of equity and not $5, and one from the largest about $70. The book's checkpoint has one more byte for each order.

## Tests

`TestADollarOfEquityHoldsLittleOfTheBooksMemory` passes. `TestAnAccountThatIsKeptForEverCostsAtLeastADollar` is marked as an expected failure.

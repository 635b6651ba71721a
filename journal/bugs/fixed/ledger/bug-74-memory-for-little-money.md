# Bug 74: money that is only held buys every validator's memory

**Status: fixed.**

## How it showed

It was found by our reviews of the rules of money and of the project's own records.

Orders from large requests held 1,384 bytes of the book for each dollar on deposit. And an account whose $10 was traded away stayed in the ledger for ever, at a cost of 6 cents.

## Cause

The limit on open orders counted orders and not bytes. Only a payment closes an account.

## Fix

**The book is fixed.** An order from a request of over 512 bytes counts once more for each further 256. Siblings get no discount, because whether they really share their
request in memory differs between validators, and a rule must not.

**An account's last dollar cannot be given away** (`ledger/dust.go`). A fill at a price that is worse than the index must leave the account a tenth of `min_deposit`, before its fee, and a liquidation's limit leaves as much.
So an account that is kept holds that dollar, or has paid it in fees. A real gap can still take it, and the first block of each day closes the accounts that have nothing left.

A smaller move can pass a part of the dollar to a friend who holds the other side. The liquidation's fee of 0.5%, on the $40 that a dollar can hold, is always lost. So the least that an account can
cost is 20 cents, and that takes a real move of 2% within the few blocks of the grace.

Two other fixes were set aside. A fee on a transfer that opens an account changes the amount of a payment, which every client and checker takes to be exact. Closing an account that has under $1
takes its owner's money, against the promise that an account with no position never loses any.

## Cost

An honest order from a batch of 1,500 bytes needs $25 of equity and not $5, and one from the largest about $70. The book's checkpoint has one more byte for each order.

A trader cannot close at a price that would leave it under $1, and is liquidated or deleveraged instead. A liquidation stops a dollar short of the bankruptcy price.
A trader who lost everything has no account a day later, and its next deposit opens a new one.

## Tests

`TestADollarOfEquityHoldsLittleOfTheBooksMemory`, `TestAnAccountThatIsKeptForEverCostsAtLeastADollar`, `TestALiquidationDoesNotPassAnAccountsLastDollarToAFriend` and `TestAnAccountThatAGapLeavesEmptyIsClosedWithinADay`.
The ledger's model has both rules. `lab/judge/checker` and the thief have the first, and without it the thief finds the bug in 2 of 48 games.

## Attempts to break the fix

By reading: the daily closing takes the same path as a withdrawal of everything, so a reopened account refuses old orders, actions and requests in the same way, and a block closes a bounded number.
A liquidation that the last dollar holds at the index still ends in deleveraging. The order form's preview allowed a close that the rule refuses, and now has the rule: `margin.spec.ts` has a case on each side of it.

# Bug 3928: a refund that a forged batch left out was found only while history lasted

**Status: fixed.** The project's own record had it, after bug 1235.

## How it showed

A threshold of hot keys settles a refused deposit with no refund, while no honest program runs. A program that started once the validators had pruned that part of their history never found it. The tokens stayed in the contract, and the payer was not refunded.

## Cause

The ledger kept which numbers it had credited, but not to whom.

## Fix

From protocol 5 the ledger lists the number and amount of each deposit that goes to the refund account, and its root has a running hash of that list. After a start a program proves the whole list, with no old block, and compares it with the contract. Refunds from before protocol 5 are still found by history.

It costs one record in the ledger for each refund, for good. Each takes a deposit on the EVM chain, whose gas bounds that.

Two smaller ways were weighed. The refund account's equity should equal the contract's refunds, but a difference names no deposit. And the validators' word on each number would let liars have a credited deposit refunded.

## Tests

`TestARefundThatWasLeftOutIsFoundThoughNoHistoryHasIt`, `TestTheLedgerListsWhatItCreditsToTheRefundAccount` and `TestAClientProvesTheRefundsPastALiar`.

As an expected failure, the first looked once, after two rounds of the program's steps. It now waits for the lock as its neighbours do, since the guard needs the same answer at four blocks, and the lock must then be mined.

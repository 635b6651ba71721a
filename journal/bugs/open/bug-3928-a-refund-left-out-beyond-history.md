# Bug 3928: a refund that a forged batch left out is found only while history lasts

**Status: open.** The project's own record had it, after bug 1235.

## How it showed

A threshold of hot keys settles a refused deposit with no refund, while no honest program runs. A program that starts once the validators have pruned that part of their history never finds it. The tokens stay in the contract, and the payer is not refunded.

## Cause

The ledger keeps which numbers it has credited, but not to whom.

## What was tried

Nothing was built. Two ways were weighed.

- The refund account's equity is kept for good, and should equal the contract's refunds. But a difference names no deposit, so it could only lock, and nobody could say what to void. Any other money that has reached that account would lock too.
- The ledger could list the numbers that went to the refund account. That changes its root, so it needs a protocol, and a query with a proof.

## Tests

`TestARefundThatWasLeftOutIsFoundThoughNoHistoryHasIt` is the expected failure.

# Bug 4281: after a rollback, `bridge owed` left out the deposits that were given up

**Status: fixed.** The second test of the bridge found it.

## How it showed

A rollback gave up a deposit of $5,000 and a paid withdrawal of $400. Until the programs had credited the deposit again, `bridge owed` said that nothing was lacking, and `order send` unlocked.

## Cause

The count of debts passed over every deposit that a batch had settled. A given-up credit was so in neither the debts nor the ledger's total.

## Fix

While the contract is locked or a rollback has left a loss, the commands ask the validators about settled deposits, newest first. Those with neither a credit nor a refund are owed, and no order unlocks while one waits.

That costs a question for every 32 deposits. The search ends once 8,192 in a row are credited, so that a long history cannot keep the bridge locked. It can therefore still miss some of a rollback of more deposits than that, while the programs are crediting them again.

## Tests

`TestAGivenUpDepositIsOwedAndHoldsUpTheUnlock`.

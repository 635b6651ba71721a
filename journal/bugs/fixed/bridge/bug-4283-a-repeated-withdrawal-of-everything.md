# Bug 4283: a withdrawal of everything, made again after a rollback, was neither paid nor returned

**Status: fixed.** The second test of the bridge found it.

## How it showed

A withdrawal of a whole account was returned, and then given up. When the trader made it again, the account stayed empty until its next deposit.

## Cause

The programs claimed a queued return only if its account had equity, since the ledger had refused it once. But the ledger has never refused the return of a given-up withdrawal.

## Fix

After a rollback, each run of a program claims one return of each amount to each empty account. If the ledger refuses it, it comes back under a new number and waits as before. That costs one claim in vain for each such return.

## Tests

`TestAGivenUpWithdrawalOfEverythingIsReturnedIfItIsMadeAgain` and `TestAReturnToAnEmptyAccountIsTriedOnceForEachRollback`.

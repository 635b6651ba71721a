# Bug 75: voters let a freed wallet's order fill a second time

**Status: fixed.**

## How it showed

It was found by our review of safety.

A minute after a wallet was removed, a block that offered its filled order as one of the key's own account passed a voter. It takes f+1 lying witnesses.

## Cause

A request names no account. The ledger forgot a binding once its orders were too old to arrive, but a voter takes a maker of any age.

## Fix

When a binding ends, the key's own account records the first ID that could not have been signed under it, and refuses older requests that name no account.
The floor also passes through a key's reservation when it frees itself or its account closes. A fill now counts as a wallet's first use, whatever the witnesses say,
since a payment would otherwise have freed the key with no floor.

## Cost

One more number in each account's record, which changes the ledger's format.

## Tests

`TestAnOrderOfAFreedWalletDoesNotFillAgainForItsOwnAccount`, `TestAWalletThatHasHadAFillIsNotFreedByAPayment` and `TestAKeyThatFreesItselfDoesNotBringItsOrdersToItsNewAccount`.

## Attempts to break the fix

The code was read for a way to lose the floor, through a key that frees itself, a reserved key, or an account that is closed and opened again. None was found, and no new test was run.

A second reading followed a wallet that another holder approves after its binding is forgotten, and a key whose own account closes meanwhile. It found no second fill, and ran no new test.

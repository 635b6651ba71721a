# Bug 3055: for $10 a stranger kept every wallet's vault from being the backstop

**Status: fixed.** The test of the rules of money found it.

## How it showed

After a transfer of $10 to the address by which a backstop consents, or a free approval of it, no Ethereum account could approve that address.

## Cause

The address was treated as any API wallet, which must have no account and can be bound to only one holder.

## Fix

From protocol 5 approving it makes no binding, and so meets neither test. Transfers to it are refused.

## What it cost

A wallet's consent still covers all its subaccounts and vaults, since its keys are copied to them.

## Tests

`TestNoStrangerCanKeepAWalletFromAgreeingToBeTheBackstop`, which fails without the fix.

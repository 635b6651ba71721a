# Bug 4253: a deposit to a vault that had ended was credited, and nobody could spend it

**Status: fixed.** The fix holds for vaults that end in protocol 5. The second test of the ledger found it.

## How it showed

After a vault had ended, a transfer to it was refused, but a deposit of $500 opened an account that has no key.

## Cause

Deposits have a test of their own, which the fix of bug 3913 did not teach about ended vaults.

## Fix

A block refuses such a deposit with `key_not_allowed`, as it does one to an open vault. The bridge refunds a deposit that a block refuses with that code. That last step was read and not run.
The ledger remembers ended vaults only from protocol 5, so earlier blocks are unchanged, and a vault that ended before then is still unknown.

## What it cost

One more lookup for each deposit.

## Tests

`TestNobodyIsPaidWhoCouldNotSpendIt`, whose new lines fail without the fix.

# Bug 4127: the pages disagreed on what an emptied subaccount keeps

**Status: fixed.** The test of the clients found it.

## How it showed

All of a subaccount's money went home and came back. Its own wallet was then refused, and its isolated leverage of 2 was a cross leverage of 20. The rules of requests said that it has its keys back with the next transfer.

## Cause

That sentence was true only of its owner's wallets. The page on accounts has the rule: an account that is emptied closes, and loses its keys and settings.

## Fix

The sentence now says so. The rule stays, since it is what keeps empty accounts from filling the ledger, and an owner may rely on it to end a key. The answer to the transfer still has no note of it.

## Tests

None: only a page changed.

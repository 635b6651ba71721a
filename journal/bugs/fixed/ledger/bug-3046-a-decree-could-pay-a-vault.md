# Bug 3046: a decree could pay a vault, and a seat's pay could be held for ever

**Status: fixed.** The test of upgrades found it.

## How it showed

A payout of $10,000 to a vault bought no shares, and a stranger who deposited during the notice left with $8,526 of it. A seat whose payee was a vault was never paid, and once it had retired no decree could name another.

## Cause

Payouts were tested only for API wallets, and a seat's payee only for zero.

## Fix

Both follow [one rule](../../../decisions/ledger/who-can-be-paid.md), and `decree draft` and `send` refuse a vault and a burn address. From protocol 5 a payout to what has since become a vault stays in the treasury. What a retired seat cannot be paid goes back to the treasury, from which a decree can pay its operator. Letting a decree name a retired seat's payee would have made a charter that the last release's clients refuse.

## What it cost

A retired seat that is owed under $10 and has no account forgoes that.

## Tests

`TestNobodyIsPaidWhoCouldNotSpendIt`, `TestAPayoutToWhatHasBecomeAVaultStaysInTheTreasury` and `TestWhatARetiredSeatCannotBePaidGoesToTheTreasury`, which all fail without the rules of protocol 5, and `TestADecreeMayPayNoAPIWalletOrVault`.

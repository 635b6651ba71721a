# Bug 4060: a distribution that took several blocks looked like a loss

**Status: fixed.** It was never released. Reading the fix of bug 3044 found it.

## How it showed

By reading, and then in a test of the ledger. While a distribution to 600 holders was under way, the vault's equity had fallen by the whole amount, and its transfers by only what had been paid.
A statement at such a height would not have added up, and a sample of the vault's profit would have shown the rest as lost.

## Cause

A distribution takes its money out of the vault at once, and each transfer is noted at its holder's turn.

## Fix

Views show the unpaid rest as the vault's equity and balance, and not as held apart. Its margin and the price of its shares do not count it, and no rule changes.

## Tests

`TestAVaultShowsWhatADistributionHasYetToPay`, which fails without the fix.

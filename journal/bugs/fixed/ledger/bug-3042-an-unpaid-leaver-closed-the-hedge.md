# Bug 3042: a vault's leaver who was paid nothing still closed its hedge

**Status: fixed.** The test of the rules of money found it.

## How it showed

A vault was long SOL and short ETH, and only ETH had quotes. A holder of a fifth asked to leave four times. It closed 55% of the short and still held 17% of the vault. A fall of 2% in both coins then cost the holder who stayed $871 of $7,950.

## Cause

A withdrawal swept each market apart, and only then worked out what could be paid. Nothing remembered that its shares had already had their part of one market closed.

## Fix

From protocol 5 a withdrawal closes and redeems [one fraction](../../../decisions/ledger/one-fraction.md): the least that any market fills. Fills of unequal fractions are rolled back.

## What it cost

A position with no bids now holds up the whole withdrawal, unless it is small enough to write off: see [bug 3912](../../open/bug-3912-a-position-with-no-bids.md). A block closes positions for at most four withdrawals.

## Tests

`TestThoseWhoStayInAVaultKeepTheirValueAndTheirHedge`, in which 36 of 40 seeds lose the hedge under protocol 4, and `TestAWithdrawalClosesWhatTheThinnestMarketTakes`, on the real book. The thief checks each withdrawal for it.

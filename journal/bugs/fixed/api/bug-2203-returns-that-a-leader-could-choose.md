# Bug 2203: a vault's leader could choose its returns

**Status: fixed.** It was never released.

## How it showed

On a devnet, `halyard vault show` gave a worst drawdown of 1.6% for a vault whose share stood at 1.0046, after a holder had come and gone. That may have been a true dip, but it led to the formula.
A test then showed that a vault's last return was not its share's price.

## Cause

Returns, drawdown and Hyperliquid's `apr` chained each period's profit, over the equity at its start plus its net inflow. Money that came and went within a period was left out of that sum, while its profit counted.
So a leader could deposit $1,000,000 in a vault of $100, gain 0.1%, withdraw, and show 1,000%. Samples are ten minutes apart on a large network, and old ones a day. A leaver's closing cost also counted as a loss of those who stayed.

## Fix

A vault's valuation has its share's price, and all three figures follow that. They are then also right on a node that has missed blocks.
The field is optional and comes last, so the valuations of earlier releases read as before.

## Tests

`TestReturnsLeaveOutDepositsAndWithdrawals` in `internal/store/history`, and `TestAVaultFromItsOpeningToItsEnd` in `cmd/halyard`.

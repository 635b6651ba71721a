# Bug 3044: a distribution paid by address, or ten times its amount, or spared the leader

**Status: fixed.** The tests of the rules of money and of bots found it.

## How it showed

Five equal holders had 80%, 80%, 40%, 0% and 0% redeemed, in the order of their addresses, after a bid of the vault's had filled. A distribution of $1,000 paid $10,000 after a large deposit. A friend's deposit cut the leader's part from 50% to 11%.

## Cause

The request kept a share and not an amount, and each holder was priced and capped at its own turn. The leader's part went through the rule for its stake, which counts waiting deposits.

## Fix

From protocol 5 a distribution keeps its amount, chooses [one fraction](../../../decisions/ledger/one-fraction.md) when its price has come, and takes the money and the shares out of the vault at once. Requests that are due together are served in the order in which they came, and no longer by address.

## What it cost

A distribution no longer sweeps up holdings of under $5, and can take the leader below $100. It leaves $100 in the vault instead. While one takes several blocks, the vault's other requests wait.

## Tests

`TestADistributionPaysItsAmountWhateverIsDepositedMeanwhile`, `TestNothingThatHappensDuringADistributionChangesIt` and `TestThoseWhoStayInAVaultKeepTheirValueAndTheirHedge` fail under protocol 4. `TestAVaultsQueueCrossesIntoProtocol5` begins that protocol before and during a distribution to 600 holders.

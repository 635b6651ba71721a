# Bug 305: a withdrawal that was signed on Hyperliquid's testnet moved real money

**Status: fixed.**

## How it showed

With `--stock-domains`, the genesis lists the chain `Testnet`. People sign freely there, and anyone could send the same withdrawal here. An approval of a wallet is as bad, since the wallet can trade the money away.

## Options

| Option | Why not |
|---|---|
| A second flag at founding for the stock chains | It does nothing for a network that exists, whose genesis cannot change |
| A setting of each node | One liar could still carry the request |

## Fix

From protocol 2 the ledger refuses a payment, a withdrawal or an approval that is signed for `Testnet`. That one rule covers old and new networks. A devnet is exempt, and so is the removal of a wallet.
So is a genesis that lacks the network's own chain, whose accounts might have no other way to withdraw. No command writes such a genesis. `hlapi/replay_test.go` tries the gate and a liar's lane.

The cost is that stock clients cannot sign those three on a real network. Orders and cancels can still be replayed there, since their bytes name no venue.

## Attempts to break the fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. The rule is in the ledger, so it covers every way in. A transfer between an owner and its subaccount is signed like an order, but moves nothing to a stranger.
A wallet that was approved by a testnet signature before the upgrade stays approved, so owners on such a network should look at their wallets once.

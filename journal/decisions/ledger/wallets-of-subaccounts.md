# An owner's API wallets trade its subaccounts

Status: current.

## The problem

On Hyperliquid a wallet signs for its owner and all its subaccounts, and Freqtrade's manual sets a bot up that way. Here the balance read well, and each order got `key_not_allowed`.

## Options

| Option | Verdict |
|---|---|
| Look the owner up whenever a subaccount's signer is checked | The book's shards run side by side, and each may read only its own accounts. Expiry, lost keys and the test of resting orders would each need a second path |
| Copy the wallets into each subaccount's keys | Chosen. Nothing in the book changes. Only an Ethereum owner can approve a wallet, and it can open only ten subaccounts, so an approval edits at most eleven accounts |

A key says whether it is shared, so a wallet from before protocol 4 gains nothing until its owner approves it again.

## What the copies had to mind

- **Slots.** A wallet uses its own slot in a subaccount. With none, a request that it had signed as that subaccount's own wallet could have come again under other IDs.
- **First use.** An order for a subaccount makes the approval stand, or a deposit could have ended it.
- **An owner with nothing.** An account that is emptied loses its keys as the block is sealed, when the book can no longer hear of it. Its subaccounts would have shown orders that could not fill, and lost their stops in silence.
  And to put everything in a subaccount is plain use. So the owner keeps its account while a wallet serves a subaccount that is more than dust.
- **Approving again** must wait while any subaccount still has orders of a lost key, as it did for the owner's own.

## Tests

`match/subaccount_wallet_test.go`, and the stock client's test of subaccounts. All four in that file fail if no wallet is shared. The ledger's audit requires each copy to be one of the owner's keys.

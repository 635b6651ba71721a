# Bug 4286: the command transferred to the token's contract, and to a subaccount of the bridge's

**Status: fixed.** The second test of the bridge and the command found it. The fix of bug 3045 had missed it.

## How it showed

With `--open`, `halyard transfer` paid $50 to the contract of the bridge's token, and $50 to `BRIDGE/1`. Nobody has a key for either.

## Cause

The command compared only the final address, and only with the bridge's.

## Fix

It compares the account's owner. A transfer to a typed address also asks the bridge's contract for its token, and refuses that owner too.

## What it cost

On a network with a bridge, such a transfer makes two calls to a node of the other chain, and waits for them for at most a tenth of its timeout.

The network's file does not name the token. So the token's contract is recognised only if that file or `HALYARD_EVM` names a node which answers. Otherwise it is like any other address with no account, and takes `--open`. To refuse then would have stopped transfers whenever the other chain could not be reached.

## Tests

`TestTheCommandPaysNoKeyThatCannotSpend` has the subaccount, and `TestTheCommandDoesNotPayTheTokensContract` the token.

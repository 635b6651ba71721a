# Hyperliquid's subaccounts

Status: current.

## The problem

The ledger already had subaccounts: an address that follows from an owner and a number, opened by a transfer and signed for by the owner's key.
Hyperliquid's clients could not open one. They expect three things that Halyard's lack: a subaccount has a name, it exists before it has any money,
and the owner's API wallets trade for it and move its money. [Rules for EIP-712 requests](../../../protocol/spec/eip712-rules.md#subaccounts) has the rules that we chose.
The options were weighed by reasoning, and nothing was run against Hyperliquid itself.

## Moving money

`subAccountTransfer` becomes one of the two actions that a native owner would sign: *open subaccount* going in, and a *transfer* from the subaccount
coming out. So no rule that moves money changed, and the ledger's model and the thief already cover both.

The request gives an address and not a number, and a hash cannot be undone. Whoever decodes the request tries each number, which is why there are ten.
It also means that such a request can pay nobody but its signer and that signer's own subaccounts, wherever it was first signed.

## Names

| Option | Trouble |
|---|---|
| Answer `createSubAccount` without a block, with the first unused address | Two calls in a row get the same address, and the name is thrown away behind an `ok` |
| Take the number from a hash of the name | A transfer would have to try 65,536 numbers |
| Open the subaccount with `min_deposit` of the owner's money | It moves money that nobody signed for |
| An account with no money | One deposit could leave a trail of accounts. Each must have cost something |
| **Ten names in the owner's account** | Chosen. They cost a pointer in memory and a byte on disk for an account that has none, and go when its keys do |

A name confers nothing, so losing it loses no money. The subaccount is still found by its number.

## API wallets

| Option | Trouble |
|---|---|
| Look at the owner's keys when a subaccount's order is checked | Accounts are checked side by side in shards, and the owner may be in another. The book's watch on expiring keys is by account too |
| Copy the owner's wallets into each subaccount | An owner loses its keys when it is emptied or becomes dust, which happens as a block is sealed. Moving all the money to a subaccount would then end that subaccount's stops, or leave a key that nobody can revoke |
| **A wallet for one subaccount, approved under the name `sub:N`** | Chosen. The ledger needs no change: revocation, expiry and first use work as for any account. A stock client can send it |

This differs from Hyperliquid, and a bot that uses one wallet for all its subaccounts must approve one for each. Its refusal says so.
In return a stolen wallet reaches one account, and no wallet can move money.

## What the tests found

`compat/test/subaccounts.js` failed on its first run. An owner's withdrawal from its subaccount was refused at the gate, by the rule that warns a signer
who seems to be trading a stranger's account by mistake. That rule asked whether the request had a vault, and should have asked whether it names its account.

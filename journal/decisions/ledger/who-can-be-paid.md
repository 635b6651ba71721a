# Who can be paid

Status: current.

## The problem

Transfers, withdrawals, payouts and pay each had their own tests of a payee, and so did two SDKs, the command and the screen. Bugs 2701, 3045, 3046 and 3913 were all gaps between them.

## The choice

The rule has two layers. `protocol/payee` judges a text or an address alone, and has one table of vectors for every client. The ledger adds vaults, ended vaults, subaccounts and keys.
A node applies both at its door under any protocol, so users gain at once. Blocks apply them from protocol 5, so that no validator can carry such a payment.

| Option | Verdict |
|---|---|
| A destination must be an address | Networks with no bridge pay banks, by text |
| Trim the text, as the bridge does | It mends one slip of many, and what is signed would not be what is paid |
| **Refuse text that has the remains of an address** | Taken: a word that begins with `0x`, the short form, or 36 hex digits with four letters among them. A whole address may stand among words, as it could before, and is then checked |

The patterns name only ASCII. Blocks depend on them, and Unicode's classes change between releases of Go.
The four letters spare long account numbers. The table has two IBANs, a French account, a UUID and a Bitcoin address that must pass.

## What it does not cover

A deposit names its account on another chain, and is not refused for a burn address. The ledger does not know the bridge's contracts, so only clients refuse those.
Ended vaults are kept in a ring of 65,536, since opening and ending one costs nothing.

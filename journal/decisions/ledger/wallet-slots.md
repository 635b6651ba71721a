# API wallets that sign in the same millisecond

Status: current.

## The problem

A request's IDs were drawn at random from the 700 that its millisecond has for orders. Two batches of 40 with one nonce overlap 12% of the time, and a review lost 52 orders in 30 such pairs.
Hyperliquid keeps nonces by signer, and advises a wallet for each process. Processes that wake on the same price choose the same millisecond.

An ID must follow from what was signed, or from the ledger. Otherwise one order has two IDs, and a voter would let it fill under each.

## Options

| Option | Verdict |
|---|---|
| The validator picks free IDs, and the book remembers each request | Two validators can still pick the same. Only witnesses would stop a second fill, and a cancel by ID would miss a copy |
| The matcher moves a loser to free IDs | The same weakness for voters, and a mark in the book for every request |
| A part of the millisecond by the signer's address | One pair of wallets in ten would then always clash |
| Each wallet's IDs shifted by whole milliseconds | It moves the clash to neighbouring nonces, and a cancel no longer follows the orders of its own nonce |
| **The ledger gives each wallet a slot of 70 IDs when it is approved** | Chosen, and the only one built. Ten slots each hold a batch of 64. Hyperliquid allows an account four wallets |

## Why a request cannot count twice

- A binding keeps its slot while it lasts, which is 35 s past the wallet's removal. That includes a wallet which is approved again in that time, even if another has taken the slot.
- A new binding heeds no nonce that was too old to arrive when it was made. All that an earlier binding heeded is that old.
- Wallets of protocol 1 get no slot, so no request changes its IDs at the upgrade.

The slot is in the envelope, so that the ledger checks it without a hash. It shares the byte of the signature's parity, which the first release's clients read without looking at it.
A native envelope meets none of this. A wallet's request costs its first validator one more hash and decoding, and one with a vault costs the ledger one more lookup. Neither was measured.

## Wrong guesses

- I first let the approval's nonce bound all of a wallet's requests. A test already required that one with a vault counts even if its clock is behind the owner's. So a binding has a second bound.
- I first put the slot right above the parity. A parity of 2 or 3, which a test requires to be a bad signature, then read as slot 1.

## What is left

- Two requests of one wallet with one nonce now share 70 IDs, and clash ten times as often. Hyperliquid refuses the second always.
- The owner's own key has no slot. Giving it one would change the IDs of every program that makes its own envelopes.
- Cancels share 300 IDs among all signers. They work under a used ID, but a `scheduleCancel` or a `noop` that loses its ID does not.

## Tests

`TestTenWalletsThatShareANonceLoseNoOrderAndRepeatNone` places 640 orders under one nonce, and replays each request in every slot. `TestASignedOrderFillsInOneSlotForGood` does so as a lying proposer would, through removals and approvals.
In `compat/test/many-requests.js`, ten wallets with shared nonces place 5,000 orders on four validators.

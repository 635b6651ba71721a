# Bug 3960: a counting wallet's nonce says that its request is older than it is

**Status: open.** The project's own record had it as a limit.

## How it showed

Hyperliquid's Rust SDK lets its nonces fall five minutes behind. A cancel of all by another key, or the dead-man switch, then ends the orders that it signs afterwards, until its counter is put right. Its payments and approvals are refused once it is 30 s behind.

## Cause

The nonce is the only time that such a request is sure to carry. An order that was signed after the cancel cannot be told from one that was held back.

## What was tried

Protocol 5 confines this to wallets that ask for [slow nonces](../../decisions/ordering/slow-nonces-on-request.md). The record also had a `scheduleCancel` that loses its ID to another signer, and lists that stayed refused after damage to the index. Neither was looked at.

## Why the rest has no fix

Take two runs in which the counter stands at n, and another key cancels all. In one the bot signed order n+1 just before the cancel, and a liar held it. In the other the bot signs it just after. The order has the same bytes in both, and reaches the honest validators at the same moment.
So a block treats both alike. To let it rest would let a held order outlive a cancel of all, and a dead-man switch, which is the greater harm: an order that is ended is told so, and can be signed again with the time as its nonce.

The same holds for a payment. The ledger could keep its record for longer, but a payment that its sender has been told is dead could then still be made.

Only something in the signed bytes could tell the runs apart, and the stock SDK signs no other time unless its user sets one.

## Tests

`TestACountersOrderOutlivesAnEarlierCancelOfAll` is the expected failure.

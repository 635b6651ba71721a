# Bug 3960: a counting wallet's nonce says that its request is older than it is

**Status: open.** The project's own record had it as a limit.

## How it showed

Hyperliquid's Rust SDK lets its nonces fall five minutes behind. A cancel of all by another key, or the dead-man switch, then ends the orders that it signs afterwards, until its counter is put right. Its payments and approvals are refused once it is 30 s behind.

## Cause

The nonce is the only time that such a request is sure to carry. An order that was signed after the cancel cannot be told from one that was held back.

## What was tried

Protocol 5 confines this to wallets that ask for [slow nonces](../../decisions/ordering/slow-nonces-on-request.md). No fix was tried, since letting such orders pass would let a held order outlive a cancel. The record also had a `scheduleCancel` that loses its ID to another signer, and lists that stayed refused after damage to the index. Neither was looked at.

## Tests

`TestACountersOrderOutlivesAnEarlierCancelOfAll` is the expected failure.

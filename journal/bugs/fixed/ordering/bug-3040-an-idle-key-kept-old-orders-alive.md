# Bug 3040: an idle key kept another key's dead order alive

**Status: fixed.** The test of bots found it.

## How it showed

A bot's order was held at a validator that was cut off. After 50 s the manual called it dead, so the bot signed it again. Both filled, because the owner's key had approved the wallet a minute earlier.

## Cause

Protocol 4 gave every signer 330 s, and tested a request only against the lowest hold of all its account's signers.

## Fix

From protocol 5 only an API wallet that asks has [slow nonces](../../../decisions/ordering/slow-nonces-on-request.md), and its request must not be below its own hold. Every other order is dead after 30 s, and an IOC after 10 s.

## What it cost

A bot on Hyperliquid's Rust SDK needs a wallet whose name has the word `nonce:slow`, and cannot trade with its account's own key. The case of three counting wallets was adapted to approve them under that name.

## Tests

`TestAnOrderIsDeadInHalfAMinuteUnlessItsOwnWalletLags`, `TestAWalletThatAsksLaterRevivesNoDeadOrder` and `TestAWalletThatHasAskedUnderProtocol4CountsOnIntoProtocol5`, which all fail without the rule of protocol 5.

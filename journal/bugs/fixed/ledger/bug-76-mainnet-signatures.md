# Bug 76: Signatures for Hyperliquid's mainnet were good here, and ours there

**Status: fixed.**

## How it showed

It was found by our reviews of the APIs and of the project's own records.

Every devnet, and every network made with `--stock-domains`, made a payment that was signed for Hyperliquid's mainnet. Clients at their defaults signed here what moves real money there.

## Cause

The stock domains listed `a` and `Mainnet` beside the testnet's names.

## Fix

They now list only `b` and `Testnet`. A client that signs for mainnet is refused, and is told which of its settings to change. `halyard genesis`, `init` and `devnet` list the mainnet's names only with `--accept-mainnet-replay`.

What remains is inherent in clients that cannot name the venue. A testnet signature is good on Hyperliquid's testnet and on other Halyard networks that accept it. A request that is signed for mainnet by mistake is refused, but its validator has seen it.

## Cost

Every stock client needs one more setting. A genesis that already lists the mainnet's names keeps them.

## Tests

`TestAPaymentSignedForHyperliquidsMainnetIsNotMadeHere` and `TestWhoeverSignsForMainnetIsToldWhatToChange` in `internal/serve/hlapi`. All of `compat/` now signs for testnet.

## Attempts to break the fix

By reading, the domain is checked against the genesis where every validator translates a request, and not only at the API, for trading actions and for payments alike.
Only the flag adds the mainnet's names, in a genesis and in a devnet. No way round was found.

A payment signed for mainnet was posted as it was, under other spellings, and relabelled as the testnet's. None was made.
Wrapped as a lying validator would wrap them, that payment and an order failed the check of signatures that gossip and voters make.

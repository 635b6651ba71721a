# Bug 77: a genesis may name keys for which anyone can sign, and attestations outlive their network

**Status: fixed.**

## How it showed

It was found by our review of the clients.

A genesis with 32 zero bytes as a custodian's or a validator's key was valid, though anyone can sign for that key. A network that was founded again with the same
chain id and custodians would credit every old deposit again.

## Cause

Keys were checked only for being distinct. An attestation named only the chain id.

## Fix

A genesis refuses a key that is no point of the curve, or has small order. `halyard genesis` and `halyard init` put random text in `custodians.founding`, which attestations sign with the chain id.
A devnet draws a random chain id instead.
A receipt of an earlier network verifies on a later one only if that also has the same validators' keys.

## Cost

One optional field in the genesis, and another message to sign where it is set.

## Tests

`protocol/genesis/weak_keys_test.go` and `protocol/envelope/founding_test.go`.

## Attempts to break the fix

By reading, the command, the faucet, the lab and the ledger all name the network by `AttestedChain`. A key that differs from another only by a point of small order is accepted, but its holder could as well have made a second key.

All 14 encodings of the points of small order were tried as a validator's key, a node's key and a custodian's. Anyone can sign for each, and the genesis refused each, but for a node's key of zeros, which means none.

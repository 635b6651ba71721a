# Keys under a passphrase, or in an agent

Status: current.

## The problem

Every key was 64 hex digits in a file: traders', operators', custodians', and the bridge's hot and cold ones. An operator's trial named that first among what keeps money off the system.

## A passphrase

Every key here is 32 bytes, whether an Ed25519 seed or an Ethereum key, so Ethereum's keystore (version 3) holds them all, and a wallet's file serves as a hot or cold key.

| Option | Verdict |
|---|---|
| go-ethereum's `accounts/keystore` | LGPL, which a release must not link |
| The keystores of firefly-signer, ethgo and go-eth | The module proxy did not serve them |
| `filippo.io/age` | Well kept, but no wallet reads it |
| **The format's envelope, on `x/crypto` and the standard library** | Chosen. It is 150 lines, and has no cryptography of its own |

Files from geth 1.17 (scrypt) and from ox (pbkdf2) open, and are in the tests. ethers 6 opened a file of ours and gave the same address, by hand.

The file has no `address`. That would be the Ethereum address of the same bytes, which is not the Halyard key's account, and someone would pay into it.
It has the Ed25519 public key instead, so that `keys list` asks for nothing. That also catches a changed `iv`, which the format's own check does not cover.

The default stays in the clear, since scripts that follow the last release's documents must keep working.

## An outside signer

| Option | Verdict |
|---|---|
| A command of the user's, given the message on its input | It fits anything, and everyone must write their own |
| PKCS#11 | It needs cgo |
| A cloud's key service | One library for each cloud |
| **An SSH agent** | Chosen. It signs Ed25519 messages as they are, `x/crypto` speaks it, and tokens and password managers already offer it |

**Not built:** the bridge's hot and cold keys are secp256k1, which no SSH agent has. They can be locked, but not kept outside. No hardware token was tried.
OpenSSH's own agent signed an attestation, by hand.

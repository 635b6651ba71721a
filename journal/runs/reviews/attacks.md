# Attacking it

Someone who wrote none of the code read what is new since a7791c3 as an adversary, and attacked a devnet of four validators on
loopback. It was one short pass by one reader, so finding nothing in a place is weak evidence. The machine was shared, with a load
of 20 to 185 on 32 cores: the times are rough. No way was found to take another account's money, cancel its orders or create money.

## Found and fixed

Each test but the gate's was seen to fail before its fix.

| Attack | What it did | Fix | Test |
|---|---|---|---|
| **Stop trading with a query.** List the open orders of an account that has many from EIP-712 batches. It need not be your own | Each order's whole request was decoded while the matcher waited for the book. With 104,896 orders and 16 callers the devnet made 7 blocks in 15 s and acknowledged no order | 7e6a210: terms come from the book's record, and a trigger order's two prices from the end of its evidence. The same attack then left 60 blocks and 58 orders (52 and 49 in a second run, beside other tests), against 60 and 60 with no attack | `TestListingAndEndingOrdersDoNotCostTheirRequestsSize` |
| **Stall a block with one cancel** of 200,000 such trigger orders | The same decoding, in the match | The same | The same |
| **Keep a stolen trading key alive.** Use up the account's rate, with IDs 4 s ahead | Every ID of the owner's counted as used, so its revocation was ignored for as long as the thief went on. The gate's allowance was shared too | bcaae21: removing a key works beyond the rate, and has its own allowance at the gate | `TestAStolenKeyCannotKeepItselfFromBeingRevoked`, `TestAStolenKeyCannotSpendTheAllowanceForRevokingIt` |
| **Hold a stranger's key for ever.** Approve an address before it has an account, and again whenever it frees itself | The way out that the docs promised did not work: its orders went on trading the attacker's account | 039b5d6: a removed wallet that has an account cannot be approved again | `TestAStrangerCannotTakeBackAKeyThatLeft` |
| **Slow every block for nothing**, with fill-or-kills that fail against batch orders | A request was decoded at each of 16,384 wasted steps | 7b006b3: a block remembers 4,096 decoded requests | `TestABlockDecodesALargeRequestOnce` |
| **Spend a core with 20 unsigned requests a second**, each a list of 21,000 `{}` | 49 ms and 30 MB for each 64 KB, before any limit by signature | 3d63fcd: at most 1,024 commas | `TestALongListIsRefusedBeforeItsItemsAreRead` |
| **Park 64 KB in each waiting post's `id`** | Up to 64 MB a socket, outside every budget | 3d63fcd: 128 bytes | `TestAWaitingPostCannotHoldALargeID` |
| **Any panic behind a WebSocket message.** None was found; the test plants one | It ended the process, where over HTTP it ends one call | 086d4de: it ends the socket. The loops that follow blocks were guarded [later](../../bugs/fixed/storage/bug-59-panics-and-hung-replays.md) | `TestABugEndsTheSocketAndNotTheValidator` |

`go test ./internal/core/match -run - -bench Hoard -benchmem -cpu 4`, with an account at its limit of 200,000 orders:

| | Before | After |
|---|---|---|
| List them | 4,453 ms, 3,991 MB | 84 and 118 ms, 29 MB |
| Match a block that cancels them all | 3,087 ms, 3,262 MB | 539 and 795 ms, 81 MB |
| Match a block of failing fill-or-kills, on 2,048 orders | 309 and 676 ms, 273 MB | 127 ms, 21 MB |

The first two were there for native orders as well, where a decoding is cheap. Requests made it up to 64 times the work.

## What held

- **On the devnet:** cancels, a dead-man switch and orders with another's `vaultAddress`; approving another's account; paying or
  approving with an API wallet; negative, zero, huge and ill-written amounts; a payment and an order replayed at other validators; a
  payment with its amount or chain rewritten; 450 signed orders with extreme prices and sizes; native orders of 2^63 − 1 carried past
  the gate beside a cancel, and read back from the history; a destination that is not UTF-8; 4,000 random queries over both POST and
  sockets, with extreme times and JSON 9,998 deep; paths out of `/assets`, and the admin paths on the public port. The balances
  moved by the one honest payment, and all four ledgers had one root.
- **The two secp256k1 libraries.** Twelve spoiled signatures, each in a block, are refused alike with cgo and without
  (`TestVotersRefuseEverySpoiledSignatureOfARequest`).
- **The worst block of requests**, decoded and checked with no signature remembered (`BenchmarkWorstBlockOfRequests`, one run, load near 180):

  | Block, of 3.5 MB | cgo | pure Go |
  |---|---|---|
  | 7,964 signatures, 16 orders a request | 0.38 s | 1.5 s |
  | 3,865 signatures, 64 orders a request | 0.24 s | 0.71 s |

  It has all that trades and account actions may have, but not the last quarter, which is for liquidations.
- **By reading only:** `signature.Memory` (its fingerprint covers R, s, the key and the message), the digest against the encoding,
  cards, the remote signer, the limits by address, the faucet, and the page's security policy. TLS was not attacked.

## Left

[guarantees.md](../../../internal/orders/admission/doc.go) lists these for operators.

- **Records of filled orders** are the worst. Each takes 208 bytes of heap (measured over 400,000) until its order expires. A
  $1 trade between two accounts of one owner makes two for $0.00045 of fees: about **$1,100 a gigabyte** on every validator, for 30
  days, and at 12,288 trades a block some 20 MB a second. Honest bots pay it too, since a resting EIP-712 order lasts 28 days: 100 such
  fills a second come to 50 GB. Forgetting a full order sooner is not safe, because the record is all that lets a voter without a book
  refuse a second fill, and the key is only 36 of the bytes. The real cures change the rules: a least fee that grows with the
  expiry, or keeping the records on disk. Until then a genesis can lower `max_lifetime_blocks`, which scales all of it.
  (Since [fixed](../../decisions/ledger/order-records.md), by neither cure.)
- **A batch's last order** keeps up to 5 KB for its $5 of equity, so $1 million can pin 1 GB of book, after sending 64 orders for each
  that stays. Such orders also defeat the memory of decoded requests. Charging by size is a rule of consensus, and was not tried.
- **A block's room for requests** takes about 750 fills of the largest to use up, after which a taker that is or meets a request gets
  `block_full`. By arithmetic; not run.
- **A stolen key** can still hold up its owner's withdrawals, orders and a wallet's replacement by name, until it is revoked.
- **Two requests with one nonce** collide only by the account's own keys' doing. A stranger cannot cause it.
- **A census report** may be false. Nothing that is signed depends on one, and the network page says that it is unproven. But "May
  stop" in `halyard status` counts them, and the screen may fail over to a liar's URL, where only what has a proof is checked.
- `halyard`'s table of transfers prints a withdrawal's destination as its account's owner wrote it, control characters included.

## Known vulnerabilities in dependencies

**Not checked.** `govulncheck` built, but its database could not be reached. `npm audit` was refused (405) in each of
`client/typescript`, `compat`, `examples/ccxt` and `web`. Run both before a release.

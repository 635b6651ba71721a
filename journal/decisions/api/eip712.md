# Carrying Hyperliquid's signatures

Status: current.

## The problem

Bots written for Hyperliquid sign an EIP-712 hash with secp256k1. If a validator signed on their behalf it would hold custody, so
their own signature has to be what voters check. But it covers less than a native envelope does: no account, no expiry, no venue,
only a millisecond for an id, and a whole batch under one flat hash. Whatever it leaves open, a lying relayer gets to choose.
[EIP-712 envelopes](../../../protocol/spec/eip712.md) has the result. Only the library and the costs were measured; the other
options below were rejected by reasoning and never built.

All times are from one core of a shared, busy Xeon (load 20 to 37 on 32 cores), so they are rough.

## The library

This section and the next describe the first version. [Batches](wallet-batches.md) have since replaced both libraries and the cache.

`go test ./protocol/signature -bench Recover`, median of three:

| Recovery, with the address | µs |
|---|---|
| libsecp256k1 through cgo (go-ethereum's `crypto/secp256k1`) | 59 |
| decred's pure Go | 233 |
| found in our cache | 0.04 |

Both are kept: cgo where there is a C compiler, and pure Go otherwise, so `make devnet` still needs only Go. **Run real validators
with cgo.** The binding's own folder is BSD-licensed and the C library MIT. I took that to be all, but `go list -deps` shows that the binding
imports go-ethereum's `common/math`, which is **LGPL-3.0**: whoever distributes a cgo binary must meet its terms, and one built with
`CGO_ENABLED=0` has none of it. Another binding would replace only `recover_cgo.go`. The module also raised fifteen of our other dependencies' versions. Erigon's binding could not be fetched, and was not tried.
Mixed builds must never disagree, so the parity and the low-s rule are checked before either is called, a test crosses eleven edge
values for digest, r and s, and a fuzz target compares them (300,000 inputs, no difference).

The cache is there because one validator meets a signature up to three times: when it finds the signer, when it checks the envelope
that it built, and in the block.

## What it weighs

Hearing a request of one order costs about 63 µs: 59, and 4 to decode and hash. With 64 orders the second part is 43 µs. A native
envelope of one action in a busy lane cost 14 to 16 µs and counts as nearly two units of work, so a request is worth about seven.
My first guess was three extra actions; it is now four, which with its action and its bytes makes six. The book's own quota of ids
is not weighed, since it bounds memory, which is the same for both.

The native path, before (2fe6dea) and after (dd4b575), run side by side; medians of five, with four threads:

| | Before | After |
|---|---|---|
| Match 120,000 actions on 3 million orders | 247 ms | 244 ms |
| Bytes for each resting order | 315.1 | 315.1 |
| A voter's check of a peak block | 42 ms | 41 ms |
| Verify a lane, for each signature | 14.4 µs | 14.4 µs |
| `CheckOrder` | 27.4 ns | 28.8 ns |

Only the last is outside the noise. `Action` and the book's record did not grow; `Seal` gained one pointer.

## The encoding

| Option | Trouble |
|---|---|
| The MessagePack itself, beside native actions | About 45 bytes an order, a parser in consensus, and two things to keep equal. |
| Native actions, turned back into text to check them | Amounts and destinations are signed as written, so they cannot be rebuilt. |
| The signed fields, compactly; actions derived from them | Chosen: 142 bytes for one order, 772 for 64. |

Deriving needs the market's tick and lot, and decoding has no genesis. So the envelope repeats them, and the signature check
compares them with the genesis. The first id is repeated and checked in the same way, which keeps hashing out of the book's path.

## Ids

With `nonce × 1000 + index`, two requests in one millisecond always collide, and Hummingbot sends those. A hash for an id would lose
all that [an id as a time](../matching/order-ids.md) gives. An offset drawn from the signature would give a signer with random k two orders
for one retry. So it is drawn from the digest and the signer. Cancels have the top 300 ids, so that one by cloid reaches an order
of its own millisecond. A collision is still possible; a cancel that suffers one runs anyway, since losing it would be the worst case.

## Expiry

A height estimated from the nonce would need a height that the trader never signed, and would stretch when blocks are slow: a longer
free option just when the network is in trouble. A second field would grow every order. Instead an expiry from 2^50 is read as a
time, as Bitcoin reads a lock time. Both kinds then share the book's queue and the ledger's pruning, at the cost of one more look at each.

## Whose order it is

A key could be an account and also the wallet of two others, and a relayer would pick among them. So the ledger binds it to one.
Which wins when a key is both a wallet and an account took three tries:

1. *Its own account.* Then a stranger pays $10 to a bot's wallet, and the bot's orders and cancels go to that $10.
2. *Neither.* The same $10 stops the bot, cancels included.
3. *Whichever came first.* Chosen. What is left is a stranger who approves an address before its owner deposits. That gives the
   owner the right to trade the stranger's money and takes nothing of the owner's; the gate refuses such orders unless the stranger has
   more at stake, and the owner can leave with one signature.

Keeping bindings for ever is simplest, but lets one $10 account grow the ledger without bound. They are kept for one nonce window
after they end. From then on an old order relabelled as the key's own account's is stopped by the witnesses, for its age, and not by
every voter; an old cancel, which is never too old, can still reach that account's orders of the same id or cloid.

## Bounds, and what is still poor

A block carries each request once, and at most 8,192 of them in 4 MiB: by the times above, 0.13 s on the voter's four workers, or 0.5 s
in pure Go. That worst case was not run. A flat hash cannot be excerpted, so the last resting order of a batch keeps the whole
request in the book: up to about 5 KB, against some 400 bytes for a native one. That is why a batch has at most 64 orders, and not 128.
`equity_per_order` does not yet charge for it.

`normalTpsl` is refused. Arming its exits at once would let a take-profit fire, and be dropped, before the entry filled.

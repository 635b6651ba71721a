# Checking wallets' signatures in batches

Status: current.

## The problem

Every existing bot signs with an Ethereum wallet, and each validator recovered every such signature on its own: 44 µs, with
libsecp256k1 through cgo. The peak is about 60,000 wallet signatures a second, since a request is all orders or all cancels.
That is 2.6 of a validator's four cores. In a profile at a quarter of the peak, 62% of a validator's CPU went to wallets' signatures and
digests. The binding also linked one package under the LGPL, which a release must not.

The aim was 20 µs for each request, with its decoding and hashing.

## The design

A signature gives the point R, by its r and its parity. If the signer's key Q is known, then recovery gives Q exactly when
R = (z/s)·G + (r/s)·Q. So a batch tests one sum of those equations, each with a random weight of 128 bits, and with one term for each key.
`protocol/ecrecover` has the code.

- **Nobody supplies a hint.** A validator learns a key only by recovering it itself, once, and finds R's y itself. So there is nothing
  for a liar to get wrong, and no byte was added to an envelope.
- **A batch accepts what recovery accepts.** Both use the same code to check ranges and to find R. A claim whose key is unknown, or whose sum
  fails, is decided by recovery. That holds even if two keys share an address.
- **A sum that fails is tried again in parts of 32,** and only a part that fails is recovered one by one.

## The arithmetic

Three versions were built. Times are for one signature, without decoding or hashing, among the peak's 20,000 unequal traders
(`go test ./protocol/ecrecover -bench Check`). They are single runs on a busy AMD EPYC, so they are rough. The next section has careful ones.

| µs for each signature, in a batch of | 1 | 16 | 128 | 1,024 | 1,024, one false | 1,024, all false |
|---|---|---|---|---|---|---|
| libsecp256k1, one by one | 44 | 44 | 44 | 44 | 44 | 44 |
| Sums with gnark-crypto (c8cfb8e) | 82 | 54 | 30 to 37 | 20 to 28 | 58 | 136 |
| Sixteen recoveries side by side, with AVX-512 IFMA (bde7b5d) | 75 to 111 | 7.7 | 8.6 | 6.8 to 9.0 | 7.5 | 8.5 |
| **Sums in our own arithmetic** (cd4b95a) | 44 | 16 | 10 | 7.7 | 19 | 66 |

**The library was tried first, and was too slow.** gnark's field is general Montgomery arithmetic in Go: 24 ns a multiplication, and 7 µs for
the square root that finds R. decred's takes 46 ns a multiplication. With decoding and hashing that missed the aim on a fast machine, and a request that comes alone,
as those to `/exchange` do, cost twice as much as before.

**Vectors were the best design where they run.** They need no cache and no randomness, and a forgery or a new key costs no more than
any other signature. I built them in the belief that all our machines have IFMA. Some do not.

**So the field is our own:** four words, with the reduction that this prime allows, and assembly only for multiplying and squaring (MULX and ADX, with Go
for other processors). The sum is Pippenger's, with each key's factor split into two of 128 bits, and with affine additions that share one inversion.
On ordinary traffic it matched the vectors, so those were removed: one mechanism, which every machine tests, in place of two. What that gives up is in the last two columns.
gnark is still used for numbers modulo the group's order, and decred for signing.

Two smaller things were found by profiling:

- With one slot for each key, traders evicted each other, and 4% of signatures were recovered, some for the first time. That was a fifth of the arithmetic. A key may now use any of four slots.
- A request left 3.6 KB of garbage, of which a third was room reserved for native actions. It now leaves 1.7 KB. The hash of a stock source is also kept, which saves one Keccak in four.

Not built: R's y on the wire would save the square root, about 2 µs, for 32 more bytes on a request of about 150.

## Results

`go test ./internal/core/lane -run none -bench VerifyWallets -benchtime 131072x` times all of hearing a request: parsing, decoding, hashing and the signature.
The versions ran alternately, three times each, on one core of a quiet AMD EPYC without IFMA. Each run drew new traffic and checked every verdict.

| µs for each request, best to worst run, in a pool of | 32 | 256 | 1,024 |
|---|---|---|---|
| Before (9a15371) | 62.8 to 69.9 | 55.6 to 57.2 | 54.4 to 57.7 |
| Sums with gnark-crypto (c8cfb8e) | 73.6 to 76.6 | 42.3 to 45.8 | 33.3 to 34.3 |
| **Now** (38689d5) | 29.6 to 29.8 | 17.9 to 18.5 | 14.8 to 15.3 |
| Now, without the assembly | 45.8 to 54.6 | 28.4 to 30.8 | 23.6 to 24.5 |

So the aim is met from pools of about 250. The first column also includes learning about 15,000 keys, which is some 6 µs a request. Gossip gathers for 15 ms,
which is about 900 requests at the peak. The vectors could not be timed there, and the first table has their only figures.

On the same machine, four validators of four cores each took the whole peak with **every** trader on a wallet (38689d5, one run, 60 s measured). The load was
sustained and every promise kept. Fill p50 was 494 ms and p99 711 ms, and the busiest validator used 2.17 cores and 2.3 GiB. That is not yet a figure for sixty validators, or for a long run.

A request that comes alone, as those to `/exchange` do at their first validator, costs what it did.

## What a liar can do

A liar's lane may carry true requests that each have a new key. Each costs a recovery, as every request did before. So `RequestWeight` stays at 4, though
an honest request no longer needs it: one unit of a liar's work costs no more than it did. It does cost about four times as much as a unit of honest work, so f
such liars can lower the budget for everyone. That follows from the times above, and was not run. New keys also evict honest ones: with 20,000 traders, at most one for every six.

False signatures void the liar's batch, and its lane is then checked apart from the others for 10 s.

## How it is tested

- Recovery and batches are compared with decred's library, which shares no arithmetic with ours: on 5,184 crossings of edge values, on 1,152 signatures
  crafted so that points meet or cancel, at random, and by a fuzzer.
- The field is compared with big integers, on words chosen to carry. The sums are compared with gnark's, on points that are often equal or opposite.
- Seven bugs were planted. Two passed the first tests: a cache that gave a neighbour's key, and a missing R that counted as infinity. Each now has a test that fails.

# A review of our own cryptography

Halyard checks traders' signatures in batches, with arithmetic of its own: `protocol/signature` and its package `edwards8`
for ed25519, and `protocol/ecrecover` for wallets. If that code ever gave a verdict that the libraries would not, or gave different
verdicts on two processors, one signature could split the validators. So somebody who wrote none of it attacked it. The review is our own.

Only a failing test counted as a finding. **No input got a wrong verdict, and the arithmetic was not changed.** The review did find
[one way to misuse a batch](#an-empty-slot-could-vouch-for-a-forgery), and six bugs that could be planted without any test failing. Tests now catch all six.

## What was read

| Question | Answer |
|---|---|
| Can a limb of `edwards8` overflow? | No. Limbs come in below 2^52. The IFMA product's columns stay below 2^61 after the fold. In AVX2 a sum of halves is below 2^27, so 19 times it fits the 32 bits that the multiplier reads |
| Can a scalar reach the panic in `writeDigits`? | No. Weights have 127 bits, and the keys' scalars are reduced below 2^253 |
| Does reducing a key's scalar matter, if the key has a part of small order? | No. The sum is multiplied by eight before it is judged, as the single check is |
| Can our arithmetic refuse a good ed25519 signature? | No. A sum that fails is split up, and only the library's check refuses. A fault there could only accept a bad signature, or cost time |
| Is that so for wallets? | No: there our own recovery gives the last verdict. So it is held to decred's library on every path |
| Can a cache be poisoned? | No. A point is kept only after it decodes, and a wallet's key only after it hashes to the address. Each lookup compares the whole key |
| What if two keys share an address? | The sum fails for the key that is not cached, and recovery then accepts it. The verdict is the same whichever is cached |
| Can the weights be guessed? | No. They come from `crypto/rand` after the batch is closed, and afresh for each part of a sum that failed |

## What was run

A forger that knows its own secrets can make signatures that are good in unusual ways, which a fuzzer of bytes never reaches.
So each package now has such a forger, in `hostile_test.go`. For ed25519 it uses secrets and nonces of 0, 1, 2 and -1, adds points of small order, and uses
every encoding that is not canonical. For wallets it makes keys and Rs that are equal or opposite to each other and to the generator, also after the split by lambda.
Batches have sizes on both sides of those at which the method changes, and three forgers share the caches.

| Code | Way of computing | Hostile batches | Wrong verdicts |
|---|---|---|---|
| ed25519 | AVX-512 IFMA | 3,000 | 0 |
| | AVX2 | 3,000 | 0 |
| | The library's sums, with AVX2 turned off | 3,000 | 0 |
| | Built with `purego`, and for 32-bit x86 | 900 and 150 | 0 |
| secp256k1 | Assembly | 1,500 | 0 |
| | Go, with ADX turned off | 600 | 0 |
| | Built with `purego`, and for 32-bit x86 | 600 and 60 | 0 |

```sh
GODEBUG=cpu.avx512ifma=off go test ./protocol/signature -run Hostile -batches 1000
GODEBUG=cpu.adx=off go test ./protocol/ecrecover -run Hostile -batches 200
```

Go's runtime warns that it does not know `avx512ifma`, but the package that we ask does.

These were run once and are not kept:

- The published ed25519 vectors that come with the curve library: 133 of Wycheproof's, the 12 of "Taming the many EdDSAs", and 768 edge cases.
  Each went alone, among honest signatures and in one batch, in all five ways. Every verdict was the library's.
  Go's own `crypto/ed25519` refuses 420 of the 561 that ZIP-215 accepts, so it can never stand in for `signature.Verify`.
- 12 million pairs of numbers with awkward limbs through each set of assembly. Every result equalled its twin's in Go, with every limb below 2^52.
- 100,000 products in each set of assembly at 500 depths of a new stack, while the collector ran without pause. The AVX2 product has a frame and is reached by a jump,
  so a stack that moved under it seemed the likeliest fault. There was none.

The five fuzz targets also ran for 50 s each, 4 million inputs in all, and found nothing.

## An empty slot could vouch for a forgery

During the review, commit 7a993b6 moved the lookup in a `Memory` from `Add` to `Verify`, and the scalars to another library. The fingerprint was still made in `Add`.
So if a caller set a batch's `Memory` after adding a signature, that signature's fingerprint was zero, matched an empty slot, and **any forgery passed**.
No caller does so, but the field is public. A zero fingerprint is now never looked up, and `TestAnEmptySlotVouchesForNothing` failed before that fix.

The figures above are from before that commit. After it and the fix, 3,000 hostile batches in each of the first three ways again gave no wrong verdict.

## Bugs that could be planted unnoticed

Twenty bugs were planted by hand, and then each of the 14 `ADCQ` instructions in the wallets' assembly was made to drop its carry.

| Planted bug | Why no test saw it | What catches it now |
|---|---|---|
| The weights are a fixed sequence, in either package | The tests cancelled errors only under equal weights. Anyone who read the code could have forged | `TestEveryBitOfAWeightIsDrawnAfresh` |
| An ed25519 weight has 8 bits | A forgery then passes about once in 128 tries | The same |
| The last carry of a secp256k1 product is dropped, in the assembly or in Go | It is taken only if both factors are just below the prime and the result is just above 2^64 | `TestProductsThatLandBesideAPowerOfTwo` |
| A number's parity is read without making it canonical | Products are nearly always below p | `TestParityIsThatOfTheValueAndNotOfItsForm` |

One more passes and is no bug: `isIdentity` need not look at y, since after three doublings only the identity has x = 0.

My first test for the last carry chose a random factor and solved for the other. It passed with the bug planted, because the carry also needs a product near 2^512.

## What this does not show

- No ARM processor was tried. There both packages run the Go that the `purego` builds run.
- On a processor with IFMA, `make test` runs the AVX2 assembly only in `edwards8`'s own tests, and not under whole signatures.
- Bad signatures still cost more than good ones, since their sums are wasted. That is a matter of time, not of verdicts.

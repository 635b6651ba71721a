# Cheaper ed25519 signatures

Status: current.

**Every validator still checks every signature.** A batch is added up eight points at a time in vector registers, which made a signature
about three times cheaper on processors with AVX-512 IFMA, and about a fifth cheaper on those with only AVX2.
Sharing the checks out among validators was built too, and removed because it was slower.

## The problem

At the peak, 47,400 envelopes a second each carry a signature. The curve library's batch cost about 12 µs for each, so twice the peak
would take 1.1 cores for that alone, and unbatched orders 1.4. [An earlier entry](../../runs/measurements/validator-cost.md#not-done) named the two ways
out: wider arithmetic, or that not every validator checks every signature.

## Sharing out the checks, or checking all

In the prototype (ec4cf19), each validator checked the traders' signatures of half of the lanes, and took the other half on its peers' word.
Two networks of 15 validators in five regions ran side by side on slow hosts at the full peak, for 75 s, and swapped machines between runs.
AVX-512 was switched off, which favours sharing. Each cell has the three runs.

| | Fill p50, ms | Fill p99, ms | Cores | Cut to certificate, ms |
|---|---|---|---|---|
| **Check all** (9beefca) | 718, 736, 730 | 1,038, 1,033, 986 | 2.02, 2.17, 2.10 | 152 to 164 |
| Share (ec4cf19) | 770, 830, 783 | 1,031, 1,135, 1,038 | 1.82, 1.87, 1.84 | 236 to 260 |

Sharing saved an eighth of the CPU and cost 50 to 90 ms, because a block then needs f+1 witnesses from each half. It would also have made
[voting on one's own match](../consensus/voting-on-ones-own-match.md) impossible, and left fewer honest checkers of each lane under f faults. So it was removed (2f465a9).

A first comparison, on two networks of 30, showed no difference at all. I had built the wrong commit, and both sides checked everything.

## Wider arithmetic

A batch is one sum of points with random weights. [Package edwards8](../../../protocol/signature/internal/edwards8) does that sum, and nothing else.
Only three functions are assembly: adding, subtracting and multiplying in the field. Each has a twin in Go that the tests hold it to.

**The vectors can only accept.** If a sum fails, it is split into groups of 64, and a group that fails goes to the curve library one signature
at a time. So a fault that makes good sums fail costs time, and cannot make validators disagree. A fault would have to make a random sum come out as zero to do harm.

| Step | Result |
|---|---|
| Straus's method, with AVX-512 IFMA only (d5b60fc) | 3.7 to 4.2 µs in batches of 512, on a busy machine that has those instructions |
| The same, timed on another machine | **No gain at all:** 14.5 to 14.8 µs. I had assumed that every host has IFMA, and that one did not |
| Pippenger's method, for AVX2 as well, with keys kept decoded and weights of 127 bits (9beefca) | With IFMA, 4.1 µs in batches of 512 and 3.5 in batches of 2,048. The next table has AVX2 |

These are µs for each signature on an idle EPYC **without** IFMA, timed alternately, with all three runs. The first new run lost 22 s of CPU to its host.

| Batch | The curve library (9546f47) | Vectors (9beefca) |
|---|---|---|
| 1 | 39.6, 33.2, 35.1 | 43.5, 37.7, 37.3 |
| 64 | 21.6, 21.4, 22.8 | 24.8, 18.5, 19.8 |
| 512 | 14.1, 12.7, 12.6 | 15.1, 10.0, 9.9 |
| 4,096 | 11.4, 9.9, 10.2 | 11.3, 7.6, 8.7 |

A lone signature became about a tenth dearer. **The threefold gain needs IFMA,** which Intel has had since Ice Lake and AMD since Zen 4.
The rented machines on which I looked for it, a set of 26, all had it.

The earlier entry said that I would not write assembly that guards money. I changed my mind because of the fallback above, and because so little of it was needed.
[A separate review](../../runs/reviews/signature-review.md) found no input that gets a wrong verdict.

## What was around the sum

In a profile at twice the peak, checking an envelope then cost 5.9 µs, of which the sum was only 1.7. Two other parts were easy to shrink (7a993b6).

- **Arithmetic on scalars** took 0.75 µs with the curve library, and takes 0.32 with `filippo.io/edwards25519`.
- **The memory of good signatures** took a lock and a cache miss for each. A whole batch is now looked up in one short loop, so the misses overlap.
  My first version let an empty slot vouch for a signature that had no fingerprint. No caller could reach that, and the review caught it (6c7bbf9).

Timed alternately on an idle EPYC without IFMA, a signature in a batch of 1,024 took 8.9, 9.0 and 8.7 µs before, and 8.8, 8.1 and 8.2 after.
That is about 7%, with one pair that shows almost nothing. A lone signature costs the same as before. On a busy machine with IFMA, three pairs showed 9 to 14%.

## Left

- Decoding R takes 250 squarings in one chain, which waits on itself. Two chains side by side should save about 0.2 µs.
- Moving points between buckets and vectors is done in Go, and costs as much as the arithmetic.

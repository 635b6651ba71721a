# Signatures: exact floats, hints, and larger pools

Status: current. It follows [a million messages a second](a-million-messages.md).

## The problem

Without IFMA, checking signatures was the largest part of a validator's work: 2.6 of 7 cores at a million messages a second, which is 6.5 µs for each.
A profile split that into the buckets' additions (37%), the square root that decodes R (29%), and the fixed cost of each pool (29%).
The last was a surprise. While a `Read` waited, or the validator was the next proposer, each batch that came was verified by itself.

## What was built

| Change | How | Measured by itself |
|---|---|---|
| Floats on AVX2 | A value is six floats of 42.5 bits. A fused multiply-add rounds off a product's high part, and a second recovers the low part exactly. Sums need no carries | Adding eight points: 374 to 271 ns. Squaring sixteen numbers: 65 to 54 ns. A signature among 1,024: 5.8 to 5.2 µs, and among 64: 13.4 to 10.5 |
| Hints | An origin sends the x of each R with its batch. A peer confirms it with a few products, and takes the root only if it is wrong | Among 1,024: 5.2 to 3.3 µs with AVX2, and 2.4 to 2.1 with IFMA |
| Pools | Only a batch that a `Read` needs starts a round at once. The next proposer gathers for 4 ms | Not timed alone |

Those are the best of several runs on a busy machine with AVX-512, which `GODEBUG=cpu.avx512f=off` switches off.

The commits before and after ran in turn on an idle machine without AVX-512. Each time two rigs played 14 s of `a-million.toml` side by side, with 8 cores for each validator, so there are six runs of each.

| | Before | After |
|---|---|---|
| Cores that verify | 2.56 to 2.68; and 2.22 and 2.31 in two runs that fell behind | 1.65 to 1.70 |
| All cores | 6.9 to 7.3 | 6.4 to 6.6 |
| ms from a batch's stamp to its verdict | 51, 54, 247, 417, 1,316, 1,542 | 30 to 36 |
| ms from cut to commit | 320, 373, 683, 712, 1,084, 1,110 | 292, 292, 303, 326, 362, 404 |

## What hints cost

- **32 bytes more for each envelope on the wire,** which is 23% of gossip at the peak and 27% in a crowd of single orders. They are not hashed, kept, logged or served.
- The busiest origin pays that 59 times, and can least afford it. So a direct push has hints only while the lane's upload has room to spare, and a batch that goes through relays always has them.
  On 60 robbed hosts, before that rule, gossip at the peak came 1.57 times over in bytes, where other hosts had had 1.15 without hints. Hints explain 1.38. I blamed the rest on batches sent twice, but those were under 1%, and the cause is not known.
- The origin takes each root once more, after its gate has. Among 60 that is a sixtieth of what is saved.
- Only lanes under protocol 4 send them, since earlier releases could not read the message. A batch that is pulled has none.
- A liar's wrong hint sends 64 signatures the old way. No hint can change a verdict: two values of x solve the curve's equation, and the signature's own bit chooses one.

## Floats in a pure package

The rule against floats is there because they round. These never do: `floats.go` has the bound, and the tests hold every operation to big integers with the largest limbs that the formulas can give.
As before, only the curve library refuses a signature. The test of purity excuses two files by name.

## What failed, or was not worth it

- **I had expected floats to be 1.7 times as fast,** from 179 operations against 242 and many fewer stores. The processor does about 2.6 of them in a cycle.
  Keeping all twelve limbs in registers and going column by column took 39 to 44 ns for a product, against 35 to 40. Loading each limb once took 33 to 38, and gained nothing in a whole addition.
- **Ten limbs of 25.5 bits,** which the last entry proposed, comes to 243 operations for a product. That is what splitting and joining cost, so it was not built.
- **[Four challenges at once](sha512-with-avx2.patch)** was tried again, now that hashing is a larger share: 350 to 390 ns against 410 to 440.
- **Weights of 80 bits** would save a quarter of the additions, and others use 64. The chance that a forgery passes stays at 2^-127 all the same.
- **A lone signature at the gate still costs 35 µs.** To join gossip's next pool would make it cost what the others do, and save 2% of a validator's processor time at the peak.
  By arithmetic it would add about 9 ms to every order, since a pool is up to 15 ms away and a stream's lots wait for each other. So it was not built. A gate that is busy fills its own pools.
- **The check of a block verifies again what has left the memory of good signatures.** All of that check is 0.17 cores of 6.4 on the rig, so the memory was left as it is.

## One round for each tick

On 60 hosts a profile still showed small pools. Rounds began 15 ms apart, but under floors a verdict is first needed for a claim, and claims are made on ticks.
So a round now ends just before each tick (`gossip/gathering.go`). A `Read`, a full pool or a turn to propose starts one sooner, as before.
With 60 simulated validators there were 80 rounds in 30 ticks, and receipts took 316 to 322 ms. Now there are 31, and they take 311 to 312. The processor time saved was not measured by itself.

## With default settings

Three runs of 14 s on the idle machine, with 8 cores and no AVX-512, on 79f76176's parent. A million messages a second were offered.

| Run | Messages a second | Fills | Cores | Verifying | Decoding | Match | ms from cut to commit | MiB |
|---|---|---|---|---|---|---|---|---|
| 1 | **834,858** | 45,016 | 6.93 | 1.65 | 0.96 | 1.92 | 969 | 7,984 |
| 2 | 1,001,865 | 63,892 | 5.88 | 1.52 | 0.34 | 2.01 | 203 | 5,663 |
| 3 | 991,766 | 63,989 | 6.07 | 1.63 | 0.36 | 2.08 | 208 | 6,002 |

So a message costs about 6 µs with its share of the fills, and the target is 4. The first run was the first on a fresh virtual machine, and the rig itself was 223 ms late.
I suspect the first touch of that machine's memory, but did not show it. Either way, a validator that falls behind at this rate spends three times as much on decoding.

The peak on 2 cores and 2,560 MiB was carried in three runs of 12 s, on 0.97 to 1.09 cores and 2,041 to 2,217 MiB. Among 60 real hosts of 2 cores only 67% of it was accepted.

## The crowd is missed

`crowd-and-whale.toml` ran once on 60 hosts of 4 cores, on bf6cd7c8. Their fixed work took 53 to 124 ms, with a median of 73.
The crowd had 99.2% accepted and a fill's p50 of 1,018 ms, but 8,560 crossing orders never filled, so its p99 is never. With spam 74% was accepted, and the p50 was 4,434 ms; the lab was up to 4.3 s late then.
An earlier release had a p99 of 1.8 s on other hosts. No run compares the two on the same hosts, so a regression is not ruled out. Hints add 27% to this workload's gossip, and are the first thing to try without.

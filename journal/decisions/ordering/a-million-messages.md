# From the socket to the matcher, at a million messages a second

Status: current. It follows [the cost of a message](cheaper-messages.md).

## The problem

A whole validator should spend 4 µs on a message. At a55afadd the way to the matcher alone took about 3: 1.1 to verify, 1.2 to decode, and 0.6 for admission's summary of open orders.
Nothing could show a million a second, since the rig needed five cores to sign half of that.

## The rig

Most of a signature's cost is the base point times a secret nonce. The rig's nonces now go in steps, so each point takes one addition, and 256 are encoded with one inversion (`rig/signer.go`).
That gives the keys away, and changes nothing for whoever checks. With requests in flat arrays, a million a second takes under two cores.

To reuse a table of nonces would be cheaper still, but the start of a signature serves as an envelope's tag.

## Each change by itself

These are from a busy machine with AVX-512, old and new side by side or in turn, one run each. The floors are those calculated for the plan.

| Change | Benchmark | Before | After | Floor |
|---|---|---|---|---|
| Sixteen hashes at once | `BenchmarkSum`, ns for 20, 65 and 140 bytes | 103, 132, 175 | 23, 36, 52 | |
| The same in a batch's decoding | `BenchmarkIntake`, ns a message | 474 | 282 | 300 |
| Two at once, where there is no AVX-512 | `BenchmarkSum`, in a slower moment | 139, 139, 235 | 41, 72, 101 | |
| The summary: one lookup for each statement, the signer in its order's slot, a bit for buckets that have spilled, huge pages | `BenchmarkSummary`, ns a message, by own keys and by trading keys | 615, 934 | 318, 301 | 200 |
| The gate hashes once, and its lots side by side | `BenchmarkAdmit`, µs of processor for an order; for spam | 12.7; 2.1 | 11.9; 1.4 | |
| The gate knows the signatures that gossip has checked | The same, for a copy against a new order | | 7.3 against 11.9 | |

These were not timed alone:

- A parked batch is decoded once, where a trailing validator had spent 0.34 cores on doing it twice. So is a batch with a cancel under protocol 3.
- Batches stay decoded up to two full blocks, since a million a second had more than the old bound uncommitted.
- A deposit's attestations join their batch's pool. They were 3% of a core in a crash.
- Under protocol 4 a cut may fill the whole block, if the book matches that within 0.7 s. Half a block is a million a second only while blocks come under 370 ms apart.

Merging the lanes takes 30 ns a message, and was left alone. Decoding already made four allocations for a batch and none for a message.

## The whole, against a55afadd

a55afadd, with only the new rig added, and 94e0049b ran in turn, three times each, on a fresh machine of 32 cores **without AVX-512**. The validator had 8 cores, and a second rig ran beside it at 600,000 a second.
Each run measured 12 s of `a-million.toml`, after 3 s. 94e0049b also has the flat ledger and book. About 970,000 outcomes a second would be all of the load.

| | a55afadd | 94e0049b |
|---|---|---|
| Outcomes a second | 474,000; 672,000; 704,000 | 830,000; 912,000; 917,000 |
| Fills a second | 31,600; 45,200; 47,300 | 57,700; 62,600; 65,000 |
| ms from cut to commit | 834; 550; 523 | 732; 318; 365 |
| At 600,000: cores | 7.2, and not carried; 6.3; 6.3 | 5.5; 5.1; 5.1 |
| At 600,000: ms from cut to commit | 762; 205; 202 | 179; 167; 167 |

| Cores in the last run of each | a55afadd | 94e0049b |
|---|---|---|
| Verify | 2.22, and falling behind | 2.66 |
| Match | 2.18 | 2.20 |
| Decode | 1.09 | 0.37 |
| Summary of open orders | 0.45 | 0.26 |
| Gossip and the log of cuts | 0.30 | 0.31 |
| All | 7.38 | 7.16 |

**A million is missed by about 6%, and 4 µs a message by nearly twice:** it is 7.6, with its fills. The cores are the limit. Signatures are the largest part, at 6.7 µs each on AVX2, and the match is next.
With IFMA verifying took 0.6 cores for 750,000 outcomes a second, which would free about 1.9 cores here. No idle machine with it was to be had, so that is not shown.

The default capacity stays at 200,000 a core, which admits about 790,000 messages a second on 8. The rig has no clients or votes, so it is no ground for more. A network that wants a million must state 2.4 million.

**That has changed:** with [cheaper signatures](floats-and-hints.md) a million messages take 6.5 of 8 cores, so each core from the fifth to the eighth now adds 350,000, and 8 state 2.2 million.
At that rate a lane has more uncommitted than its quota, so many cancels' receipts would wait for their block.

## What is next

1. Keep points in ten limbs throughout on AVX2, whose multiplication splits and joins them every time.
2. The match's serial part.
3. A smaller decoded action. It has 96 bytes, and decoding was twice as dear on a busy rig as in its benchmark, most likely for the first touch of that memory.

## What was not worth it, or failed

- **Searching a bucket without branches.** I had taken the summary's remaining cost for wrong guesses of the branch predictor. It was 316 and 277 ns, against 316 and 263. What is left is misses.
- **[Four challenges at once with AVX2](sha512-with-avx2.patch),** which has no rotation. With AVX-512 switched off one took 374, 350 and 351 ns, against 475, 515 and 360 alone. I had expected half. It is at most 2% of a signature there.
- **Pools of one lane's batches,** whose keys repeat more. By arithmetic that saves 0.1 µs, but only in rounds of over 150 ms, and lanes would be verified out of level.
- **Reusing the memory of decoded batches.** It is 330 bytes a message, and the largest source of garbage. But a reference that outlived its block would give a wrong match in silence.
- **A lone signature at the gate** still costs about 37 µs, where one of a thousand costs 2.5. A pool waits 2 ms, so a gate pays that at most 500 times a second, which was 3.6% of a core on a typical validator among 60.
  Only a longer wait would make it cheaper. At every other validator it is one of a large pool.

## The crowd

`crowd-and-whale`'s mix ran once with each build: four validators of one core, scale 0.33, phases of 10 and 20 s, each with its own lab on two cores.

| | Accepted | Fill p99, ms | Stale fills | The lab's lateness, p99 |
|---|---|---|---|---|
| a55afadd: the crowd; with spam | 97%; 88% | never; never | none; 0.15% | 83; 2,887 |
| e3dafbf3 | all; all | 1,257; 1,789 | none; none | 122; 387 |

On a55afadd the largest makers' cancels waited for seconds, as on 60 machines. Its cores were full, a stream was admitted and answered in the order sent, and each refusal beyond 64 paused it for 5 ms.
[Bug 1940](../../bugs/fixed/api/bug-1940-cancels-behind-their-senders-orders.md) had mended those. This run does not say how much each mattered, and the old lab was late itself. The target of 1.2 s is missed at this load, with 0.93 of each core in use.
Admitting is then the largest stage at the busiest validator, with 0.29 cores. Under a third of that is signatures.

# Recording and checking long runs

Status: current.

**Problem.** Thirty minutes at the peak filled a 32 GB disk with the clients' log, and so had no check. The checker also kept every order of
a run in memory, on one goroutine, and took minutes for a run of five.

## Measured

One record of `peak.toml`'s load at scale 1.0: the preload and 120 s, one validator, 17 million messages. It was converted from the old form to
the new, so both judged the same history. `GOMAXPROCS=8` on a shared machine, whose load average was 20 to 80 for "before" and 10 to 25 for
"after", so the times compare only roughly.

| | Before | After |
|---|---|---|
| The clients' log | 1,169 MB | 335 MB |
| What was served | 384 MB | 235 MB |
| `halyard-lab check` | 162 s | 48 s |
| Of that, the promises alone | not timed apart | 18 s |
| Its most memory | 3.1 GiB | 4.3 GiB, as the figures and the check now run together |
| The checker's live heap | not measured | 1.0 GB, rising by about 2 MB for each second of the run |

Every figure and every count of checks came out the same, but one: 0.2% fewer under `cancels_first`. Those are cancels of orders that had
ended long before, for which that check cannot fail. Across machines the figures are worked out during the run, so only the promises are waited for.
For 30 minutes that makes about 4 minutes and under 10 GB, **by extrapolation**.

## Choices

- **Signatures are left out of the log.** With the key they were 96 bytes of a request, and do not compress. Nothing read them: the checker
  verifies the signatures in blocks, and compares actions. Leaving them out also spared two hashings of each envelope's Merkle tree.
- **IDs are stored relative to their entry's time**, and zstd does the rest. A table of addresses would make entries depend on each other.
- **The replay keeps 5 s behind the log**, and forgets an order some blocks after it ends. A later fill or outcome of it is still a violation,
  under another name. Only 8 bytes for each cancel stay, since a copy of one may be answered at any time, and a fingerprint of each fill and
  statement, since a client may learn of it at any time. So memory is not constant, only slow to grow.
- **A pipeline alone was not enough.** With lists and signatures checked ahead on other cores, a similar record took 42 s (load average 80),
  nearly all of it cache misses in the traders' orders and the book. Sharing each block's outcomes out by trader, and then by side of a market,
  made that 15 s (load average 24). Fills, and so the money, are still replayed in order on one goroutine.
- **Latencies are counted by tenths of a millisecond**, the precision of the report, in place of being listed.

# One machine, at release 0.3.0

**`BenchmarkBigCrash` takes 158 ms for its mean block and 467 for its longest, against targets of 60 and 250. That is a third less than a55afadd, and no less than 16bb9f75.**
The rig took a million messages a second in all three runs, at 6.4 µs each against a target of 4. It carried the crash's jumps within 5 GiB. It writes 24 MB/s at the peak, against 7.

Each part ran on an idle AMD EPYC VM of 32 cores, with its jobs side by side on cores of their own. They shared the caches, the memory and the disk. Every run is shown.

## The big crash

The release is 8e852490. Its matcher and ledger give protocol 4 the same code as the final commit's. Four benchmarks ran at a time, on 8 cores each, and the builds changed places.

| ms | The mean block | Its CPU | The longest |
|---|---|---|---|
| a55afadd, which has no backstop | 253, 223, 229 | 918, 797, 801 | 777, 744, 723 |
| 16bb9f75 | 176, 153, 147 | 579, 484, 466 | 597, 413, 422 |
| **The release** | 172, 154, 158 | 564, 489, 502 | 467, 446, 511 |
| With a backstop of 2%: 16bb9f75 | 166, 164, 165 | 507, 500, 499 | 495, 488, 425 |
| **The release** | 185, 163, 160 | 589, 507, 488 | 637, 438, 509 |

The first round was slower for all that ran in it, and 16bb9f75 with a backstop was not among those. With a backstop the target for the longest block is 150.

| The backstop's capital | Winners deleveraged | Haircuts | Takeovers | Its return |
|---|---|---|---|---|
| None | 138,451 | $29,001,573 | | |
| 0.5% of the open interest | 106,586 | $28,632,015 | 31,192 | +16.2% |
| 2% | **63,293** | $28,255,062 | 75,431 | −19.5% |
| 10% | 63,293 | $28,255,062 | 75,431 | −3.9% |

So at 2% haircuts do not rise, and 46% as many winners are deleveraged. These counts do not vary. The last row was run on ca158046, which has the same core.

## The rig

The commit is b792e7bc. Four rigs ran at a time.

| Workload | Messages a second | Cores | Most memory, MiB | Written, MB/s | A match: half; longest, ms |
|---|---|---|---|---|---|
| `a-million.toml`, 8 cores, 20 s | 1,029,606; 991,113; 996,940 | 7.1, 5.9, 6.4 | 10,104; 6,069; 7,213 | 138, 189, 180 | 416, 143, 162; 807, 176, 240 |
| The peak, 8 cores, 94 s | 120,099; **81,791**; 120,038 | 1.3, 1.0, 1.2 | 2,715; 2,421; 2,689 | 23.8, 16.0, 24.1 | 36, 25, 32; 145, 48, 47 |
| The peak, 2 cores and `memory_mib = 2560`, 94 s | **113,703; 79,292;** 120,017 | 1.15, 0.88, 1.09 | 2,399; 2,373; 2,376 | 21.5, 19.4, 23.7 | 58, 40, 53; 264, 91, 163 |
| The three jumps of `big-crash.toml` within 22 s, 8 cores and `memory_mib = 5120`, 29 s | 299,219; 298,046; 297,830 | 3.3, 3.6, 2.9 | 4,650; 4,708; 4,705 | 70, 81, 74 | 92, 83, 84; 494, 390, 359 |

- **A million.** The fills were 56,462, 62,983 and 63,359 a second, against 65,000. A message took 6.9, 5.9 and 6.4 µs, its share of the fills included. The first run was at its limit: it made 1.3 blocks a second, and its rate includes a backlog.
- **Three of the six runs of the peak were not carried, and the cause was not found.** The validators had idle cores and made four blocks a second, so a part of the load seems not to have reached them.
  Those two rigs had the same keys and started together, and the rig sends no batch twice. That is a guess, since the logs were not kept. The peak of `unit-costs.toml`, which started by itself, was carried in all three runs.
  **Alone, the peak was carried in all three runs** on 2 cores with `memory_mib = 2560`, for 70 s each: on 1.06, 1.06 and 0.95 cores and at most 2,379 MiB, with 26.6 to 26.8 MB/s written. 16bb9f75 ran in turn, and took 1.13, 0.95 and 1.00 cores. That fits the guess, and does not prove it.
- **Unit costs at the peak,** by `unit-costs.toml` on 8 cores: a message 10.6, 9.0 and 9.8 µs, and a fill 14.5, 17.4 and 14.1, against 4 and 10. Its phases last 15 s, so they count the first checkpoints unevenly.
- **The crash** has no transfers or faults here, and its jumps are closer than in the file. No run said that it was short of memory.

```sh
go test ./internal/core/match -run '^$' -bench 'BigCrash$|Backstop' -cpu 8 -benchtime 1x
bin/halyard-lab rig workloads/a-million.toml --cores 8 --lead 15s --out /tmp/rig
bin/halyard-lab rig workloads/unit-costs.toml --cores 8 --out /tmp/rig
```

The peak's file had only two phases, of 6 s unmeasured and 95 s. The crash's had the accounts, book and falling flow of `big-crash.toml` for 3 s unmeasured and 30 s, with its three falls at 4, 15 and 26 s.

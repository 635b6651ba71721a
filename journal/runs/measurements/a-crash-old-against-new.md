# A crash, old against new, on one machine

This times 76b2f28f (old) against e10a50b2 (new) in a crash beside liars. **It shows no gain in latency. The new build's fill p99 was higher in the falls and the lies in all three pairs, and it held over twice the memory.**

They ran in turn, each with its own lab, on one virtual machine of 32 cores (AMD EPYC): 7 validators of 3 cores, and 65 s of `crash-with-liars.toml` at a scale of 0.2.
Times are in ms. Each cell has runs 1, 2 and 3. No run had a violation.

| Phase | Build | Accepted, % | Fill p50 | Fill p99 | Longest without a fill | Memory, MiB | Lab late, p99 |
|---|---|---|---|---|---|---|---|
| Calm, 40,000 a second | Old | 99.99; 99.99; 99.99 | 484; 487; 577 | 697; 657; 858 | 302; 265; 305 | 1,074; 1,074; 1,051 | 12; 12; 187 |
| | New | 99.99; 99.99; 99.99 | 479; 1,422; 499 | 660; 3,344; 692 | 266; 520; 289 | 1,061; 1,105; 1,057 | 11; 1,126; 23 |
| The falls, 60,000 | Old | 99.96; 99.96; 99.96 | 549; 525; 691 | 871; 762; 1,083 | 397; 396; 504 | 1,673; 1,578; 1,596 | 59; 33; 117 |
| | New | 99.96; **90.09**; 99.96 | 530; 3,133; 546 | 1,173; **infinite**; 1,198 | 381; 2,221; 944 | 3,678; 4,266; 3,886 | 45; 2,518; 60 |
| Two liars, 60,000 | Old | 99.88; 99.88; 99.88 | 544; 539; 694 | 1,026; 795; 1,117 | 630; 511; 616 | 1,687; 1,805; 1,770 | 45; 34; 191 |
| | New | 99.87; 99.56; 99.88 | 560; 2,088; 559 | 1,322; 6,131; 1,295 | 941; 1,223; 944 | 4,149; 4,415; 4,778 | 42; 3,277; 52 |
| The rebound, 49,000 | Old | 99.83; 99.83; 99.84 | 514; 519; 604 | 714; 697; 850 | 312; 312; 359 | 1,784; 2,058; 1,931 | 18; 27; 56 |
| | New | 99.83; 99.84; 99.83 | 490; 923; 520 | 677; 1,615; 681 | 278; 668; 282 | 4,158; 4,426; 4,789 | 24; 530; 29 |

- **Only the first pair had a quiet host.** The machine's cores waited for the host's for 1, 495 and 987 s in the old runs, and for 1, 1,585 and 227 s in the new.
- New run 2 waited most, which probably explains it. It did not sustain the falls, and had 22 stale fills there and 75 in the lies, which missed the target of 0.1%. No other run had one.
- Every new run missed the target of 4 GiB, and every old run met it. See [warm memory](../../decisions/matching/warm-before-a-crash.md).
- **The lies were not the same.** Every old run exited 1 with `lie_never_told`, since its liars found no chance for `slow`. The new runs told it once each, and exited 0.
- The old lab's liars run without the node's tuning of memory ([bug 4361](../../bugs/fixed/testing/bug-4361-liars-ran-untuned.md)). That should flatter the new build, in every phase. Each lab also has its own clients.
- Whole runs, with the lab's set-up and check, took 243, 286 and 261 s (old), and 158, 184 and 168 s (new).

## The command

Make `short.toml` in a checkout of e10a50b2, since the old commit lacks the file, and build each commit. Then run the last two lines in each checkout, in turn, three times. The figures are from `report.json`.

```sh
sed -E '/^# 140-180/,+2d; /^# 0-20/,+2s/= 20$/= 5/
s/^duration_s = (20|40)$/duration_s = 10/; s/^duration_s = 30$/duration_s = 20/; s/^duration_s = (55|60)$/duration_s = 35/
s/^at_s = 40/at_s = 15/; s/^at_s = 42/at_s = 17/; s/^at_s = 58/at_s = 25/; s/^at_s = 60/at_s = 27/
s/^at_s = 70/at_s = 35/; s/^at_s = 80/at_s = 42/; s/^at_s = 104/at_s = 59/' workloads/crash-with-liars.toml > /tmp/short.toml
go build -o bin/ ./cmd/...

rm -rf /dev/shm/crash
bin/halyard-lab run /tmp/short.toml --out /dev/shm/crash --validators 7 --cores-each 3 --scale 0.2 --rest-liars
```

## An earlier attempt that failed

It timed 5b20359d against d87918b4, with 100 s of load at a scale of 0.3. A limit of 215 s ended five runs of six, and the old build left no report.
The two reports of d87918b4 had no violations, a fill p99 of 820 and 1,449 in the falls and of 1,135 and 1,455 in the lies, and up to 5,479 MiB.

# A crash, old against new: a comparison that failed

The aim was to time 5b20359d, from before the work on speed, against d87918b4 in a crash beside liars. **It shows neither a gain nor a loss, because the old build left no figures.**
I gave each run 215 s, which was too little. That limit ended five runs of six, four of them before their report. There was no time to run them again.

They ran in turn, each with its own lab, on one idle machine of 32 cores (AMD EPYC): 7 validators of 3 cores, and 100 s of `crash-with-liars.toml` at a scale of 0.3.

| Run | 5b20359d | d87918b4 |
|---|---|---|
| 1 | No report: still saving what validators serve, 83 s after the load | A report, 0 violations. The limit came as it ended |
| 2 | The same | A report, 0 violations, exit 0 |
| 3 | The same | No report: ended after the restart, before the check was done |

The two reports of d87918b4 follow, run 1 and then run 2. Times are in ms. Neither had a stale fill, and both missed the target of 4 GiB.

| Phase | Accepted, % | Fill p50 | Fill p99 | Longest without a fill | Memory, MiB | Lab late, p99 |
|---|---|---|---|---|---|---|
| Calm, 60,000 a second | 99.99; 99.99 | 487; 499 | 680; 681 | 280; 272 | 3,249; 3,396 | 18; 23 |
| The falls, 90,000 | 99.97; 99.97 | 579; 584 | **820; 1,449** | 409; 397 | 4,910; 4,867 | 83; 58 |
| Two liars, 90,000 | 99.86; 99.86 | 587; 591 | 1,135; 1,455 | 894; 1,295 | 5,252; 5,455 | 65; 65 |
| The rebound, 73,000 | 99.80; 99.80 | 522; 533 | 785; 751 | 529; 402 | 5,265; 5,467 | 25; 29 |
| Calm again, 60,000 | 99.78; 99.78 | 506; 496 | 668; 674 | 275; 294 | 5,276; 5,479 | 21; 21 |

- The falls' p99 differs by 629 ms between two runs of one build, and the cause is not known. The lab's clients were somewhat late in the falls and the lies.
- After the load, the seven old validators together held 12.8 to 14.2 GiB (at 163 to 183 s). The new ones held 30 to 34 (run 3, at 118 to 138 s).
  The times differ, but that is the way that [warm memory](../../decisions/matching/warm-before-a-crash.md) should move it.
- The old lab's liars run without the node's tuning of memory ([bug 4361](../../bugs/fixed/testing/bug-4361-liars-ran-untuned.md)). So a repeat would flatter the new build, in every phase. Each lab also has its own clients.

## The command

Make `short.toml` in a checkout of d87918b4, since the old commit lacks the file. Then run the rest in a checkout of each commit, in turn, three times. **To repeat it, leave out `timeout`.**

```sh
sed -E 's/^duration_s = 20$/duration_s = 10/; s/^duration_s = (30|40)$/duration_s = 20/; s/^duration_s = (55|60)$/duration_s = 35/
s/^at_s = 40/at_s = 20/; s/^at_s = 42/at_s = 22/; s/^at_s = 58/at_s = 30/; s/^at_s = 60/at_s = 32/
s/^at_s = 70/at_s = 40/; s/^at_s = 80/at_s = 47/; s/^at_s = 104/at_s = 64/' workloads/crash-with-liars.toml > /tmp/short.toml

go build -o bin/ ./cmd/...
timeout -k 5 215 bin/halyard-lab run /tmp/short.toml --out /dev/shm/crash --validators 7 --cores-each 3 --scale 0.3 --rest-liars
```

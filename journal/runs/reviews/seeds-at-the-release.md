# New seeds of the adversary, at release 0.3.0

**Of 2,000 new seeds on c5bf699a, 1,999 passed.** Each row is `make adversary` with those arguments. No seed was run again to make it pass. The only later change to the product is bug 2640's fix, which leaves protocol 4 alone.

| Commit | Arguments | Seeds | Failed |
|---|---|---|---|
| c5bf699a | None, so 4 to 13 validators | 630001 to 631000 | None |
| | `-validators=4` | 631001 to 631400 | **631037** |
| | `-validators=7` | 632001 to 632400 | None |
| | `-validators=10` | 633001 to 633200 | None |
| 5a90316d, before the changes to retries, the window and declined turns | `-row=60 -spoil` | 1 to 6 | None. The longest stall was 13.2 s, as on a55afadd |
| | `-validators=60` | 621002 to 621007 | **621004 has no verdict.** It was killed after 30 minutes, at idle priority on a busy machine. The other five passed |
| 16bb9f75 | None | 620001 to 620300 | None |
| | `deserted` on 10, and `starved` on 12 | 1 to 20 of each | None |
| | `siege`, `stores`, `rollback` and `seats` | 30 of each, from 620001 | None |
| | `refusers`, `forgotten`, `decrees` and `halts` | 20 of each, from 620001 | None |

A usual seed on 60 validators takes 10 to 20 minutes of a core and 6 GB, so few were run, and none on the final code.

## Seed 631037

All four crash. One comes back at once with an empty disk, and takes a cancel while the others are away for 13 s. They return, and blocks are cancel-only for a quarter of the halt.
It is still at block 0 when that ends, 5 s later, and the quote fills. Why it had fetched nothing by then was not traced. The seed fails on 16bb9f75 too.

A lone validator with no block can give no receipt, so P51 and P52 hold. The judge is stricter: it protects any cancel that a connected validator has taken in a halt.
To wait for that validator would be to wait for one that is down, as [bug 134](../../bugs/fixed/ordering/bug-134-one-lanes-backlog.md) shows. The guarantees' bound for a cancel in doubt now names this case. The judge is unchanged, and the seed counts as failed.

# The storm's excuses

Status: current.

Failing runs had been closed by excusing their cases. This is the project's own review of those excuses, by one who wrote none of them. [The verdicts](../../tests/changed-tests-since-4c3007b0.md#earlier-weakenings) are with the other changed tests.
These changes have had [a second reading](../../tests/changed-tests-since-4c3007b0.md#the-review-since-d50411d3).

## A node's own word

| It excused | Now |
|---|---|
| Any slowness, until it said that it voted | Its doubt ends once no validator has been faulty for 10 s |
| A refused withdrawal, if it reported a pause | The storm has no bankruptcy, so any pause fails |
| Nothing transferable, if it said that withdrawals were suspended | The committed reports must leave a market stale |
| Partial funding, if it said that it was behind or had jumped | The storm must also have caused a fault shortly before |

One rule [was never run](../../bugs/fixed/testing/bug-1410-a-rule-that-never-ran.md). The schedule `races` had its three faults, but no racer used an observer, and a cancel could fail only if a taker met that very quote, or after 12 blocks.

**A wrong guess.** We first gave a newcomer its true record by moving the record's mark with it. The validator still called it a copy, since a record also names its folder. The heir's whole folder or volume now takes the home's place.

## What cannot be given back

- **P53's first wording.** Let a halt of 30 s follow a cancel-only block. P52 requires that the next block be cancel-only too, so that stretch lasts 30 s in any system. The storm leaves out only the halt. The longest stretch was then 3.7 s.
  The promise keeps its bound, since the ledger allows each halt 20 s, and enough halts in a row would pass any limit.
- **A lost record beside f faulty** still halts the chain. To vote sooner [could fork it](../../bugs/fixed/recovery/bug-270-rolled-back-volumes.md).
- **The operators' time.** [Go-aheads are needed](../../bugs/fixed/consensus/bug-1205-liars-pass-for-witnesses.md), and no system bounds how long a person takes. The storm again times P39 and P40 from the validators' start. It leaves out only its own command for each go-ahead, and the pause of 250 ms after it.

## The runs

They had three cores. Every run is listed, in order. "CI's" is `within --seed 1 --observers 1 --seconds 60`. 718544 is `boundaries,survivor,damage,store --local-blocks 64 --round-trip 2ms --seconds 130 --sync-after 32`.

| Run | Seed | Result |
|---|---|---|
| CI's, before these changes | 1 | Passed |
| `decrees,power,flicker --observers 1 --seconds 130 --delay 10 --sync-after 32`, before them | 538980 | Passed. Timed from the start, its longest waits were 6.0 s for a block and 8.3 s for a fill. It keeps P53's first rule |
| `boundaries --observers 1 --keep-blocks 64 --seconds 60` | 1 | **P39,** with 11.5 s, by the wrong guess above. **P87 and P89:** [bug 1452](../../bugs/fixed/api/bug-1452-lists-cut-at-a-gap.md). Not run again with pruning |
| `races --observers 2 --seconds 1` | 417203 | Passed. The latest taker that traded ahead of a received cancel came 0.48 s after it |
| CI's, stopped for a third of the time | 1 | Passed |
| `boundaries --observers 1 --seconds 60` | 1 | Passed, with 6.9 s and no excuse |
| `founders --seconds 1` | 264810 | Passed |
| | 718544 | Passed. Its two newcomers now have true records. After three disks were lost a block took 9.1 s, which is close |
| `flicker,power,boundaries --round-trip 2ms --seconds 120` | 621386 | Passed. No cancel took over 12 blocks, here or in the run before, so that excuse was then removed |
| `calm --observers 1 --seconds 30` | 1 | Passed, and 108 of 108 controls were caught |
| CI's, twice, and once stopped for half of the time | 1 | Passed. The last excused one doubted cancel by a stall |
| `forgery --seconds 1` | 0 to 7 | Five passed. **Seeds 3, 5 and 6 had no case:** the liar proposed once, and the honest validators gave up on it as mute without reading the block. So that case still goes by luck. Seeds 8 to 14 were not run |
| | 718544 | Passed with the final rules, and 8.8 s |
| `races --observers 1 --seconds 1`, and CI's beside it | 880417; 1 | Both passed |
| The same two | 153962; 1 | Passed. Passed |

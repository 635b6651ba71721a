# The old protocols, and the match's speed, after the first fixes since 0.3.0

**Protocol 3.** After bug 2640's fix, only 435,780 blocks had been compared with a55afadd. `make differ` has now played seeds 200000 to 201343 on cc114a13. All 1,016,820 blocks agree. The core has not changed between that commit and 7dedd714.

**Protocol 4.** Seeds 300000 to 300029, which include vaults, give the 24,180 blocks of 76b2f28f on 7dedd714. A vault's `withdrawable` is left out of the comparison, since bug 3064 corrects that answer.
A first run had three seeds differ. Its build of the release was from before that field was left out, and a fresh build agreed.

**An upgrade.** The trial `rolling-fourth` passed on 7dedd714: five validators and an observer of 76b2f28f took this code under load, and then protocol 5, with a vault's requests waiting.

**Speed.** `BenchmarkInTheCache` ran five times for 10 s on each commit in turn, on an idle AMD EPYC of 32 cores. It has one worker and 5,000 resting orders, so it says nothing of admission, the API or a large book.

| ns a message | Median | Range |
|---|---|---|
| 76b2f28f | 1,000 | 993 to 1,034 |
| 7dedd714 | 1,012 | 958 to 1,026 |

An earlier figure of 6 to 8% slower came from a busy machine.

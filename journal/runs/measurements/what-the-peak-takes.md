# What the peak takes: upload, memory and cores

The worst validator of `peak.toml` sent 43 MB/s where db3998e8's sent 16, and held 8,371 MiB against 4,024. In one city it took 2.4 cores against 1.7, and validators of 2 cores shed 18% of the peak.
Each looked like waste. **None was, so no code changed.** The first mistake was to compare only the worst validators.

| Median / worst validator | db3998e8 | Now | Now, in one city |
|---|---|---|---|
| Sent, MB/s | 7.7 / 15.6 | 5.4 / 42.9 | 6.0 / 30.5 |
| MiB | 3,668 / 4,024 | 6,931 / 8,371 | 7,190 / 7,660 |
| Cores | 1.79 / 2.12 | 1.39 / 1.67 | 1.81 / 2.36 |

## Upload

The mean fell, from 7.9 MB/s to 7.2. The 43 is the validator to which the workload gives a tenth of the orders, and which sends each once to 59 peers.
Under db3998e8 the accounts failed over 20,814 times, against 233, and that spread them evenly.

[Relays](../../decisions/ordering/spreading-batches.md) would move that upload to others and not reduce it. Most of it may not go through them anyway, since [no relay is trusted with a cancel](../../bugs/fixed/ordering/bug-114-relay-hides-a-cancel.md).

## Memory

The median grew by [the warm memory](../../decisions/consensus/the-calm-tail.md#the-changes). The worst was a starved host that fetched a peer's book three times.

To see what warming buys, four validators of 3 cores ran `one-city.toml` together on one machine, two of them with it off. So all matched the same blocks. This is one run, of 50 measured seconds.

| | Warm | Not |
|---|---|---|
| Most resident, MiB | 6,285 and 6,305 | 3,549 and 3,567 |
| Collections | 4 and 4 | 10 and 10 |
| A match's p99, ms | 30 and 35 | 47 and 38 |
| From a cut to its commit, p99 | 82 and 81 | 90 and 117 |
| Cores | 1.54 and 1.58 | 1.59 and 1.57 |

It takes 10 to 35 ms off a host's slowest commits, and nothing off the median. That matters in one city and hardly over five regions. It stays, since it uses only memory that is idle.

Warming itself took 0.2 to 0.3 cores while it lasted, and it lasts through the short runs that measure a message's cost. Those now set `memory_mib`, which turns it off.

## One city

The median validator takes 0.42 cores more for 12.7 more blocks a second, which is 33 ms a block. The worst, at 2.36, was among the slower hosts.
Profiles at that pace show no large fixed cost in the replica or the matcher. Consensus takes 5% of the time, system calls 8%, and measuring impact prices 3 to 4%. The search for due accounts took 5% in an older profile, and is now under 2%.
We guess that the rest is cache misses, since a smaller block shares fewer of its accounts and price levels.

## Two cores

The stated capacity is not the limit: two cores give a budget of 280,000, of which the peak needs 170,000.
Six validators, each with two cores of one machine with AVX-512 IFMA, carried `peak.toml` and served its clients too. In one run of 30 measured seconds they accepted everything, fills took 621 / 871 ms, and each used 1.03 to 1.18 cores.

Among 60 a validator takes about 1.4 cores. [The machines of 2 cores](../../decisions/consensus/the-calm-tail.md#validators-of-2-cores) left it under 1.3, after their tunnels and other guests. So that miss was real processor time, and 60 validators with two whole cores each have not been tried.

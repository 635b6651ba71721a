# A large venue and a large network, on separate machines

## The questions

One machine of 32 cores could play only a quarter of `big-crash.toml`'s flow on four validators, or all of it on one, whose single stream then fell behind ([a million accounts](../../decisions/ledger/million-accounts.md)).
It held 228 nodes of [the observers' tree](../../decisions/api/observer-tree.md), and cannot hold 1,000. That left these questions, which were written down before any machine was borrowed.

1. Can the lab play and judge a million accounts at 300,000 messages a second across machines? Ten validators answer that, and their profiles show where a crash's time goes.
2. Do 60 validators of 8 cores and 16 GiB sustain `big-venue.toml` and `big-crash.toml`?
3. Do 150 validators of 4 cores carry the peak, also with 49 down?
4. How late is the farthest of 850 observers behind 150 validators?

## What a validator sends

Each kind of message was read for how it grows with the number of validators, n.

| Message | Bytes a second from one validator |
|---|---|
| Its lane's batches | Its share of the flow, to n peers. The seal interval grows with n, so their number is capped |
| Adverts | At most 200 a second, of n entries each, up to 201 validators. Beyond that each peer gets one a second, which is square |
| Votes, bulletins, anchors' signatures and questions about the height | A fixed size, to n peers |
| A cut's request, and a block's sketch with its commit | n entries to n peers, but in one turn of n. The mean is linear. The burst is square: by arithmetic 3 MB at 150 |

Under a light load, the busiest of 150 sent 2.7 MB/s in all. Sending a cut as numbers, with its hashes only on request, would save a quarter of that burst, and was not built.

## Ten validators

`big-crash.toml` ran whole on ten validators of 8 cores, with [bug 445](../../bugs/fixed/ledger/bug-445-mass-bankruptcy-stops-trading.md) fixed and before [the match was made faster](../../decisions/ledger/million-accounts.md#what-a-mass-liquidation-adds-to-a-match).
The lab played it, and judged 1.5 million fills. No promise was broken, and the longest wait for a fill was 5.1 s.
But the falls were not sustained: 65% of the messages were accepted, and 40% with faults. A match took 0.9 s, and a pool was due for up to 42.5 s.

## A thousand nodes

25 machines of 8 cores, five in each region, each ran 6 validators and 34 observers of the crowd. With ten hubs that is 1,010 nodes.

**The first run got no further than its preload.** The Go client refused every header after the first as too large. A header carries the rota, and a limit that had been tightened that same hour left no room for that of 150.
The test of sizes compared two constants, and now calls the client's own code.

In the second, all 850 served within 19 s of the last one's start, in up to nine tiers. The latest block reached the farthest in 547 ms, and in 567 ms after 100 were killed. None ceased to serve, and no promise was broken.
Starting 850 processes within two seconds took all the cores of the validators' machines, and no client got a fill for 8.8 s. That was before the measured time.
Some observers had no parent in their last sample. All were on machines that finished a second or two after others, which had by then killed or stopped their own.

## Twenty validators

When the turn of the second and third questions came, only 25 more machines could be had. **So neither was answered.** The two large workloads ran on 20 validators, of which six may fail.
Each of those has more clients than one of 60 would, and fewer peers. One client machine was also the collector, and the validators logged every milestone.

| Run | Calm p99, ms | Accepted in the falls, and with faults | Longest without a fill | Longest due |
|---|---|---|---|---|
| `big-crash.toml` | 1,438 and 1,149 | 88% and 85% | 4.1 s | 17.8 s |
| `big-venue.toml` | 815, 833 and 864 | | 0.4 s | |
| `big-crash.toml` again | 832 and 1,025 | 90% and 84% | 4.4 s | 17.5 s |

No run broke a promise. In the first, three cuts left out a busy lane for over a second, and the shedding began with one of them. The later runs had, among other changes, a shorter distrust of a lane that was slow once.
In the falls no cut was then refused, and the calm tail was shorter. The falls gained little, so that had only set the shedding off.

**The bottleneck is the match.** With no pool due, the fall's 300,000 messages a second go in blocks of 0.3 s. Forced fills add 0.2 to 0.6 s to a match, the next block then has more trading, and blocks settle at about 1.1 s.
The window is full within three of those. The second fall takes about 14 such blocks: two to settle, then the grace, and then 12,288 fills of deleveraging in each.

In the last run's worst phase 73,395 crossing orders had no fill. Admission had refused 49,285, and 12,015 got `block_full`, as all do in a block that only plans. Another 10,443 were those of the plan's parties.
So even with nothing shed, more than 1% would go unfilled there, and that phase's target cannot be met under the present rule of settling.

These were not built:

- Waiving the grace when more pools are due than the book could take within it. That would save about four blocks, and deleverage traders whom the book would have spared.
- A smaller share of forced fills. Blocks would be shorter, and pools would be due for longer.

# How batches spread: straight to everyone, or through relays

Status: current.

## The problem

Every batch must reach all n validators. Pushed directly, its origin uploads it n-1 times. The busiest validator of `peak.toml`
takes about a tenth of the orders, so at 60 it sends some 40 MB/s, and the worry was that this would delay its votes and its lane.

## Both ways

60 validators on 4-core machines in five regions, the full peak, 40 measured seconds, the same seed, one run each, back to back, no
violation. Times in ms. "Verified" is the mean time from a batch's stamp until a peer has checked it.

| | Commit | Origin's upload | Between regions | Verified | Fill p50 | p99 | Max | Cores |
|---|---|---|---|---|---|---|---|---|
| Direct push | cf3bd6f | 59 copies | 48 copies | 72 | 690 | 924 | 1,029 | 2.05 |
| One relay a region, in rotation | e683ecb | 15 copies | 4 copies | 72 | 684 | 917 | 2,206 | 2.04 |

A tie: the difference is well inside that between runs. The worry was wrong at this size, on links with no cap on bandwidth.

Direct push stayed at the time, because it is less code and no third party stands between an origin and a peer. With relays, a silent or lying
one holds up its share of every lane until repair pulls it. The relay build was not run with faults.

Relays would win where traffic between regions is metered, since they cut it twelvefold, and they are needed well before 1,000
validators. Commit e683ecb is in the history for that day.

GossipSub was not built. By reasoning alone: it delivers each message several times over, where the target allows 1.5.

## Relays after all, for a busy lane

The tie above was on links with no cap. A validator that takes 40% of the peak has a lane of about 3.2 MB/s. Pushed to 149 peers that is
3.8 Gbit/s, and to 59 it is 1.5. The target is that nobody needs more than 1.

**Decision.** An origin pushes directly until that takes 24 MiB/s, and sends the rest through one relay for each 15 validators of a region.
There is no mode to switch: a token bucket decides for each batch. So at the ordinary peak nearly every lane is still pushed directly.
By arithmetic, the busiest origin of 150 then uploads at most about 57 MB/s, and each of its relays 45.

| Question | Options | Choice, and why |
|---|---|---|
| Which relay | In rotation, as in e683ecb; the same one until it fails | The same one. A lane is a chain, so in rotation a third of liars would put a gap in every third batch. An idle TCP connection also starts slowly again |
| How a loss is found | The origin sends every peer each header; the adverts that exist already | Adverts. Headers would cost the origin a packet for each peer and batch, and repairs would come back to its own link |
| Who forged a forwarded batch | e683ecb could not tell, and closed the path | The relay checks the origin's signature before it forwards. So the sender is always to blame, and a forwarded batch can be queued as the origin's own |
| What a complaint does | Drops the relay; gets the complainant a direct copy; moves the complainant to another relay | The last. Liars could use the first to pick the relay, and the second to make the origin send 49 more copies |
| Erasure codes | | Not built. They need no complaints, but cost every validator half as many bytes again, in every run |

Only the last column was built; the other options were judged on paper.

**Lying relays,** in a model of one lane among 150 validators with 49 liars, for five minutes (`TestLyingRelaysAreReplaced`). It takes
a complaint to arrive by the next batch, which is two or three times sooner than on a real network.

| The liars | The origin's copies, at most | Deliveries that had to be pulled |
|---|---|---|
| Forward nothing | 10 | 0.03% |
| Starve a few | 10 | under 0.01% |
| Forward nothing, and complain of every honest relay | 20 | 0.61% |
| Starve a few, and complain of every honest relay | 20 | 0.08% |

A complaint first lasted 15 s and then doubled. The third row was then 4.6% over the first minute, because a liar of which nobody had complained lately
looked better than a slandered honest relay. It now lasts a minute, and four times as long each time. I also first sent complaints
only for batches that were verified. Those pulled for a committed block are not, so a silent relay was never replaced in the test.

**Real processes.** 22 validators on one busy machine, at 4% of the peak with `validator_zipf = 1.5`, and the limit scaled down to match. These are single runs.

| | Direct: fill p99, most sent | Relays |
|---|---|---|
| No faults (seeds 7705, 7707) | 885 ms, 2.40 MB/s; 756 ms, 2.96 MB/s | 858 ms, 1.17 MB/s; 769 ms, 0.96 MB/s |
| 7 withhold batches, also as relays (7705) | 3,447 ms | 2,328 ms |
| 7 crash (7705, 7707) | 1,248; 1,135 ms | **3,233**; 1,074 ms |

In the slow run the machine had a load of 80 on 32 cores, and votes were slow as well as gossip. I could not show that the relays were not to blame.

**What it does not cover.** One relay forwards at most 64 MiB/s, so a lane of more than about 4.5 MB/s outgrows a group of 15, and is then partly
pulled. Liars can still fill an honest validator's link by pulling. For 1,000 validators there would have to be a second level of relays.

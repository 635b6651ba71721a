# How batches spread: straight to everyone, or through relays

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

Direct push stays, because it is less code and no third party stands between an origin and a peer. With relays, a silent or lying
one holds up its share of every lane until repair pulls it. The relay build was not run with faults.

Relays would win where traffic between regions is metered, since they cut it twelvefold, and they are needed well before 1,000
validators. Commit e683ecb is in the history for that day.

GossipSub was not built. By reasoning alone: it delivers each message several times over, where the target allows 1.5.

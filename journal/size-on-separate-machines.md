# A large venue and a large network, on separate machines

## The questions

One machine of 32 cores could play only a quarter of `big-crash.toml`'s flow on four validators, or all of it on one, whose single stream then fell behind ([a million accounts](million-accounts.md)).
It held 228 nodes of [the observers' tree](observer-tree.md), and cannot hold 1,000. That left these questions, which were written down before any machine was borrowed.

1. Can the lab play and judge a million accounts at 300,000 messages a second across machines? Ten validators answer that, and their profiles show where a crash's time goes.
2. Do 60 validators of 8 cores and 16 GiB sustain `big-venue.toml` and `big-crash.toml`?
3. Do 150 validators of 4 cores carry the peak, also with 49 down?
4. How late is the farthest of 850 observers behind 150 validators?

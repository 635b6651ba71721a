# Observers find their own parents

Status: current.

**The problem.** An observer's upstreams were a fixed list. A thousand nodes needed a layout by hand, and one whose upstreams had all died stayed cut off.

| Option | Verdict |
|---|---|
| A directory of observers, on the chain or gossiped | Not built. Every node would hold a list that anyone can fill |
| Keep polling the seeds as upstreams | Not built. A full seed closes each connection, so 1,000 observers would cost it 2,000 handshakes a second |
| **A full node names its own followers, and a search walks down** | Built. A node knows only its neighbours, and a search costs at most four handshakes a tier |

**Cycles** matter even though a block proves itself, since orders and read indexes go to every upstream. Paths of keys would show a cycle at once, but with two parents a node has many.
A tier is one byte. An observer leaves a parent that sinks to its own tier, or with no other sinks too, down to 16.

**Two parents** halve the fan-out, to four with eight places. With one, every death would cost a search before the next block. With two that takes the death of both: one observer in a hundred when a tenth die.

**A parent that is down keeps its place** until another is found. Letting it go at once would send every observer to the seeds whenever the validators are out of reach.

**A referral's host is the one that its calls came from,** and the observer refuses one that points into a more private network than the referrer's. Otherwise any stranger could have observers dial a third party.

Parents' places are fixed entries in the list of upstreams, whose address changes. So the forwarder, the tracker and the backfill, which number their upstreams, did not change.
A new parent counts as down for one poll, by which the tracker sends again what the last one had.

The search does not prefer near parents, and was run only on loopback. Over long links each tier adds its distance, so seeds should be of the observer's region.

## Runs

`make tree`, with 4 validators, 4 hubs and the devnet's bots. Delays are from a block's votes, and are each observer's worst.

| Observers | Machine | Tiers | Calm: median, farthest | A tenth killed |
|---|---|---|---|---|
| 60 | 14 shared cores | 6 | 42 ms, 55 ms | 67 ms, 159 ms |
| 220 | 22 shared cores | 6 | 470 ms, 499 ms | 873 ms, 901 ms |

In the second run the median is as late as the farthest, so the wait was above the tree, or in the machine. That was not looked into.

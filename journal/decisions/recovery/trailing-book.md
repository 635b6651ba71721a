# Clients of a validator whose book trails

Status: current.

The first option below was built later, and has replaced the last for outcomes: see [outcomes-from-peers.md](outcomes-from-peers.md).

## The problem

Fills come from the ledger, and outcomes from the book. A validator whose book was missing or behind went on giving its clients
blocks and fills, so nothing told them to leave, while their streams of outcomes stood silent. On 4-core machines at the full
peak, restarts put the p99 of cancels at 20-25 s. A cut in gossip does the same for as long as it lasts.

## Options

| Option | For | Against |
|---|---|---|
| Fetch the block's statements from a peer, and check them against the header | Nobody moves, and no height is skipped | They are 3 MB/s of order traffic. On the orders connection they fail just when gossip does. On the control connection they would pass the lab's `gossip_cut` only because it leaves that port alone, and would queue ahead of witness messages. Depth and open orders would still be stale |
| Refuse everything | Clients already leave a broken submit stream | Its lane and its fills are sound. A trader who can reach only this validator could not cancel |
| End streams of outcomes and depth with `catching_up` | A few lines, whatever the cause. The block's f+1 witnesses matched it before it was proposed, so somebody has the outcomes | Clients move, perhaps further away, and do not come back |

Only the last was built (0150dcf). A stream ends at once if there is no book, and otherwise when the oldest block that the book has
not followed was committed 2 s ago. A limit on the wait for each height would miss a book that is steadily 3 s late, since its
heights come at the usual pace. A limit in blocks would change its meaning with the block interval.

The Go client already moved on any such refusal. The lab's clients asked the same validator again, and now move too: at once for
six refusals in a row, then every 2 s, so that they do not stampede when nobody has a book.

## Measured

Four validators at scale 0.5 on one busy shared machine, with the gossip to one cut for 25 s: 3,873 accounts moved, the load was
sustained, and the p99 was 3.1 s for cancels and 2.8 s for fills. In the 30 s after a restart they were 2.9 s and 2.7 s.

A second run, with a cut of 35 s, met a load average of 150 on 32 cores, and the lab's own clients ran up to 1.8 s late. It broke
no promise, but three of its four phases were not sustained. Every move resends 2 s of requests, so moving adds to an overload.
How much it added there is not known. The same faults at scale 0.3, with a load average of 65-80, were sustained in every phase,
with a p99 in the cut of 2.3 s for cancels and 1.8 s for fills.

## What it gives up

The outcomes of the heights that a book skipped are never available from that validator. It answers `not_kept`, and others have them.

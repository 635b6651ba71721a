# When a cancel is called received

Status: replaced by [floors](claims-and-floors.md), from protocol 4.

## The problem

`received` was said from one process's memory, and the promise that no taker passes a cancel by over 1.25 s was built on it. Tests on real processes broke it with one fault each:
a lane that was cut off ([837](../../bugs/fixed/ordering/bug-837-received-while-cut-off.md), [909](../../bugs/fixed/ordering/bug-909-short-split.md)), a kill ([854](../../bugs/fixed/ordering/bug-854-received-cancel-dies-with-its-validator.md)), and a laggard ([836](../../bugs/fixed/ordering/bug-836-held-cancel.md)).
Each earlier fix had added one more sign of trouble by which a validator doubted itself.

## The decision

A node now needs evidence, and not the absence of trouble. A cancel is *assured* once it has committed, or once f+1 validators hold its batch, the batch is within the lane's quota, and a block has read
this run of the lane. A verdict that says that cancels were taken (`received`, `replayed`, `placements_shed`) waits up to 1.25 s for that, and otherwise becomes `unknown_outcome`. The cancel is carried either way.

| Question | Chosen | Set aside, by reasoning |
|---|---|---|
| Who holds a batch | The adverts that peers send anyway. They cost no message, and the last release sends them too | An acknowledgement of each batch would save about 0.2 s. Among 60 it is 1,500 more messages a second for each validator, and older peers send none |
| A stream's later requests | They are read and admitted meanwhile, and the room of those that wait is given back. Only 65,536 receipts may wait | Waiting in the gate would put each cancel behind the receipt of the last |
| Observers | A second call, `/standings`, one at a time for each upstream. A block that takes the cancel counts too, which is all that there is behind an upstream of the last release | Holding the answer to `/orders` would hold up the next orders, and an observer of the last release would take the upstream for down. Blocks alone take too long over links of 150 ms |
| A cancel that is only kept, since its order is unseen and the lane is busy | `unknown_outcome`. The order may rest in a block that this validator has not followed | `received`, as before, would spare some resending in an overload |
| Hyperliquid's API | It answers from blocks, so only `/early-all` waits | |

## What it does not do

An observer takes its upstream's word. An observer of the last release still says `received` at once, unless its upstream's lane is already known to be late.
The bounds for liars stay: one honest witness whose gossip is late lets them hide more.

## Cost

These figures are of the first design. [What the fixes cost](../../runs/measurements/cost-of-the-fixes.md) has the current ones, at the peak and among 60.

No message between validators. An observer makes up to 50 more small calls a second to each upstream, and remembers 131,072 fingerprints.
A lane that has more than its quota uncommitted, as the busiest has at the peak, answers only as blocks commit, and says `unknown_outcome` if they take over 1.25 s. That was not measured at the peak.

In one storm on loopback, with four validators and an observer, a cancel's receipt took 114 ms at the median and 367 ms at the 99th percentile. An order's, which is what a cancel's used to take, took 6 and 101 ms.
At the observer they took 118 and 310 ms, against 12 and 148 ms. Long links add their round trip. Among 60, where a peer advertises every 600 ms, arithmetic gives about 0.25 s and a round trip, or 0.65 s and a round trip with 19 down and 20 lagging.

Under the storm's `races`, with links of 150 ms, the receipt took 404 ms at the median and 620 ms at the 99th percentile, against 4 and 33 ms with the last release. At an observer it took 820 and 1,199 ms, against 319 and 775 ms.
That run passed. The same run on the last release had 80 fills that passed a received cancel.

# Orders take a detour round a bad connection

Status: current.

## The problem

After [the fix of levelness](../../bugs/fixed/ordering/bug-925-laggards-stop-fills.md), seed 679678 of `lying-and-lagging` still had two long gaps between fills. Four of 13 lie. Orders reach five others 3 s late, and later not at all.

We traced it first. No witness refused a cut in either gap. In the first, liars' turns made a halt, and a cut at the laggards' pace could not end it ([bug 742](../../bugs/open/bug-742-liars-that-stop-voting.md)).
In the second only four validators had any orders, and a block needs five witnesses and six disks. [No rule can trade on that](../../bugs/fixed/recovery/bug-14-liars-and-a-lost-disk.md#what-is-impossible).

But that proof supposes that the laggards *cannot* get the orders. They voted and exchanged adverts throughout. Only the way to their orders port was bad, and nothing ever tried another.

## The choice

A laggard that blocks cannot do without asks its peers to send its orders through the annex, the second connection to its control port (`internal/mesh/detour`). Gossip does not know which way a batch came.
So the laggard becomes an ordinary witness, and no rule about cuts, witnesses or cancels changes.

| Option | Why not |
|---|---|
| Fetch only a cut's batches that way | The laggard would witness any cut, since it would never see the cancels that one left out |
| Pull all lanes that way | It would be an advert and a round trip late, and let liars hide cancels for that much longer |
| Use the control connection itself | Adverts and cuts would queue behind orders |
| Take a detour whenever a connection is late | Voting without the orders would hardly ever be used, or tested |
| Take one when a batch has waited 2 s for a block | Built first. On slow hosts it began in the first phase of `faults-in-brief`, where no block needed a laggard |
| End it after a fixed time | Each end would stall trading again. Echoes on the usual connection show when that is well |

## What it gains by itself

One run each of that seed on four cores, with the first form of the trigger. The second build also had the first two changes of bug 742, which bear only on cuts that wait for laggards.

| | Longest wait for a fill while orders are late, s | While they are cut off, s | Fills in 70 s |
|---|---|---|---|
| Before | 20.8 | Over 30 | 205 |
| With detours | At most 3.4 | At most 3.4 | 834 |

## What it does not do, and what it costs

It cures a bad connection, and not a slow host or a thin link. The rigs' taps lie above it, so the adversary's laggards and the liars of all tests act on both ways, as strictly as before. The simulator has no detours.
A laggard of the last release asks for none, and a peer of that release grants none.

A validator that lags sends each peer one more message a second, and gets one back. On a detour it verifies and witnesses again, which a laggard is spared. Outcomes for a book that trails then share their connection with orders.
On starved hosts an echo can be late with no fault, and a needless detour then lasts a second or two.

## Tests

`TestOrdersCommitThoughMostOrdersPortsAreCutOff` fails without detours. Package `detour` has the rules, on a fake clock. The lab's `trading` check no longer excuses any stall because gossip is cut.

With all the changes, seed 679678 kept every promise, and its longest wait for a fill was 5.2 s. Its liars find no chance for two of their lies, as before. Seed 601394 of `faults-in-brief` failed, which is [bug 1251](../../bugs/fixed/ordering/bug-1251-crash-as-a-cut-off-ends.md).

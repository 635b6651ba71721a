# Choosing a cut that witnesses will find level

Status: replaced by [floors](claims-and-floors.md), from protocol 4.

## The problem

A witness must refuse a proposer that hides a maker's cancels, and must never refuse an honest one for long, whatever lying
origins do. So every reason for which `Choose` leaves a batch out has to be one that `Judge` can see for itself. The options
below were settled by reasoning and are checked by the tests of `internal/core/lane`. None was measured on a network.

| Question | Set aside | Chosen |
|---|---|---|
| Throttling a lane with bad signatures | A timed penalty. A liar shows the bad batch only to the proposer, whose throttled cut the witnesses then refuse. | A block's reading of a lane ends at a void batch. Everyone sees that alike. |
| A cut that must be small | Equal shares from the first batch. A liar could claim any tiny share and leave out every busy lane. | Oldest first until each lane has 1/n of a full block, and max-min fair beyond that. A lane is excused only if it got that much, and as much as any other. |
| How fresh a batch is | When it arrived. A liar keeps its batch from the witnesses, so that it is fresh when they have pulled it. | When it arrived or a cut first named it, whichever is earlier. |
| Bounding what a lane may leave uncommitted | One bound. A liar fills the proposer's with unlinked batches, so that it cannot take those that the witnesses hold. | The gapless chain has room of its own. |

## The tolerance

An origin may feed everyone but the proposer. The proposer then needs an advert, a grace and a pull, and its request must still travel:
about 0.9 s at the workloads' longest round trip, by arithmetic. `LevelTolerance` was 1.25 s to cover that.
It is [now 1 s](../../bugs/fixed/ordering/bug-114-relay-hides-a-cancel.md), and adverts come twice as often.

So a lying proposer can hide a cancel for up to 1.25 s, and can hold a lane to 1/n of a full block's work if it holds all lanes
to that. Networks of a few validators get adverts less often (one every 600 ms from each peer), so there the margin is thin. A lane
that seals a bad signature into every batch advances one batch a block, and hurts only the traders who use it.

## Forked lanes, and a stall of 38 s

The choice in this section, and the excuse for a lane that got as much as any other, were [later replaced](level-check-always-on.md).

When not everything fits, a proposer reads a forked lane last, and a witness excuses that. It works only if the witness knows of every fork
that the proposer does. [The audit](../../runs/reviews/audit.md#the-stall-of-38-s) found 19 validators that did not: nobody told an origin of its own fork, on the reasoning that it
must know. One that is honest again, or one of two copies run by mistake, does not. Each refused every cut that left its lane for later, and
each empty block halved the next cut, so their lanes never fitted. In the logs the refusals run from height 453 to 472, which is the 20 blocks
for which a fork was remembered. Heights stand still in a halt, and validators that restart find old forks again as they pull.

| Option | |
|---|---|
| A witness excuses its own lane | No: 19 liars and the victim itself would then make a certificate for a cut that censors the victim |
| Defer a lane only while its fork is uncommitted | No: a liar that forks anew in each block would fail the first cut of each, whenever there is a backlog |
| Send the proof with the cut | Two whole batches for each of 19 lanes to 59 peers, at the liars' wish. A short proof would be good for ever, against an operator's one mistake |
| Shrink the share that excuses a lane after each empty block | No: liars in a row could then hide any cancel that is not near the head of its lane |
| **Tell the origin too, and excuse for 60 blocks what is deferred for 20** | Chosen. The margin covers a witness that learned first, and ignores batches that it holds |

A validator that restarts still forgets. If its signature is needed then it has a book, and so also proposes, with no lane deferred.

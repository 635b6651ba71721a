# Choosing a cut that witnesses will find level

## The problem

A witness must refuse a proposer that hides a maker's cancels, and must never refuse an honest one for long, whatever lying
origins do. So every reason for which `Choose` leaves a batch out has to be one that `Judge` can see for itself. The options
below were settled by reasoning and are checked by the tests of `internal/lane`. None was measured on a network.

| Question | Set aside | Chosen |
|---|---|---|
| Throttling a lane with bad signatures | A timed penalty. A liar shows the bad batch only to the proposer, whose throttled cut the witnesses then refuse. | A block's reading of a lane ends at a void batch. Everyone sees that alike. |
| A cut that must be small | Equal shares from the first batch. A liar could claim any tiny share and leave out every busy lane. | Oldest first until each lane has 1/n of a full block, and max-min fair beyond that. A lane is excused only if it got that much, and as much as any other. |
| How fresh a batch is | When it arrived. A liar keeps its batch from the witnesses, so that it is fresh when they have pulled it. | When it arrived or a cut first named it, whichever is earlier. |
| Bounding what a lane may leave uncommitted | One bound. A liar fills the proposer's with unlinked batches, so that it cannot take those that the witnesses hold. | The gapless chain has room of its own. |

## The tolerance

An origin may feed everyone but the proposer. The proposer then needs an advert, a grace and a pull, and its request must still travel:
about 0.9 s at the workloads' longest round trip, by arithmetic. `LevelTolerance` is 1.25 s to cover that.

So a lying proposer can hide a cancel for up to 1.25 s, and can hold a lane to 1/n of a full block's work if it holds all lanes
to that. Networks of a few validators get adverts less often (one every 600 ms from each peer), so there the margin is thin. A lane
that seals a bad signature into every batch advances one batch a block, and hurts only the traders who use it.

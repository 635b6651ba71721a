# Bug 1990: two rare ways past a floor

**Status: fixed.** Both were found by reading, as [floors](../../../decisions/ordering/claims-and-floors.md) were built.

## A run that only a liar has kept

A run was numbered by its validator's clock. If that was set back across a restart, an earlier run could have a higher number than the present one. So could one that had leapt past such a run, by up to 4.6 hours.
A liar might be alone in having its first batch. In its turn it moved the lane to that run, while the present run's newest floors were under a second old. Those cancels were then never read, so a later taker passed them.

**The fix.** From the decree for protocol 4, a run's number is one more than that of the run which its origin has seen committed (`lane/runs.go`).
So any run above the committed one was begun after that one was entered, by a later process, which waits out the grace. No voter has a new rule.
Two starts that follow the same run sign two first batches for one place. That is a fork, which a block settles like any other, but it is no evidence of a lie.

| Option | Why not |
|---|---|
| Hold a change of run to the floors of now | It leaves the receipts that are given between the prevotes and the commit. To stop those a voter must freeze its floors, on disk |
| Keep the last number on the origin's disk | A disk can be lost or put back |
| A generation in the high bits and the clock in the low, with a voter's rule against rivals | The store would have to learn that a higher run can be dead, in its chains, forks and adverts |

A halt now leaves at most one run to read in a lane, however often its origin restarts. So the rule that passed over old runs ([bug 937](bug-937-one-incarnation-a-block.md)) is gone.

**What it costs.** If a validator starts twice in one halt, a block may pick the earlier start. The later one then seals its cancels again, and loses its placements.
At the decree every lane leaves its clocked run, once a block has read what it had sealed by then. Receipts wait for their blocks until the next run is entered, which is about two blocks.

## A notice with no cut

A receipt from before a decree for seats rests on the old set's floors, and one from before protocol 4 on that protocol's rules. If every block of the notice was empty or cancel-only, the first cut afterwards was judged by validators who might lack those floors.

**The fix.** The last block of such a notice is bound whatever its kind (`witness/notice.go`). Before a change of seats it must reach the floors that a voter had before it knew of the decree.
Before floors begin it may be empty only if the notice has had a cut. A proposer declines its turn rather than offer a block that it would refuse.
So in that one case the chain waits for a cut or a reset, where it would have gone on with empty blocks. To put off the charter instead would have changed a height that clients have already proved.

## Tests

Each was seen to fail without its fix. `TestARunThatOnlyALiarKeptCannotPassOverAReceivedCancel` is in `internal/core/lane`.
`TestAReceivedCancelIsReadBeforeThoseWhoAnswerForItAreReplaced` has five whole validators waste a notice of each kind.
Five validators of a55afadd then took this release in turn under load, protocol 4, a kill, a wiped disk and a retirement (`make upgrade ARGS='-trials rolling-third'`). Every block around the start of protocol 4 had a fill.

# Bug 3021: a large block failed round after round

**Status: fixed.** The test of agreement and progress found it on real processes.

**How it showed.** Sixteen honest validators shared three cores, and one trader took 30,000 resting orders. About six turns in a row were given up as `overdue`, and no block came for 22 to 24 s.

**Cause.** A witness's clock stopped only while that witness matched. The time by which the proposer's match ended later, and the making and sending of the block, had to fit in 350 ms whatever the block's size.
The last match was added only in two turns, and as it stood when the round began. The timeout did not double until f turns had failed.

**Fix.** A proposer gets as long again as the waiting validator has spent on its cut, in every round. A validator that has said that it is done waits again if a late cut puts time back on its clock.
Two other limits would have undone that, and now allow for the same time: the wait for the rest of a step's prevotes, and the age at which a voter stops backing a cut. See [the design](../../../decisions/consensus/timeouts-that-measure.md).

**Cost.** A liar that names a heavy cut and proposes nothing wastes that match's time twice. Four in a row with matches of 300 ms stopped trading for 4.4 s, where it was 3.5 s.
An honest voter may now begin the vote on a cut that is older by one more match. The bound of 18.5 s on deadlines is unchanged.

**Tests.** `TestAProposerMayBeLateByTheTimeOfAMatchInAnyRound` and `TestTheHonestTurnsLostToAnyStepInDelayDoNotGrowWithTheValidators`. The tester's case passes with its control: all 30,000 fills committed in round 0, after a gap of 7.1 s.

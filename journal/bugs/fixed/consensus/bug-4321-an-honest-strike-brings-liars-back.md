# Bug 4321: one honest strike gave every resting liar another turn

**Status: fixed.** The study of speed found it, in the rota's model.

**How it showed.** Five liars of 16 fill the places for resting. When an honest validator then declined a turn, its rest was the newest and so the longest, and pushed a liar out. That one failed a turn and pushed out the next. The liars' failed turns went from 5 to 9.

**Cause.** No block shows why a turn failed.

**Fix.** From protocol 5, a validator that declined, or whose own match outlasted the timeout, reports that it is unready as soon as it sees its strike. The rota then cuts a first strike's rest to 30 s, which takes no place from any other strike. See [the design](../../../decisions/consensus/what-a-failed-turn-costs.md).

**What is left.** A second strike within two hours is not excused, or a liar could be for ever. Nor is one whose block was made in time and then held up, or whose maker was taken for mute.

**Tests.** `TestAFailedTurnThatIsOwnedUpToBringsNoLiarBack` and `TestAValidatorOwnsUpOnlyToAStrikeForItsOwnSlowness`.

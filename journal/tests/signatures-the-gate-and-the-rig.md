# Tests that changed with cheaper messages

[They have been reviewed](review-of-recovery-and-speed.md). [One decision](../decisions/ordering/floats-and-hints.md) says why most changed.

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestThePurePackagesOnlyCompute` | Two files of `edwards8` may name floats | **It is looser, on purpose.** `TestFloatsAgreeWithBigIntegersAtTheLargestSpreads` shows that those never round |
| `TestArithmeticAgreesWithBigIntegers`, and the squares in `TestMovesAndSquaresAgreeWithTheirTwins` | They no longer run with AVX2, whose integer arithmetic is gone | That new test holds its replacement to big integers |
| `TestHostileBatchesGetTheLibrarysVerdicts` | A third of its batches have right hints, and a third some wrong ones | The verdicts must be the same |
| The rig's *carried* | Committed blocks must take 97% of the messages. It was outcomes for 95% of them | An order and its cancel in one block have one outcome, so a validator with no backlog at all had 93 to 96%. The rig also has the default capacity now, and not the largest |
| `TestRecentIsBounded` | It asks what is remembered, and no longer counts the maps' entries | It also requires the older ones to be forgotten |
| `TestTheCapacityIsStatedOrGoesByTheCores` | Eight cores state 2.2 million | It is the new default |
| The adversary's `-extra=busy` | Its quotes no longer go to the busy lane, and must be taken | That lane shed some, and the cancel of a refused order is owed no receipt. All three failures of that kind were traced to this: seeds 1, 17 and 19. The limit is unchanged, and seeds 1 to 32 pass |

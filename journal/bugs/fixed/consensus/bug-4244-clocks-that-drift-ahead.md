# Bug 4244: two of four clocks that drift ahead stop trading

**Status: fixed.** The second test of consensus and observers found it. Release 76b2f28f has it too.

**How it shows.** Two of four clocks go 4.5 s ahead, and then 7 s. All validators run, and nobody lies. From then on only empty blocks come, 6 to 13 s apart, so nothing fills and no cancel commits until the clocks are put right. The guarantees allow a quorum's clocks to be 15 s ahead.

**The cause,** from logs and by reading. Under 5 s ahead, the fast pair witnesses its own cuts and the others vote for them, so the chain's time follows it. The right pair's reports are then over 3 s behind, and the rota marks that pair unready. At 7 s the right pair refuses the fast pair's cuts. But the fast pair has rounds 0 and 1, and offers an empty block before a right clock has its turn. Only a cut changes readiness, so this repeats.

**The fix** has three parts, and each was found when the one before was not enough.

| Change, on top of the last | Seeds of `-extra=drift` on 4 validators |
|---|---|
| None | 3 of 3 fail |
| From protocol 5, after an empty block nobody is unready for the age of its report alone. The dead stay unready, since the others name them as silent | 1 of 20 fails, but the one trace that we read had 19 s without a cut. The right pair now had turns, and spent them on empty blocks too |
| A round whose cut was over 5 s ahead is explained, and so is no reason for an empty block | 2 of 8 fail a stricter scenario, which also times the gap between cuts |
| A validator takes its turns though the last votes are dated ahead of its clock. Those end its lease on being in touch, which guards answers, and so the right pair had declined and reported itself unready | 0 of 24 fail. The longest gap between cuts averages 5.7 s |

The last two need no protocol, but among more than four validators the fast ones offer an empty block before any other has a round, so the first is needed too.

**What is left.** The drift still costs one stall of about 5 s, since the chain's time has run 4.5 s ahead of the right clocks. The turns that were already fixed for fast validators then cost up to 6 s each.

**The cost.** After an empty block, a validator that has been down for 3 to 6 s may get a turn, which costs one crossing. A liar can have its round count as explained, as it could by being caught.

**Tests.** `make test` runs seven seeds of `-extra=drift`. `TestAfterAnEmptyBlockNobodyIsUnreadyForTheAgeOfItsReportAlone`, `TestACutFromAClockFarAheadExplainsItsRound` and `TestVotesFromTheFutureCostAValidatorNoTurn` show the parts.

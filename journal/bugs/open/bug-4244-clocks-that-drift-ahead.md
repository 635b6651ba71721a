# Bug 4244: two of four clocks that drift ahead stop trading

**Status: open.** The second test of consensus and observers found it. Release 76b2f28f has it too.

**How it shows.** Two of four clocks go 4.5 s ahead, and then 7 s. All validators run, and nobody lies. From then on only empty blocks come, 6 to 13 s apart, so nothing fills and no cancel commits until the clocks are put right. The guarantees allow a quorum's clocks to be 15 s ahead.

**The cause,** from logs and by reading. Under 5 s ahead, the fast pair witnesses its own cuts and the others vote for them, so the chain's time follows it. The right pair's reports are then over 3 s behind, and the rota marks that pair unready. At 7 s the right pair refuses the fast pair's cuts. But the fast pair has rounds 0 and 1, and offers an empty block before a right clock has its turn. Only a cut changes readiness, so this repeats.

**What was tried.** No fix. The rota could count everyone as ready after some empty blocks, but that changes who proposes, so it needs a new protocol. It would also give turns to validators that have no book, and needs long runs of the adversary.

**Tests.** `TestClocksThatDriftAheadDoNotStopFills` is the expected failure. It runs the adversary's `-extra=drift`, which failed in three seeds of three.

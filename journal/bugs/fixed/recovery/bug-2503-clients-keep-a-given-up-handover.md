# Bug 2503: after a rollback across a change of seats, clients never worked again

**Status: fixed.** Found on five real validators and two observers.

**How it showed.** A seat was replaced at block 290, and the chain was then rolled back to block 12. The command said `rolled_back` once. Every later one failed with `catching_up`, as "block 290 is needed".
Once the chain had passed 290, every order failed with `bad_proof`, for good. A client that first ran then was never told of the rollback. The bridge, the screen and the TypeScript client save handovers in the same way.

**Cause.** Saved handovers are only ever added to, and a header that names other validators was refused before its timelines were read.

**The fix.** Both verifiers first ask whether a header rules out the block of their newest handover. That counts if over a third of the validators whom the handover seated have signed it, which is the rule by which a validator drops its `seats` (bug 1134).
They then stop with `rolled_back`. The command, the bridge and a TypeScript store drop the given-up handovers, and `Verifier.Standing` does it for other Go programs.

| Option | Why not |
|---|---|
| Drop every handover above the error's `Kept` | That can be 0, and a client would then believe retired keys again |
| Believe the validators of the height that was kept | They may have retired, and could then undo any retirement |

**What is left.** If two thirds of the newest validators are not on the new timeline, the saved handovers must be deleted by hand. The runbook says so.

**Tests.** `TestARollbackAcrossAChangeOfSeatsIsToldOnceAndTheNextRunWorks`, its twin in `timeline.test.ts`, and `TestTheBridgeDropsTheHandoverThatARollbackGaveUp`. Each was seen to fail without the fix.

# Bug 1990: two rare ways past a floor

**Status: open.** Both were found by reading, as [floors](../../decisions/ordering/claims-and-floors.md) were built. Neither has been seen on whole validators.

**A run that only a liar has kept.** A run is numbered by its validator's clock. If that is set back across a restart, an earlier run can have a higher number than the present one.
An origin that knows of such a run gives no early receipt. But a liar may be alone in having its first batch. In its turn it moves the lane to that run, while the present run's newest floors are under a second old.
Those cancels are then never read, so a later taker passes them.

The voter could hold a change of run to its floors of now, and not of a second ago. That leaves the receipts which are given between the prevotes and the commit. A whole fix needs runs that are numbered by the chain, and not by a clock.

**A notice with no cut.** A receipt from before a decree for seats rests on the old set's floors, and one from before protocol 4 on that protocol's rules. Any block with a cut during the notice reads it.
If every block of the notice is empty, the first cut afterwards is judged by validators who may lack those floors. A fix would begin a charter only after a cut in its notice. No test shows this case.

**Test.** `TestARunThatOnlyALiarKeptCannotPassOverAReceivedCancel` is expected to fail.

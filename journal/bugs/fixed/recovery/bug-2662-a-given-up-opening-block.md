# Bug 2662: a node whose newest block was an opening block never gave it up

**Status: fixed.** Found by reading, and then shown on simulated validators.

**How it showed.** A validator was killed just after a restart's first block, and the others were restored and restarted again. It came back, and either exited or stayed on that block for good.

**Cause.** An opening block's header lists only the earlier timelines, and is dated before its restart. So `timeline.GivesUp` could not tell which of two restarts was the later, and never gave one up.

**The fix.** Validators and observers have the block's commit too. They put it on the timeline that it begins, dated by its votes, as the next header would (`timeline.PlaceOfOpening`).

**What is left.** `halyard restore` judges by headers alone, so it gives no warning for such a disk or backup. The node finds it out at its start. A client whose newest saved handover is a given-up opening block must delete what it saved.

**Test.** `TestANodeWhoseNewestBlockOpenedAGivenUpTimelineGivesItUp`, which was seen to fail without the fix.

# Bug 1510: a switch, a protection or a shrink was called received, and no block carried it out

**Status: fixed.** Found by the second test of the fixes to cancels. The fixes of [bug 1310](bug-1310-revocation-overtakes-a-cancel.md) and bug 1311 had left it.

**How it showed.**

- A dead-man switch and a protection were `received` during a halt of 34 s. Neither got an outcome, both were then `replayed`, and a taker filled the quote 30 s after the switch's deadline.
- A shrink of a bracket's entry was `received`, and then `replayed`, though its block refused it. The whole order filled.

**Cause.** Both halves of a receipt listed exceptions. `isLasting` took any cancel for lasting unless it knew better, and a block listed as unheeded only what certain branches noted.

**Fix.** `isLasting` lists what is sure to act: plain cancels, mass quotes, and native replacements and shrinks of orders that are known not to be guards. So a noop also waits for its block, as does a request's modification, which a noop can void.

Every verdict of `cancelAction` goes through `noteVerdict`. An action is heeded only if it was carried out or had no order to end. A setting or a noop under an old or used ID is unheeded, unless a copy of it used that ID in the same block. So is any cancel that is too early. No root or outcome changes.

**Cost.** The receipts of these envelopes wait for their block, and are `unknown_outcome` in a halt, even if a plain cancel or a mass quote is beside the setting. They are carried as before. An envelope with an action that its block refuses, such as a setting that a later one has overtaken, gets `unknown_outcome` too, and the outcome says why.

**Tests.** `TestABlockListsTheSettingsThatItLeavesUndone`, `TestABlockListsTheShrinksThatItLeavesUndone`, and eight more cases in `TestOnlyACancelThatAnyBlockWouldHeedIsAssuredBeforeItsCommit`.

# Bug 1072: the restore of a whole copy emptied `data/` and restored nothing, if a store was a mount

**Status: fixed.** The test of the operator's tools found it.

**The cause.** The manual's step renamed each folder, which a mount refuses.

**The fix.** Both restores move a store's contents, so a link or a mount stays. An earlier `earlier-*` stays where it is, and the node also reads the copies that the step moves into one.

**The cost.** The disk of `data/` needs room for the old files.

**The tests.** `TestTheGuideRestoresAllOfAValidatorsCopy`, with a store that is a link.

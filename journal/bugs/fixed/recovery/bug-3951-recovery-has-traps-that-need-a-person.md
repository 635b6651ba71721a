# Bug 3951: recovery had traps that needed a person

**Status: fixed.** It was among the known issues of 76b2f28f.

**How it showed.** A validator that returned after a rollback waited for `--forget`. A go-ahead that gave up a later timeline was lost at a restart. A restore by root that was killed left folders which the node could not enter.

**Cause.** The record outlived the blocks that it had signed. It had no room for what a go-ahead gave up. Root gave its folders away only at the end.

**The fix.** A validator drops its record by itself if a quorum votes at its height, and all its recorded votes are dated before the present timeline began. That is safe even if it is wrong, since the validator is then in doubt, as after a lost disk. The record now keeps what a go-ahead gave up. A restore gives `data/` and each folder for a copy to the home's owner as it makes them.

**What is left, on purpose.** A remote signer still needs `--forget`, since a validator that could make it forget could make it sign twice. A client still deletes its handovers by hand if two thirds of their validators are gone ([bug 2503](bug-2503-clients-keep-a-given-up-handover.md)).

**Test.** `TestAValidatorThatSignedGivenUpBlocksForgetsThemByItself`, which was seen to fail without the fix. The end of `TestAGoAheadCountsOnlyOnDataThatHasItsBlock` covers the go-ahead. No test kills a restore by root.

# Bug 1202: a validator from a snapshot with memory ignored an observer that held its own later signature

**Status: fixed.**

It was found by reasoning, while fixing [bug 1011](bug-1011-young-snapshots-of-all.md). Such a validator believes its record, and only one in doubt heeded a commit.

**Fix.** A validator that is not current checks a shown commit too. If that has a precommit of its own which its record lacks, the record is old. The validator is then in doubt, and the commit stops it.
Nobody can forge that. A block that was given up has such a signature as well, but is dated before the chain's newest. For the two blocks after a doubt the dates cannot tell, so no notice is taken then.

**What cannot be done.** If a quorum resumes before any observer has reached it, it signs again, just as it would after a pause. [The decision](../../../decisions/consensus/who-sits.md#what-cannot-be-done) has the proof.
Two other signs were set aside. A step of the clock comes after a pause or a migration too, and often only after the first signature. A hypervisor's generation counter could not be tried without virtual machines.

**Tests.** `TestAnObserverExposesASnapshotWithMemory` and `TestItsOwnSignatureInAShownCommitExposesAValidatorThatSeemsIntact`.

# Bug 1205: liars and laggards pass for witnesses, and the chain forks

**Status: open.** It is what the fix of [bug 1010](bug-1010-witness-missed-the-handover.md) left. It was found by reasoning about that fix, and has not been run on real processes.

It takes all of these, so over two thirds are faulty at once:

- over f validators lose their records and their newest blocks;
- with some liars they were a quorum, and the liars deny those blocks;
- every other validator missed them, and no observer, copy or later validator shows them.

Of four, that is two lost disks, one liar and one that was down. The two sign on from the laggard's height, and fills are reverted.

**Cause.** A third of the power has a member in every quorum, but that member may be a liar.

**The fix to try** is `WitnessEveryQuorum` in `Guard.hasWitnesses`, which asks for 39 of 60, or 3 of 4. It has not been tried.
The answers are the same as after a plain reboot of 22 of 60, or 2 of 4, so those would then need operators. [The decision](who-sits.md) set it aside for that cost.

**The expected failure** is `TestALiarAndALaggardAreNotEnoughWitnesses`.

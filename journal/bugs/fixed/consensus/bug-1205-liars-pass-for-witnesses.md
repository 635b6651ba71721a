# Bug 1205: liars and laggards pass for witnesses, and the chain forks

**Status: fixed.** It is what the fix of [bug 1010](bug-1010-witness-missed-the-handover.md) left. It was found by reasoning about that fix.

It took all of these, so over two thirds were faulty at once:

- over f validators lose their records and their newest blocks;
- with some liars they were a quorum, and the liars deny those blocks;
- every other validator missed them, and no observer, copy or later validator shows them.

Of four, that is two lost disks, one liar and one that was down. The two signed on from the laggard's height, and fills were reverted.

**Cause.** A third of the power has a member in every quorum, but that member may be a liar.

**Fix.** One rule, `Guard.hasWitnesses`: every quorum must have an honest witness. That takes 39 of 60, or 3 of 4. It decides whether a validator in doubt signs, whether its doubt gets a last height, and whether anyone is current.

The fix as it was first written down would have left a way in. `neverLeftOpenHeight` had two counts of its own, both of a third, and ended the doubt with the open height.
So the liar had only to show the first of the lost blocks, and the two were intact again. It could also act out a go-ahead, by answering in doubt and then intact. Both now go through the one rule.

| Option | Why not |
|---|---|
| Let go-aheads by a third suffice, since one of those is honest | It seems safe, and would spare 19 of 60 operators a command after a power cut of all. But a peer's go-ahead is only inferred from a change in its answers, which a validator can miss. It would be a second rule, and how many go-aheads it takes would depend on timing |
| Keep the third after mere reboots | A restored snapshot looks the same ([bug 270](../recovery/bug-270-rolled-back-volumes.md)) |

**No smaller number is safe.** Let D be in doubt, and let D and some possible liars L be a quorum. In one world nobody lies, and D rebooted at height h. In the other the rest were cut off at h, D and L went on,
D was put back to h and rebooted, and L says what it says in the first. Every honest validator reads the same bytes in both.

**Cost.** A reboot or a lost record of 22 to 40 of 60 at once, or of 2 of 4, now halts the chain until operators act: one go-ahead for each validator beyond 21, or beyond f.
A power cut of all takes 39 where it took 20, or 3 of 4 where it took 2. Kills, restarts and the loss of `data/` alone need none however many they strike, nor do up to f reboots or lost disks.
A validator counts until the chain has passed its heights in doubt, even if it votes. Seed 26 of the adversary's `-extra=seats` halted on that: four of seven lost their records, two at a time, while one height stayed open.

**Tests.** These failed before the fix: `TestALiarAndALaggardAreNotEnoughWitnesses`, `TestALiarCannotEndADoubtByShowingOneOfTheLostBlocks`,
and `TestOperatorsAreNeededIfLiarsAndDoubtAreAQuorumAndNeverWithinF`, which tries every set in doubt against every set of liars, in ten networks.

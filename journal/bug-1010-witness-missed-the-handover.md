# Bug 1010: one intact validator that missed a handover lets the rest of its set sign a second chain

**Status: open.**

It was found by reasoning, while fixing [bug 800](bug-800-founders-begin-a-second-chain.md), and has not been run on real processes. It takes all of these:

- one validator of a set is down from before a decree until the end, and keeps its record and its mark. Or it lies, and says so;
- every other validator of that set goes back to before the decree, with a backup that has no newer `seats`;
- no later validator, and no observer whose commit they can check, reaches any of them in their first 3 s.

They then take the one for a witness, and sign on from its height. If the network has grown enough, they are no more than f.

## Why it is not fixed

The sound rule asks for intact peers with a third of the power, and is one line in `Guard.hasWitness`. But the validators cannot tell this case from that of one surviving disk with every block, which is promised to resume with no operator.
One of the two must go. [The decision](who-sits.md) kept the promise, and narrowed this case by the proof in the backup, by news and by the wait.

## Test

`TestAWitnessThatMissedAHandoverDoesNotLetTheOthersSign`, which is marked as expected to fail.

# Bug 270: volumes restored from snapshots forked the chain

**Status: fixed.**

## How it showed

Three of four validators decided blocks while the fourth was down. Two of the three were then rolled back, with their records' inodes,
and started beside the fourth. They decided other blocks at those heights, and a confirmed position vanished. The guide told operators
to remove the record after a restore, which is no fix.

## Cause

A record was trusted if it was the very file that had been written. A snapshot preserves that.

## Options

| Option | Verdict |
|---|---|
| Put the boot's ID in the record | Misses a volume that is rolled back under a running machine |
| A mark in systemd's runtime folder | The prototype. It did nothing without systemd. With a second place for other starts, the unused one goes on naming an old version |
| Trust a record that has never signed | The prototype did. But an image made after enrolment is a likely snapshot, and a quorum of those begins a second chain |
| The kernel's keyring | Not tried: macOS has none |
| **A mark in `/dev/shm`, with the boot's ID** | Chosen. It adds two small writes to memory for each signature |

A reboot clears the mark, so a rebooted validator must act as if it had been rolled back.

## One reboot beside f that are down

**With 3f+1 validators it cannot resume safely.** Take A, B, C and D, and two histories.

1. D is down. A reboots. B and C are honest, and all three are at height h.
2. C is cut off at h. A, B and D decide block h+1, and D's clients see it. A is rolled back to h and rebooted. D is slow to answer.
   B lies, and says just what it says in the first history.

A and C have the same disks, memories and messages in both. If they go on with B in the first, they fork the chain in the second,
with only one liar. Replace B, C and D by groups of f for the general case. A rule that resumed here would have to count a rollback
among the f liars, and the promises do not.

**With 60 it can,** since 60 is 3f+3. Let T be the total power, Q a quorum, and F the most that may lie. A set W of peers with trusted
records shares at least W+Q-T with any quorum. If that exceeds F, every quorum has an honest member in W. That gives W = 39 for 60, and
2f+1 for 3f+1. For any smaller W the two histories above can be built, so no rule bounds the past with fewer trusted peers, short of hearing all.

- If the validator signed at H, a quorum precommitted at H-1, so an honest member of W shows block H-2. That bounds the heights in doubt.
- If a block was decided at the open height, an honest member of W shows it, or its lock. The validator adopts the latest proven lock, as it does with a lost record.
- A block may be decided *later* with a precommit that the validator has forgotten and W has not seen. The validator is then one more liar at that height.
  Two quorums share 22, so a fork takes 22 liars and truly rolled-back validators together. Two beside 19 liars are safe. With no liar all are, since at most 21 are outside W.
  The rule is used only where 2Q-T exceeds F plus the validator's own power.

Hearing every peer does not close that last gap either, since liars can keep a vote to themselves. It does narrow it. So a record
that is *known* to be old still waits for every peer, and the shorter wait begins only once the height has stalled for 5 s.

A wrong guess: that the two histories settled the matter for every size. They need the quorums to have no slack.

## Cost

P41 is weaker. If over 21 of 60 are down or have rebooted together, the chain waits for all 60 or for a go-ahead. Before, any 41 sufficed.
A new network is no exception. A kill or a stop costs nothing more.

## Tests

`TestRolledBackVolumesDoNotForkTheChain` and the other tests in `engine/signer_test.go`; `signguard/guard_test.go`, which checks both
bounds against every set of up to 8 validators; and `signrecord/mark_test.go`.

## Attempts to break the fix

A reviewer who did not write it found two ways in which an old record was still trusted. Each is fixed, with a test in `signrecord/mark_test.go` that failed first.

- **A snapshot from before the upgrade.** Restored after a reboot, it asks the operator to agree again, and that vouched for its record. Now only a record that was written since the machine started is vouched for.
- **A folder of marks that others could write for a while.** Signatures then left the old mark in place, and it was believed again once the folder had been put right. It is now removed.

The argument for 39 was worked through again, and stands. But each validator checks only its own power, so up to 21 may take the shorter wait together.
Three that were truly rolled back, beside 19 liars, can then fork the chain although 18 honest peers who are not heard have seen their votes. The same 22 could fork it under the longer wait too,
by a vote that only liars saw. So no fewer faults are needed, and the guarantees now name this case. That is by argument, and was not run.

What is left rests on the operator: a volume of the first release that is rolled back under a running machine before it agrees; a relative `HALYARD_RUNTIME_DIR`, which puts the mark on the volume;
and signing with one folder of marks, and then going back to another, within one boot.

`TestRolledBackVolumesDoNotForkTheChain` fails if the mark is not checked, and three tests of the guard fail if 38 suffice. No real snapshot, reboot or systemd unit was run.

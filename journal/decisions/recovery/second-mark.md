# A second mark, so that a power cut need not take operators

Status: current.

## The problem

A reboot clears the mark in memory, and a restored volume then looks just like one that lost power ([bug 270](../../bugs/fixed/recovery/bug-270-rolled-back-volumes.md)). So a power cut of 3 validators in 7 stops the venue until operators act.
[The earlier decision](../consensus/who-sits.md) set a second disk aside, since an image of the whole machine has that too. But an operator can know that it takes no such image, which the node cannot.

## The decision

`second_mark` names a folder on another device. Each version of the record is synced, and then its digest is synced there, and only then does the signature leave. After a reboot the record is trusted if that mark names it.
A power cut between the two syncs leaves the record one version ahead, so each version also names the one before it. It is off by default. The node refuses a folder on the record's own file system, and stops if the device goes away.

| Option | Why not |
|---|---|
| Sync both at once | A cut could then leave the mark ahead of the record. That looks exactly like a rollback by one signature which has left, so some validators would be in doubt after each cut |
| Keep only the last step in the mark | Steps go back when blocks are given up, so a record from the given-up chain would pass. And a change of doubt has no step |
| Mark only the record's file, once for each start | A snapshot that is taken while the validator runs would pass |
| Turn it on wherever a second device is found | Only the operator knows what its snapshots include |

## What it costs

One more sync for each signature, of which a height has two or three. `BenchmarkSign` gave 0.68, 0.81 and 0.90 ms without it, and 0.77, 0.87 and 1.00 ms with it. Both folders were on one busy virtual disk, so that says little: expect one sync of the second device.
It was not measured under the peak.

## If both are restored all the same

`TestWhatARestoreDoesToValidatorsWithSecondMarks` has four validators with second marks, and a fill after the snapshot.

| Restored, and rebooted | What happened |
|---|---|
| Every volume, and no mark | The chain waited for operators |
| Both devices of one | It learnt the chain from its peers, and the fill stood |
| Both devices of all | The chain went on at once from the snapshot. **The fill was gone, and no timeline began** |

A return to an old machine is the same as restoring both, for that validator. So is a restore to the very version that the mark last named, after a time with the setting off. The setting and the runbook warn of the restore.

# Bug 802: a snapshot from before a move was trusted, and the chain forked

**Status: fixed.**

The test of restores found it. Three of four validators took a snapshot, moved their folders to other disks, and later restored the snapshots with no reboot.
They went on from the old state: about 32 blocks were replaced, and two receipts had the number 1.

## Cause

A mark was named after its folder. The new folder got a new mark, and the old mark went on vouching for the old record.

## Fix

Each write also sets a mark that is named after the key and the chain (`signrecord/keymark.go`). A record is believed only if both marks name it.

| Option | Verdict |
|---|---|
| Only the key's mark | A node and its remote signer on one machine would overwrite each other's. So each kind of program has its own, and then the folder's mark is what catches a node and a signer that use one folder in turn. It also lets an operator go back to 4c3007b0 |
| Disregard the marks that 4c3007b0 left | Every upgrade would count as a reboot, and would halt a network that has f down |
| Believe them all | A move under 4c3007b0, and a first start of this release on the restored snapshot, would still fork |
| Believe one only if no other folder's mark was written later | Chosen. A machine with one validator upgrades with no doubt. Where several share a folder of marks, their first start counts as a reboot |

Each signature costs two more writes of 256 bytes to memory. Another user or another `HALYARD_RUNTIME_DIR` has other marks, and so counts as another machine.
The last rule leaves out a record that has signed nothing, since `init` makes several of those in a row.

## Tests

`TestARecordThatAMoveLeftBehindIsDoubted` and `TestAnEarlierReleasesMarkCountsUnlessTheKeyMayHaveMoved`.

The tester's script moves three of four in one stop. Since [bug 1010](../consensus/bug-1010-witness-missed-the-handover.md) that takes one go-ahead, as their copies could be old ones. So it is run as a copy that gives one after the move, and none after the rollback.

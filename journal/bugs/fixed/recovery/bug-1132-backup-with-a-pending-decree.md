# Bug 1132: a backup made during a notice seats validators that the restored chain never decreed

**Status: fixed.** The test of the fixes to signing found it.

All disks were lost, the copy was from before a decree, and one backup was from its notice. A plain go-ahead was taken. At the lost charter's height consensus changed seats, though the ledger had no such decree, and clients could check no block from then on.

## Cause

The engine takes its validators from the proof of the seats, pending changes included. But the guard was told only of the proof's handovers, and not of the signed header that proves a pending change.

## Fix

`Record.LastDecided` gives the guard the newest block in the proof, of either kind. So the go-ahead is refused, and the operators give those blocks up by the manual ([bug 1131](bug-1131-given-up-seats-come-back.md)).
A node whose ledger reaches that height without the change also stops, and names the file.

It costs such a restore one more stop of all validators. [Bug 1134](bug-1134-backup-with-given-up-seats.md) is what is left.

## Tests

`TestTheProofOfAPendingChangeShowsADecidedBlock` and `TestAChangeThatWasGivenUpIsNeverMade`.

The tester's script answers a refusal with `--give-up`, which overrides no proof of seats. A copy that requires the refusal, and then takes the manual's steps for giving up, passes with one such backup. So does its control.

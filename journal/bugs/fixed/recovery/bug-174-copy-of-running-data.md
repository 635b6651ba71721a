# Bug 174: a copy of a running validator's data was set aside as damaged

**Status: fixed.**

## How it showed

A tester of the operator's tools copied `data/` with `tar` while the validator ran, which the guide did not forbid. Two of four copies gave
`it has blocks 1 to 79 and its state is at 79, but the ledger is at 80`, and the validator started empty. Such a copy matters only when it is the last one, so that breaks P3.

## Cause

`tar` read `engine` before `archive`, so the archive was the newer. The engine called that damage, since no crash can bring it about.

## Fix

If the archive is ahead, the engine lands on the archive's newest block, much as after a jump (`engine/restore.go`). The archive has that block's signed header, and the node first checks that
it gives the ledger's root (`node/restore.go`). Otherwise the data is damaged as before. The engine's older blocks stay. The record of signatures and the sign guard are untouched, so a validator that has signed above the copy still waits.

Rebuilding the archive from the engine's blocks was rejected: it would drop the newest blocks, and is impossible after a jump or with `keep_blocks`.

No start can mend a copy that lacks files which the node deleted meanwhile. So the guide now [stops the node for the copy](../../../../docs/operating/runbook.md#backups).

## Cost

The engine has only the commit of the block on which it lands, so a peer can neither fetch that block from it nor jump to it. If nobody else has the block, the chain stays halted
until [the other validators are given the archive](../../../../docs/operating/runbook.md#only-a-backup-is-left) too. A quorum of them is enough if their records are intact, and otherwise all need it. A validator's archive has no transactions, so those of the blocks between must come from a peer.

## Tests

`TestTheChainResumesFromACopyOfARunningValidator` and `TestARestoredLedgerMustBeTheOneThatItsCommitProves` in `internal/node`, and `TestConsensusGoesOnFromACommitAlone` in `internal/consensus/engine/comet`.
`TestTheOperatingGuide` runs the two new steps under load. The tester's script now starts from four copies of four.

## Attempts to break the fix

A second tester used four real validators, and found three bugs: [189](bug-189-older-engine-leaves-a-hole.md), which this fix had caused, [190](bug-190-restore-discards-old-blocks.md) and [192](../storage/bug-192-fills-without-transactions.md).

With the first two fixed, two runs under load spoiled one validator's data 37 times. The fault was drawn from these: `data/engine` lost or older, its journal cut or changed, and an older `data/` or `data/engine` unpacked over the present one.
A third of the time another validator was down too, or the start was killed and repeated. The validator landed on its archive 30 times, and set its data aside 5 times.
There was no fork and no listed lie, and at the end all four served every block, its transactions, every receipt and the same history.
The chains were of 550 blocks, so the engine never had tables of any size, and no power was cut. The tests of the two restores fail with the fix undone, and the test of the proof without the check of the root.

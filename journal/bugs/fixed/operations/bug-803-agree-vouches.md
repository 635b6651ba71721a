# Bug 803: `upgrade agree` vouched for a restored volume, and the chain forked

**Status: fixed.**

The test of restores found it. Three of four validators restored snapshots from the first upgrade's stop, in new containers. They could start only after
`upgrade agree`, then trusted their old records, and replaced about 34 blocks.

## Cause

Agreeing also vouched for the record, if it had no mark and was younger than the machine's uptime. Neither shows that the key has not signed since.

## Fix

Only `upgrade agree --vouch` vouches. The guide gives that flag in the stop, and leaves it out for a late or restored node. A devnet that upgrades itself never vouches.
No better guess is possible, since a new container has no memory of the key.

A script that agrees without the flag now leaves its validator as after a reboot. If a quorum does so, the chain [waits for go-aheads](../../../decisions/consensus/who-sits.md).
So the tester's script is run as a copy that vouches in the upgrade's stop, and not after the restore.

## Test

`TestAgreeingVouchesForARecordOnlyIfAskedTo`.

# Bug 1133: an upgrade after going back is taken for a snapshot

**Status: fixed.** The test of the fixes to signing found it.

A validator upgraded from 4c3007b0, went back, and upgraded again. It doubted its record, so one crash among four halted the chain.

## Cause

4c3007b0 keeps only the folder's mark. The key's mark went on naming the record from before.

## Fix

The key's mark also has the last step that the key signed. A record is believed if it has a later one, its folder's mark names it, and no other folder's mark is newer.
Comparing the dates of the two marks was set aside: starting the old release on a folder that a move had left behind would redeem that folder's old record.

As at a first upgrade, the record is still doubted if another validator that shares the folder of marks has signed since.

## Tests

`TestAnUpgradeAfterGoingBackKeepsTheRecord`. `TestGoingBackDoesNotRedeemARecordThatAMoveLeftBehind` guards the other side.

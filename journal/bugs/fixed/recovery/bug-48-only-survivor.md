# Bug 48: the chain stays halted beside a survivor that has the whole ledger

**Status: fixed.**

## How it showed

It was found by our reviews of recovery and of the project's own records.

Three validators of four lost their disks. The fourth had pruned its old blocks, or had once jumped over them. The chain never went on.

## Cause

A ledger needed f+1 offers, though a committed block gives its root.

## Fix

Every fetched ledger is now checked against its block: the header's root, or for an empty block the root in CometBFT's header. A validator that cannot get its next
block takes a ledger from one peer. Such peers were tried in turn, the smallest offer first, until [bug 141](bug-141-liars-hold-up-a-survivors-ledger.md).

## Cost

The block is fetched before the ledger, and the ledger is hashed once more. Each liar can waste a download of up to 512 MiB for each of an honest peer's.

## Tests

`TestAWipedQuorumRecoversFromItsOnlySurvivor` and `TestTheChainResumesFromOneSurvivorThatHasPrunedItsBlocks`. The adversary no longer excuses this halt.

## Attempts to break the fix

A liar that offered a ledger before any honest peer had written one was chosen every time, and kept the validator out for good. That is [bug 123](bug-123-liar-offers-its-ledger-first.md), which is fixed.

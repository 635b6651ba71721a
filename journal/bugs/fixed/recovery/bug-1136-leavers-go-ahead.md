# Bug 1136: a retiring validator's go-ahead resumes the chain for only one block

**Status: fixed.**

The test of the fixes to signing found it. Every machine reboots one block before a handover, and the operator whose seat retires gives the go-ahead.
The handover commits, and the chain halts again. Nothing is lost: `halyard status` asks for a second go-ahead, which resumes it. If an operator who stays gives the first, one is enough.

## Cause

`Guard.boundForgotten` sets no bound past the last height of its validators, so the others are still in doubt after the handover. Their only intact peer then has no power, so they have no witness.

## Fix

To carry any witness over the handover would not be safe. A leaver that is merely intact may have helped to decide it, and its successors may have gone on and been rolled back.
A go-ahead says more: that the open height was never decided. So nothing above it was signed, and the doubt ends with that height.

No message had to change. A peer that answers first in doubt and then intact, from one height, has taken a go-ahead (`Guard.noticeGoAhead`). It counts only if a quorum was in doubt, so liars alone cannot stage it.
Such peers, with intact ones that have no lock, must have a third of the power. A validator that starts only after the go-aheads misses them, but those that signed the handover are its witnesses afterwards.

## Test

`TestALeaversGoAheadLastsBeyondTheHandover`, whose control has leavers that are merely intact.

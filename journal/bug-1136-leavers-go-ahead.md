# Bug 1136: a retiring validator's go-ahead resumes the chain for only one block

**Status: open.**

The test of the fixes to signing found it. Every machine reboots one block before a handover, and the operator whose seat retires gives the go-ahead.
The handover commits, and the chain halts again. Nothing is lost: `halyard status` asks for a second go-ahead, which resumes it. If an operator who stays gives the first, one is enough.

## Cause

`Guard.boundForgotten` sets no bound past the last height of its validators, so the others are still in doubt after the handover. Their only intact peer then has no power, and `hasWitness` fails.

## Why it is not fixed

`Guard.Succeed` could carry the witness over the handover. That was considered and not built, since it is not plainly safe.
A witness says that it signed no later handover. A retired one would have signed none, whatever its successors went on to do.
So successors that went back to snapshots could take an intact leaver's word, and sign a second chain. A fix must tell an operator's go-ahead from a record that is merely intact, and a peer's answer does not.

## Test

`TestALeaversGoAheadLastsBeyondTheHandover`, which is marked as expected to fail.

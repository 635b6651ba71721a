# Bug 126: liars that pretend to lag keep every cut 4 s old

**Status: fixed.**

## How it showed

By reading the fix of [bug 14](../recovery/bug-14-liars-and-a-lost-disk.md), and then in a test of the rule alone. No network was attacked so.

Among 4, 7, 10 or any 3f+1, liars that advertise nothing leave just 2f+1 that keep up, so a laggard seems to be needed. They could then begin the wait for laggards with a block that fails and an empty one.
They could prolong it for ever, with an old cut that few had signed, or by backdating their cuts so that the next honest block seemed slow. Every order and cancel then committed 4 s late, though no honest validator lagged.

## Cause

Any committed block counted as a sign that a laggard was needed, whoever had made it. And a block's slowness was counted from its parent's cut, whose time the parent's maker chooses.

## Fix

A block neither begins nor prolongs the wait if a quorum keeps up without its maker (`witness/laggards.go`). With at most f faults that is so for every liar, whatever it advertises.
Where a laggard is really needed, it is not so for the honest validators that keep up, and their blocks count as before.

A block is slow if it commits 2.5 s after its parent did, by the validator's own clock.

## Cost

No format changes. If the empty block that would begin a needed wait is a laggard's, another round fails first. That was not measured.

Liars can still begin the wait by making an honest proposer's block empty after a stall, and prolong it by 5 s with each stall of 2.5 s. Both take wasted turns, for which they are passed over.

## Tests

`TestALiarThatPretendsToLagCannotMakeCutsOld` in `internal/orders/witness`.

## Attempts to break the fix

With the rule about a block's maker undone, its test fails.
The rest was only read: liars that pretend to lag, and liars that pretend to keep up where a laggard is really needed, in which case an honest maker's block still begins the wait. Nothing was found beyond what is under Cost.

# Bug 1619: a shrink that overtakes a stop's replacement ends both stops

**Status: open.** The test of protocol 3 saw it once, and a test of the matcher repeats it. The fix of [bug 834](bug-834-shrink-called-done.md) brought it, in protocol 3 only. Every outcome is reported truly.

**How it shows.** A trader replaces a stop, and shrinks the new one without waiting. In that order the shrink is refused, since a stop cannot be shrunk. If it comes a block earlier, it is `done`. The replacement then ends the old stop, and is cancelled on arrival.
So a validator that holds the replacement back can remove a stop, but only of a trader who has sent such a shrink.

**Cause.** `replace` runs its cancel before `shrinkOnArrival` finds that the new order cannot be placed.

**A fix to try.** None has been tried. In protocol 3, let `endsGuardForNothing` also hold for a replacement of fixed size that a shrink has overtaken, with the same rule in the model. Repeats of the replacement must spare the old stop too, and so must one whose old stop is still on its way.
The old stop could then fill more than the shrink asked, as it can when its replacement expires.

**The expected failure.** `TestAShrinkThatOvertakesAStopsReplacementLeavesAStop`.

# Bug 1654: a new disk filled more slowly than the chain grew, if its peers used a bucket

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it showed.** With buckets at 60 ms a request, a wiped validator got 2.3 old blocks a second where the chain made 4, and did not vote meanwhile.

**Cause.** A peer read each value of each block in a round trip of its own.

**Fix.** After three reads of a volume, each below the last, the node reads the MiB that ends with the value, and gives later ones from that. Each is still checked against its own hash. Anything that fails is read alone, and only such a read finds a loss.

**Cost.** Up to 8 MiB for each kind of volume. A client that goes down through old blocks makes the node read up to a MiB more than it needs, and for 10 s may be answered from a store that has since failed. Large blocks and very slow stores gain little: that is [bug 1656](bug-1656-large-blocks-from-a-slow-store.md).

**Tests.** `TestAWalkDownTheStoredValuesTakesFewRoundTrips` and `TestAWrongByteThatWasReadAheadIsFound` in internal/store/volume.

# Bug 2321: a copy that the node was lending stopped a go-ahead

**Status: fixed.** Found by CI, before any release.

After `halyard restore --archive` the node keeps the copy open to take its blocks. `halyard recover` then could not read it, and refused the go-ahead.

**Cause.** Pebble locks a database even to read it. The search had moved out of the node, which used to share its open copies.

**Fix.** A copy is opened with no lock.

**Tests.** `TestACopyThatIsBeingSalvagedKeepsNoReaderOut`, and `TestTheChainResumesFromACopyOfARunningValidator`.

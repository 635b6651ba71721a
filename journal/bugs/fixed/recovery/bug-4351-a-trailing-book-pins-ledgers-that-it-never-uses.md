# Bug 4351: a trailing book pinned ledgers that it never used

**Status: fixed.** A reading of the code found it, after a run on separate machines in which a trailing validator had reached 8 GiB.

**How it showed.** Only as memory, of which its share was not measured. Half a second of a crash in prices pins 50 MB of ledger, and twelve ledgers were kept whatever their size.

**Cause.** They were the newest eight, and every sixteenth of the last 64. A book that is far behind reaches none of those before they are dropped. Since protocol 4 a snapshot brings its own ledger, so nothing needs the older ones.

**Fix.** The book is kept the ledgers of its next two blocks, and of more while all pin about 256 MB, as reckoned from their fills. Besides those there are only the newest and the one that peers are offered (`replica/ledgers.go`). Protocol 3 keeps every sixteenth, as before.

**Test.** `TestABookThatTrailsPinsFewLedgers`, which had required the twelve, now requires these.

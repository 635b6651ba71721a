# Bug 1841: a start syncs every saved cut in turn

**Status: fixed.** After two minutes of trading and a crash of all, on disks whose syncs take 20 ms, no block came for 12 to 13.5 s.

**The cause.** A killed process may have written a cut and not synced it, so a start synced each of some 500 files.

**The fix.** The log is now segments, and one is synced before the next begins. So a start syncs only the newest. An earlier release's files are synced side by side. The same run now has a block after 2.2 s.

**The test.** `TestAStartSyncsOneSegment`.

# Bug 1442: a received cancel was ignored, since its key expired during a restart of all

**Status: fixed.** It broke P51 and P52.

The test of the core found it. A trading key with 6 s to live cancelled its owner's quotes in a halt. All validators were killed, and were back 8 s later. The saved cancels missed the first block, which alone still heeds such a key, and the quotes filled.

**Cause.** The receipt asked only that the key last for 1.25 s more.

**Fix, cost and tests.** Those of [bug 1310](bug-1310-revocation-overtakes-a-cancel.md).

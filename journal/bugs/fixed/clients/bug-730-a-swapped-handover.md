# Bug 730: a peer could swap a handover in a node's file

**Status: fixed.** It broke P280. Found by reading, after [bug 682](../ordering/bug-682-a-forged-detour.md), and shown by `TestRetiredKeysCannotSwapAHandoverThatANodeHolds`.

**The cause.** A node holds its handovers against the charters, so no detour gets in. But retired keys can sign a second handover at the same height, to the same heirs.
An answer with such a one, and with true news of a later decree, was written to the file before it was compared with the handovers in memory, and refused.
After a restart the node served the false one. If it was the newest, the node traced old blocks from it too.

**The fix.** A node keeps the handovers that it holds, and takes only the rest of an answer. To refuse the answer before saving would have been as safe.
But a node that had been given a second handover at its first start could then never have learned from an honest peer again.

# Bug 1204: after state sync, blocks with a change of seats could not be given up

**Status: fixed.** The test of the operator's tools found it.

The validators changed once before the last copy of `data/`, and once after it. Every disk was lost, one validator was restored from the copy, and the others jumped to its ledger.
After the steps for giving up blocks, every go-ahead was still refused, as in [bug 1131](bug-1131-given-up-seats-come-back.md).

**Cause.** After a jump over a handover, `Record.Cover` gave the archive the whole proof, with the lost change in it.

**Fix.** It now waits until the ledger has passed every block that the proof shows.

**What it costs.** Until then that archive does not prove its own signers. A node that has nothing else asks its peers, or needs the file of the node from which the ledger came.

**Test.** `TestAJumpGivesTheArchiveNoProofOfLaterBlocks`. The tester's script is run as a copy that gives two go-aheads, as [bug 1010](../consensus/bug-1010-witness-missed-the-handover.md) requires.

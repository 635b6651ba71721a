# Bug 923: liars or funded accounts can make blocks cancel-only

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** Blocks are cancel-only while f+1 reports say that cancels are backed up. So f liars need only one honest lane with a backlog, and a hundred funded accounts can make that backlog in an overload. It lasts about 20 s, and then a tenth of the time. Stops and liquidations wait. A few hundred accounts can also fill a busy validator's room for cancels of orders that it has not seen.

**An attempt that failed.** We gave a backlog that under a quorum reports only the 10 s that a lone one gets after a halt. The expected failure then passes, but liars still stop trading for 10 s and then for a tenth of the time.
And a true backlog in 20 to 40 of 60 lanes loses half of its protection, so `TestTheWaitForOneLaneCountsInTheLongestSpell` fails. That trades a stall for stale fills, and was not kept.

**Why no rule can tell the two apart.** Take f+1 honest lanes whose cancels are backed up. Now let f of them be liars with funded accounts, which send the same batches and reports. Every block is the same, and so is its mode.
That also rules out going by the backlog that cuts show. Whatever protects f+1 honest lanes can be claimed by f liars and one.

**The expected failure.** `TestLiarsAndOneBusyLaneDoNotStopTrading` gets a spell of 22 s. It does not show the flood of early cancels.

## With floors

The spells stay, since [floors](../../decisions/consensus/voting-by-floors.md) protect only cancels that have a receipt, and an overload is when receipts stop. So the bound is as it was: about 22 s at a stretch, and a tenth of all time.
What has gone is the wait of up to 10 s after a halt, which one liar could get by feigning a backlog.

## With protocol 5

The spells are unchanged, and the expected failure stands. Two things around them differ. When a spell ends, liquidations and vaults' closings [stay near the index](../fixed/ordering/bug-3909-cancels-get-too-little-time-after-a-halt.md) as stops do, so whoever forced it cannot buy them with a far bid.
And one liar can again stretch the pause after a halt to 10 s, but only if a quorum was truly lost. To weigh late cancels by equity was not tried.

# Bug 113: Blocks that keep taking over 5 s stay cancel-only

**Status: fixed.**

Slow blocks that also leave a backlog in the lanes are still cancel-only until it has drained. That is what is left of [bug 127](../../open/bug-127-starved-hosts.md).

## How it showed

In [the check of the promises](../../../runs/reviews/earlier-checks-of-promises.md), other work left some networks about a third of the processor time that they needed.
In `audit/one-machine` (13 validators, seed 936003) blocks came 3.6 s apart at the median and often over 5 s. For 87 s none could trade, although at most f were faulty.
That breaks P53 and P40. Liquidations and stops waited too. No answer was wrong, and trading resumed when the hosts were faster. The check before had met it once, in `overload`.

## Cause

A gap of over `halt_gap_us` between cuts counted as a halt, and started the 20 s of cancel-only blocks afresh (`Mode.Next` in `internal/core/budget`). The rule could not tell slow blocks from one halt after another.

Two more rules would each have kept slow blocks from trading. A block that was cancel-only for backed-up cancels counted as at most 1.25 s, so at a pace of 12.5 s the allowance never ran out.
And a lane took no orders while its oldest batch was over 5 s old, which is always if a block commits that long after its cut.

## Fix

A long gap on its own is a halt, as before. A further one of up to 20 s, which begins within 20 s of the last, is only a slow block if that block shows that cancels flowed meanwhile.
It must carry a quorum's reports from the last 2 s before its cut, and none of those may say *unsettled*. A validator says that for 3 s after its start or after a quorum has been silent for 1.5 s,
and for up to 15 s while no later cut has committed or cancels from then still come. A report follows the cancels that entered its lane before it, and a block applies cancels first.

So if a third of the validators are killed, paused or cut off, cancel-only blocks still follow, unless the first cut comes over 15 s after a quorum is back.
A validator that restarts among slow blocks witnesses no cut that reports from before its start could make ordinary.

Cancel-only blocks now count for their real length, but for the first after any halt. A block that takes all of a lane's batches opens the lane for another 5 s.
After a long gap a lane spends a fifth of its rate, so that what it takes fits in the next block, whose reports are then fresh.

## Cost

A report's last byte is now a set of flags, and the ledger's state has one more time. So validators of different versions cannot share a chain.

A slow block is an ordinary one: it may fill a quote whose cancel came in the last 2 s before its cut, or is in a lane outside the quorum, within what P51 allows.
If every long gap were called a halt, P52 and P53 could not both hold. Backed-up cancels now protect slow blocks for 20 s, where they had longer.

**So P52 is now read more narrowly than it was written.** It covers every first gap of over 5 s, every gap of over 20 s, and every gap in which a quorum fell silent, but not a further gap through which a quorum kept gossiping.
P51 is unchanged, but it covers only a lane's quota, and at the peak a lane takes more than that in 5 s. A lying proposer can leave the rest of up to f honest lanes out of a slow block, as it always could after a gap of 4.9 s.
A slow block also starts no reopening, though lanes take no quotes after 5 s without a block. Blocks that keep coming over 20 s apart never trade.

## Tests

- `TestSlowBlocksAreNotCancelOnlyForEver` passes. `TestOnlyAQuorumsFreshAndSettledReportsTellASlowBlockFromAHalt` shows each condition, and `TestBackedUpCancelsHoldSlowBlocksNoLongerThanPromptOnes` the allowance.
- `internal/orders/admission/halts_test.go` has the lane's part, and `TestARestartAmongSlowBlocksOutlastsTheReportsFromBefore` the witness's.
- `make adversary ARGS=-extra=crawl` runs whole validators whose every match takes over 5 s, and requires fills in each 30 s. Six seeds passed.
- The lab, the audit and the storm let a block trade after a long gap only if they find those reports in its body. The lab did not check such blocks at all before.

## Attempts to break the fix

Four ways to trade too early after a further gap were shown and closed, and the fix above is told as it now stands. A second real halt was charged to the allowance for backed-up cancels, so one of 19 s left them 1 s of it (`TestASecondHaltLeavesAsMuchProtectionAsTheFirst`),
and a gap that cost more than was left traded at once, although all said that cancels were backed up (`TestAFurtherGapDoesNotTradeWhileAllSayThatCancelsAreBackedUp`, `TestAVeryLongGapIsAlwaysAHalt`).
A real halt passed for a slow block if its first cut came 3 s after the quorum was back (`TestAValidatorIsUnsettledUntilACutHasEndedTheHalt`), or if clocks had been stepped back ([bug 133](../consensus/bug-133-silence-after-a-clock-step.md)).
Reading found no way for replay or a jump to give another mode, which rests only on the state and the block's body.

## Halts in a row, and P53

The storm's `flicker` cuts the power of every validator five times in 23 s, and its check of P53 failed there on every build. P53 has always assumed at most f faults, but that check did not.
We considered ending the period after 20 s whatever happens. That would break P52 after the last halt, and fill quotes whose cancels were still queued, so the rule stays.
The check now counts from the last halt in which no quorum could vote, as the lab's checker does from any halt. Long gaps that liars or slow hosts cause still count as one stretch.

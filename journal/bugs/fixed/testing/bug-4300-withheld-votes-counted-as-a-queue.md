# Bug 4300: The lab's tables blamed a queue for the votes that liars withheld

**Status: fixed.** It was in the lab, and no validator was at fault.

## How it showed

It was found by the developer who worked on large blocks. With 19 liars of 60, `time.md` gave 86 ms a block to "computing: prevotes, and their queues", and 58 to precommits, on hosts that used under two of their four cores.
The like of that, 106 ms in a crash, had been taken as a reason to [bound a proposer's direct copies](../../../decisions/consensus/one-pass-over-a-block.md#a-bound-on-direct-copies).

## Cause

The table works out when a validator would have had a quorum if only distance delayed the votes, and calls the rest computing. A liar traces a vote when it signs it, and may then not send it. Such votes made a quorum seem early.

| From the quorum that distance allows to the real one, median / p90 in ms | With the liars' votes | Without |
|---|---|---|
| 60 validators with stalling liars: prevotes | 81 / 177 | 9 / 29 |
| The same: precommits | 64 / 101 | 5 / 18 |
| 16 validators in a crash with liars, of which some vote: prevotes | 21 / 71 | −38 / 2 |

## Fix

During a lie the table leaves the liars' votes out, if that comes nearer to when the validator had its quorum. The time goes to waiting for others' votes, and to sending.
The limits still count every validator that traced a vote, so they are too low beside liars that withhold theirs. The shares of computing that earlier entries give for runs with liars are too high.

## Test

`TestVotesThatLiarsWithholdAreNotBlamedOnAQueue` in `lab/judge/timing`.

# Stops in a book that is reopening

Status: current.

Makers can cancel in cancel-only blocks but not quote. So the first ordinary block may have no bid, and an IOC stop-loss that had waited fired into the empty book and ended.
Anyone who could bring about such blocks could so end another's stop. [The third review](../../runs/reviews/third-money-review.md) saw this by reading, and [the fourth](../../runs/reviews/fourth-money-review.md) showed it with a test.

**The rule.** For 5 s from the first ordinary block, a trigger that would end with `no_liquidity` or `outside_band` stays armed with what is left of it.
It takes the path of a trigger that a full block cuts short. The ledger's head gains one time, so its encoding and its root changed. Voters check fills as before.

| Option | Verdict |
|---|---|
| Hold every stop back for a few seconds more | It would cost most in a real crash, when quotes are there and prices are moving |
| Never end a stop that finds no quote | An IOC would no longer be one, and such stops would pile up in every block |
| Count the seconds from the last cancel-only block | One slow block would use them up before any maker could see that the book had reopened |
| **Count 5 s from the first ordinary block** | Chosen. A longer gap between two blocks is a halt, which starts the count again. We did not measure how soon real makers return |

The review's suggestion needed three additions:

- **`outside_band` counts too.** An empty book often still has a far-off bid. If that is within the stop's limit but beyond the band, it ended the stop just as no bid did.
- **A stop with nothing to take pays no step.** Otherwise 16,384 that wait would use the block's steps again in each block, and hold up one that can fill.
  The bound of 262,144 due triggers in a block limits this work, which decodes no order.
- **An entry does not wait.** Its exits are armed when it ends. If it stayed armed with a part filled, and the index moved back, that part would have no stop-loss.

## How it was checked

The thief's referee, the lab's checker and the audit each work out the 5 s from the headers. Each excuses a due trigger only in that time, and only if the book had nothing for it
within its limit and the band. Each now fails a trigger that ends unfilled in that time. The matcher's model has the rule, and two new seeds with halts. It had never met a cancel-only block before.

| Run | Result |
|---|---|
| The thief on the old rule, 5,000 blocks from seed 61000000 | An honest stop ended in 19 of 20 games |
| The thief on the new rule, 40,000 blocks from 61000000 and 100,000 from 62000000 | None of 560 games failed. A stop waited for quotes 12,248 times |
| `workloads/audit/halts.toml` with `--validators 4 --scale 0.005 --variety 4` | The lab's checker found no promise broken |
| The same on 7 validators, with 12 guests for the audit | Neither checker found one broken. The audit saw a trigger wait for quotes 5 times |

Both real runs missed the lab's target that the last phase is normal, with 93.5% accepted. That phase begins at the moment at which the partition ends. We did not run the old rule beside them.

The audit's stored record, from a real run of the old rule, failed the new check: one stop had ended unfilled just after a halt. It was made anew from the same file and seed.
The new record has no order that was dropped with `cancel_only`, so the test that needs one now forges it. That test still fails if the audit stops looking at the header.

## What remains

- A stop still ends if no maker is back within the 5 s, or if the only quote within the band is so poor that its account cannot afford the fill (`insufficient_margin`).
- A stop takes a poor quote at once, as far off as its limit and the band allow. It does not wait for a better one.
- A fill-or-kill trigger that meets too few lots pays its steps again in each block of the 5 s.

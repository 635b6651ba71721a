# Bug 83: checks that are weaker than their promises

**Status: partly fixed.**

## How it showed

A review read the checkers beside the documents. Fourteen checks passed things that their promises forbid, and two tests could skip themselves.

## Cause

The checks had been fitted to the system. Some excused a bug that was known, and some measured a thing that was easy to see in place of the thing promised.

## Fix

| Check | Now |
|---|---|
| `trading`, in the lab, the simulator and the adversary | Never 30 s without a block in which an order can fill, beside the 15 s for a cut. Cuts that each follow a halt no longer pass, nor does a spell of 50 s. The audit already wanted a fill in every 15 s |
| `recovers`, in the lab and the adversary | Cancel-only blocks do not count towards the pace |
| `recovers`, in the lab | It also judges every 10 s from 60 s after the last fault of any kind. A fault that ends with a lie no longer keeps that lie from being judged |
| The audit's `cancels_pass` | `rate_limited` is forbidden too, and so is `catching_up` for a cancel that the account itself signed. `unknown_outcome` means that the cancel was taken |
| The audit's `current` | An answer must take in every block that the audit held when it asked. It had allowed four blocks and 5 s, and the book eight blocks more. An observer keeps 5 s once a validator has lied |
| Resets and lost outcomes, in the lab and the audit | Only a lost disk excuses them, since [bug 9](bug-09-restart-drops-orders.md). Now that disk must also have been lost in the 60 s before the last cut, or later |
| `same_chain` | Every validator must serve every block's transactions, since [bug 7](bug-07-replaced-disks.md) |
| The simulator's liveness, and the adversary's disasters | Their excuses went with [bug 38](bug-38-too-few-books.md), [bug 48](bug-48-only-survivor.md) and [bug 1](bug-01-lost-disks-fork.md) |
| The two tests that skipped themselves | See [bug 84](bug-84-false-alarms.md) |

The audit's test record was made again, because the stricter `cancels_pass` rightly failed the old one: it held a refusal of [bug 71](bug-71-cancel-after-halt.md).

### Still open

- **`recovers` is content with half of the usual pace.** Validators that share a machine vary too much for more. It needs a measure of the machine's own load.
- **A stall of under 15 s passes,** even if it lasts exactly as long as a fault that should be tolerated.
- **`priority` does not see the order of two accounts within a block.** That order is now drawn by lot ([bug 72](bug-72-backdated-stamps.md)), and neither checker repeats the draw.
- **`TestBlockSpaceIsSharedFairlyAndStaysLevel`** lets a lane be starved above its quota, as the protocol does.
- **`fair_drops` and `triggers` keep their excuses** for waiting stops, late exits, slices and isolated guests. So does the thief for cancel-only blocks within 20 s of a halt.
- **No run with at most f liars reaches the voters' own checks of fills,** since the certificate is refused first.

## Cost

None to the validator. No run of 60 validators was part of this change.

## Tests

Each of these violations passed the checker as it was before.

- `TestTradingTakesBlocksInWhichAnOrderCanFill` and `TestTheUsualPaceMustReturnAndLast`, in `lab/checker`.
- The corruptions "a disk that was lost long ago" in `TestEveryCorruptionIsCaught`.
- In the audit's `TestACorruptRecordBreaksItsPromise`: two refusals of a cancel, two answers that are a second old, and a reset for disks that were lost long ago.

The simulator catches the planted bug `cancel-only-for-35-s` by its new rule. The adversary's new rule has no planted bug of its own.

Expected to fail, for the first two open points: `TestALastingLossOfAThirdOfThePaceIsCaught` and `TestAStallForTheWholeOfAShortFaultIsCaught`.

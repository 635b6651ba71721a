# Bug 223: on hosts that are short of processors, the defences against liars kept a network slow

**Status: fixed.**

It was caused by the fixes of bugs [44](../consensus/bug-44-turns-in-a-row.md) and [114](bug-114-relay-hides-a-cancel.md).

## How it showed

CI found it: `make faults` broke one promise on eb65996, which had passed the same test an hour before. The links were late by a median of 174 ms where they are usually late by 3, so the machine was short of processors.
Only the end of that output was kept, and it does not name the promise.

A developer then ran the same workload and seed on 16 cores, which is two thirds of what it asks for. All three runs broke `recovers` (P47): 10 s after the last lie, 0.1 to 0.3 blocks a second could trade,
against 1.1 to 1.6 before the faults. One also had no block for 16 s (P39). On the same cores, 8a411e6 passed three runs of three. So the fault was in the code since, though nothing proves that it is the one that CI met.

## Cause

A starved network loses turns with no liar's help. Each lost turn then set off defences that lost the next.

- **Gossip hurried for two minutes after any lost turn.** Adverts became nearly half of all messages, and each had 60 tips to be looked up.
- **Careful cuts kept a row going.** In a row, proposers read only what has spread. On slow hosts such a cut is over a second old, which does not end the row. A row also shortens the deadline, and passes over whoever made the last block.
- **Honest lanes were held back** for having come late once. A cut that leaves out 750 ms of such a lane has 250 ms to spare, so witnesses refused it as not level.
- **The deadline stayed at 450 ms** through ten overdue turns in a row. Each of those proposers was then passed over, which costs a round of votes at every height.
- **A question about the present polled all validators every 250 ms** while it waited, also when it waited only for a slow block. That was up to half of the messages in a stall.

## Fix

A validator now knows when its host is *starved*: it has waited for a core twice as long as it ran (`gossip/starved.go`). It then does not put lost turns down to liars.
It knows no row, takes no careful cuts, holds back and chases no lane, does not hurry, sends half of its adverts, and allows a proposer at least 900 ms. The rules by which it witnesses and votes are unchanged.

Three changes hold on every host, and leave it further from starving:

- Outside a row, gossip hurries only in the eight turns before a careful proposer's.
- A poll is not repeated if no answer could lower its index, and each wait before a repeat is twice the last.
- A lane remembers its last 16 linked batches side by side, so an advert's tips are nearly all found without a lookup.

**The lab had a fault too.** Its relays ran ahead of the validators only where Linux shares the processors among sessions, which it does not in a control group. With that taken away on a full machine,
the links were late by a median of 234 ms, and the other figures were close to CI's too. Each relay now asks for a higher priority (`favour` in `lab/run/link/fleet.go`), which needs root. No limit, workload or seed changed.
The lab also ends its output with the promises that broke.

## What the runs showed

Each is one run of `make faults`, beside other work on the machine. Where a share of the cores was taken, a real-time program took it from each core, every 6 ms.

| Machine | Code | Blocks a second: before the faults, after the lies | Links late by, median | Promises |
|---|---|---|---|---|
| 16 cores | 8a411e6, three runs | 1.7 to 2.0, 1.1 to 1.7 | 2 ms | kept |
| 16 cores | eb65996, three runs | 1.1 to 1.6, 0.1 to 0.3 | 3 ms | broken in each |
| 16 cores | with the fix | 1.4, 1.5 | 2 ms | kept |
| 14 cores | with the fix | 1.4, 0.7 | 2 ms | kept, with nothing to spare |
| 32 cores less 45% | eb65996 | 1.6, 0.0 | 6 ms | three broken |
| 32 cores less 45% | with the fix | 1.6, 1.5 | 5 ms | kept |
| 32 cores less 30%, relays with no priority | with the fix | 0.2, 0.4 | 234 ms | kept, by the luck of a slow start |
| 32 cores less 40%, relays with only the new priority | with the fix | 1.6, 1.6 | 6 ms | kept |

So the test needs about 14 cores' worth of processor time. With less it will still fail.

## What was tried

Those three changes alone did not help on 16 cores. Nor did turning off the hurry alone, since careful cuts are then older still. The last two causes were found in runs with the first two removed.

## Cost

A starved validator is as open to liars as it was before bug 44's fix: they can spoil its turns, and have it passed over. If most validators are starved, each liar in a row gets 900 ms or more in place of 450,
so the 15 s of bug 44 do not hold there. Its adverts are 600 ms apart, so a proposer may learn later of a batch that only it holds. No safety rule rests on any of this.

A question whose poll was lost twice waits up to a second for the next, where it waited 250 ms. Each lane holds 768 more bytes. No format changed.

## Tests

- `make faults` on 16 cores (`taskset -c 0-15 make faults`) is the case that showed it. It is not in CI in that form.
- `TestAStarvedValidatorDoesNotPutLostTurnsDownToLiars` and `TestGossipHurriesOnlyBeforeACarefulProposersTurn` in `internal/consensus/conduct`, and those of `internal/orders/gossip/starved_test.go`.
- `TestAQuestionThatWaitsOnlyForItsBlockAsksNoMore`, `TestUnansweredPollsAreRepeatedLessAndLessOften` and `TestALostAnswerIsAskedForAgainThoughALiarHasGivenAnIndex`.
- `TestTheUpcomingProposersLeaveOutThoseWhoArePassedOver` and `TestABatchIsLackedUntilItIsLinkedAndOnceItHasGone` check the two new lookups.

## Attempts to break the fix

A tester who did not write it read it, and ran the following.

- **A stranger can make a validator count as starved.** That is [bug 233](bug-233-flood-looks-like-starvation.md#attempts-to-break-the-fix), whose first fix did not stop it, and a part of which is open.
- The workload of `make faults` ran with 19 validators on five cores, which is the share of 60 on 16: once with a part of the second fix of bug 233, and once with all of it.
  Every promise was kept, with 3.1 and 3.0 blocks a second before the faults, and 2.8 and 2.9 after the lies.
  The links were late by a median of 2 ms. Four honest validators were watched for 70 s of each, and were starved throughout.
- One of four real validators had 40 spinning programs on its two cores. It counted as starved within a second, and the chain kept its pace.
- The slower polls gave no old answer, in the runs of [bug 230](../api/bug-230-late-refusal-in-a-halt.md#attempts-to-break-the-fix).
- Five parts were undone in turn, and a test failed for each: being starved in `gossip`, the same in `conduct`, hurrying only before a careful turn, not repeating a poll that is final, and the doubled wait.

The lab's change is [as strict](../../../tests/changed-tests.md#the-labs-change-for-bug-223). The first case, 60 validators on 16 cores, was not rerun for want of cores, and the small runs were not repeated with the fix undone.
Nor were the two new lookups undone, or liars in a row set against starved validators.

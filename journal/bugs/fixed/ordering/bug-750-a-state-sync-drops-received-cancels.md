# Bug 750: a validator that reconnects and then jumps loses cancels that it has just received

**Status: fixed.** It broke P51.

**How it showed.** `boundaries,survivor,damage,store --local-blocks 64 --round-trip 2ms --seconds 130 --sync-after 32`, seed 718544, on d0952aca.
Validator 1 was cut off from 20.5 s to 22.9 s, in which the others made 46 blocks. Its process stayed up, and its links were whole from then on.

| Time | What happened |
|---|---|
| To 22.83 s | It said `received` to cancels, which committed in block 296 |
| 22.89 to 23.04 s | It said `received` to four cancels and a shrink. Two of those cancels' orders rested until they expired, 4 s later |
| From 23.17 s | It said `unknown_outcome` |
| 23.9 s | It logged that it held its own lane back, since a cut had waited 1.3 s for it |
| 24.3 s | It fetched the ledger of height 288, and started its parts again |

**The cause.** A jump builds every part again, and nothing passed from the old publisher to the new one.
The first guess was that its newest batches had reached no peer. The record points to admission instead. The two lost cancels named orders that were 298 and 103 ms old, placed during the cut,
and the others named orders of 1.5 s or more. Its ledger was cancel-only, so a cancel whose order it had not heard was kept as an early one. The jump threw that shelf away.
Either place loses cancels, and so do the two queues and the standby.

| Option | |
|---|---|
| Say `unknown_outcome` sooner | The validator did not know that it was behind. Any limit on silence leaves a window, and would put every short halt's cancels in doubt |
| Jump only once the lane has drained | An early cancel may be kept for 35 s, and the chain may be waiting for this validator |
| Keep the publisher | It would also keep a summary of the old book, and placements that are stale |
| **Give the next life every cancel that may not have committed** | Chosen. It leaves out the placements, and the batches that the fetched ledger has read. A signature that was unchecked is still checked first |

A new life has no book, so it takes each of them for useful, as it does any that a trader sends then. After a jump in an overload, its lane so carries some seconds of early cancels that end nothing. That cost was not measured.

The cancels are no longer lost, but one that is received while links are still being redialled can commit over 1.25 s later. That is the stated limit on short splits, and the storm would still report it.

`TestACancelThatOnlyOneValidatorHasOutlivesItsStateSync` runs four validators, and fails if nothing is inherited. `TestACancelOutlivesAStateSyncWhereverItWaits` tries each place in admission.

**Its reach.** The validator had to be far enough behind to jump, and not yet know it. With 50 ms blocks and `state_sync_after = 32`, a cut of 1.6 s does that.
With the defaults a jump takes a minute's absence, and a validator says `unknown_outcome` after a few seconds of that. It has not been seen with the defaults.

## A report of the same seed that is no loss

On 1f560224 the storm called one more cancel lost. It was late by the storm's count of blocks, and in time by P51.

| After the cancel was sent | What happened |
|---|---|
| -1.5 s | Its account sent another cancel to two validators, this one among them |
| 11 ms | The validator said `received`. Blocks were cancel-only |
| 496 ms | The cut of block 2146, the first that was not cancel-only |
| 547 ms | That of 2147, the twelfth since, which is the storm's limit |
| 598 ms | That of 2148, in which the cancel ended its order |

After a copy, a validator holds one of the account's envelopes on trial, and in cancel-only blocks that must be a cancel. It takes over after 450 ms and a tick or two.
The logs do not show a trial, but `TestACancelOnTrialIsSoonCarriedIfNoOtherLaneHasIt` gets the same delay from the same steps.

P51 allows 1.25 s. The storm allows 12 blocks, which at 50 ms are 0.6 s, and the full 1.25 s only while blocks are cancel-only. Neither the storm nor the hold was changed.
A shorter hold would make copies on slow links, and without trials in cancel-only blocks every copy would be carried when there is least room.

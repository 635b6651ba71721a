# Bug 750: a validator that reconnects and then jumps loses cancels that it has just received

**Status: open.** It breaks P51. The orders stay open, and no answer is false: "received" promises no outcome, and the native clients send a cancel until a block has it.

**How it showed.** `boundaries,survivor,damage,store --local-blocks 64 --round-trip 2ms --seconds 130 --sync-after 32`, seed 718544, on d0952aca.
Validator 1 was cut off from 20.5 s to 22.9 s, in which the others made 46 blocks. Its process stayed up, and its links were whole from then on.

| Time | What happened |
|---|---|
| To 22.83 s | It said `received` to cancels, which committed in block 296 |
| 22.89 to 23.04 s | It said `received` to four cancels and a shrink. Two of those cancels' orders rested until they expired, 4 s later |
| From 23.17 s | It said `unknown_outcome` |
| 23.9 s | It logged that it held its own lane back, since a cut had waited 1.3 s for it |
| 24.3 s | It fetched the ledger of height 288, and started its parts again |

**The likely cause,** which was not confirmed: its newest batches had reached no peer when the jump replaced its gossip, and nothing carries them into the next run.

**Its reach.** The validator must be far enough behind to jump, and not yet know that it is behind. With 50 ms blocks and `state_sync_after = 32`, a cut of 1.6 s does that.
With the defaults a jump takes a minute's absence, and a validator says `unknown_outcome` after a few seconds of that. It has not been seen with the defaults.

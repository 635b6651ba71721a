# Bug 751: when one disk of four survives, the first block can take over 10 s

**Status: fixed.** It broke P39 as the storm judges it, which allows no time for starting. It was well within P42's 60 s, and nothing was lost.

**How it showed.** `boundaries,boundaries,survivor,observers,store --observers 2 --local-blocks 64 --seconds 150 --delay 10`, seed 824187, on four cores of a busy machine.
Three validators started with nothing but their keys. The next block came after 10.4 s on d0952aca, and after 10.2 s and 10.5 s with a draft of [the rescue](../../../decisions/recovery/rescuing-the-past.md). A later run passed, by chance.

## Where the time went

| Step | Of 10.2 s | Of 10.5 s |
|---|---|---|
| Until the three have jumped | 6.6 s | 4.6 s |
| Until the first has the book | 2.1 s | 3.0 s |
| Until the survivor's turn ends as `overdue`, and the next commits | 1.5 s | 2.9 s |

**The jump.** In the first gap they were fewer than `state_sync_after` blocks behind, and the survivor's engine lacked block 1. So each waited 5 s for that block before it asked for a ledger.
Now a validator with no orders asks once every peer has said that it lacks the block, and the chain has stood for 3 s. That alone takes the time from start to jump from 6.4 s to 4.4 s.
Asking at once was not tried. The survivor offers its head only after those 3 s.

**The turn.** The survivor's request to witness came before the others had books. They dropped it, and nobody asks twice. Now a desk keeps the request until the book comes, for 5 s at most,
and then makes every check as before. In one run the survivor's block so committed 67 ms after the first book had come.

**A wrong guess** was that this would always save the turn. After a short gap a validator witnesses no cut from the first 2 s since its start, which could pass for a slow block and not for a halt (`witness/restart.go`).
A build that logged its reasons showed that refusal, of a cut that was taken 0.46 s after the start. The guard protects makers' cancels, and stays.
So the survivor's first turn may still be lost, which costs up to 1.4 s after the book has come. Its second, as in the gap of 10.5 s, comes late enough.

No rule on signing was touched.

## With both changes

Each ran once, on three or four cores of a busy machine.

| Run | Longest wait for a block | Verdict |
|---|---|---|
| Seed 824187 | 8.0 s | Passed |
| Its first 45 s, on the build that logged | 7.5 s | Passed |
| Seed 718544 | 6.6 s, where it had been 8.1 s | **P96,** [as before](../../../decisions/recovery/rescuing-the-past.md#the-two-seeds-with-the-fix): only the wiped validators ever had the finished orders of 4.7 s |

The times grow with the ledger and the book, which were small.

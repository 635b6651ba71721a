# Bug 1882: account states held up every socket's feed

**Status: fixed.** Found by a test of 4,000 sockets that each followed their own `webData2`, with blocks of 50 ms. A bystander's fills came 4 s late, it got no book for 15 s, and nothing said so.

**Cause.** The feed's one loop gave accounts' states 25 ms of each block, whatever the interval, and did not count their encoding, which costs more. Once it was 4 s behind, every state that it made was too old to send.

**Fix.** The budget counts the encoding, and is at most a tenth of the interval. What is left over no longer waits for luck in a later block: a goroutine of its own makes each in turn (`hlapi/overflow.go`).

One very large account can still take the loop beyond its budget, once in a block.

**Test.** `TestAccountStatesBeyondABlocksBudgetHoldUpNoEventsAndStillCome`.

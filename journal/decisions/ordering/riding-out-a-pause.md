# Riding out a pause

Status: current. It adds to [the window](window-by-what-commits.md) and to [backups](backups.md).

## The problem

On 60 machines, the crash of 19 at the peak made one block take 3.2 s, and 600,000 refusals followed. In a large fall 2.5 million cancels were sent again and carried twice.
On one machine, `pauses.toml` (7 validators, scale 0.15, a capacity in proportion) refused 24,000 messages in the phase with a freeze of 4 s, and 522 takers never filled.

Nothing is short in such a pause. At the peak four cores carry 170,000 units a second of a budget of 560,000, so 4 s of backlog is 1.2 s of the budget. Four things refused all the same:

1. The window counted the backlog, and then took the gap for a sign that blocks carry less.
2. A lane refused whatever it could not pay for in 0.3 s at a share that is a second or two old. A quiet lane that inherits a large maker is short of that at once.
3. A silent third closed every lane after 1.5 s.
4. Each of those marked the time as trouble, after which every order over 0.75 s old was refused, and so every retry.

## The design

All four had one fault: they could not tell a queue that will go from one that lasts. That is the question which CoDel asks of a router's queue, and its answer serves: look at the duration, and not at the size.

| Where | The rule | File |
|---|---|---|
| The window | A gap that is over twice the recent ones is a hiccup. It teaches nothing, and what comes in it does not count, if the window had room | `budget/hiccup.go` |
| The window and the cut | They are held to what the book can match, by the share of its time that it spends on that | `budget/matching.go` |
| The lane | While the network has had room, a lane queues 4 s of its share for up to 8 s, and is not overloaded | `admission/patience.go` |
| A silence | Orders wait in that same queue, until a second after it at most. Cancels go on, and so do the post-only orders beside them | `admission/route.go` |
| A retry | One with a cancel, which another lane has, is held until blocks have read past its time, if this lane's receipts are late too | `admission/retries.go` |

No rule of the ledger changed, so this works under protocol 3 too.

| Set aside | Why |
|---|---|
| A reserve of 4 s that opens whole after a gap of 750 ms, and refills over 30 s | Blocks in an overload reach such gaps too, and cancels would then wait 4 s longer. An excuse that grows with the gap, measured against recent gaps, needs no bank |
| More credit for quiet lanes, and a dead lane's rate for the living | They are rules of the ledger, and give liars more to put ahead of cancels. In the model the queue suffices for a maker with 5% of the peak on the quietest lane |
| A halt gap of 6 s | A running network cannot change it. Admission instead allows a cut 1.5 s to commit before it calls a gap a halt |
| Accounts take turns in the queue, so that a burst delays only its sender | The envelopes of one stream must keep their order. **So a funded flood can delay one lane's orders until its share has grown, which is about a second** |
| Hold a retry only if a floor has reached the first copy | Then the first copy has a receipt, and there is no retry |
| Carry held orders when a silence turns into a halt, so that they get an outcome | They would spend the credit that the halt's cancels need. They are dropped |

**What a held retry costs.** A liar that shows a cancel and keeps it from blocks delays its retry, but only while blocks are slow, and by no more than they trail. No receipt is given meanwhile.

## Wrong guesses

- **That orders could be held until a later cut had committed,** as the lane had been closed until then. With larger cuts that took over 5 s on full cores, and the model lost 717 orders that it had taken. The hold now ends by the clock.
- **That a full budget always means an overload.** What has waited comes all at once, filled the budget for a moment, and ended the lanes' patience. In a hiccup only the window counts.
- A validator that woke shed its sockets' orders, because its wait to find itself current counted as their wait for its processor.

## What the first version made worse

`big-crash.toml` ran once on 60 machines of 8 cores without AVX-512, before and after it, with the round's other changes. Those hosts match about 430,000 units a second, so its falls are a true overload.
More was accepted, 70% against 54%. But the longest block went from 4.7 to 7.4 s, and stale fills from 0.04% to **2.27%** in the phase with the crash of nine.

- The match was the limit while cores were idle, so the window trusted the budget, and stood at 0.9 to 1.8 million. Cuts had the largest size, took 1.2 s to match, and lost rounds.
- A lost round of 3.6 s was then a hiccup, and excused up to 1.9 million more. The backlog reached 2.8 million.
- In the height of 7.4 s that followed, the busiest lanes spent their credit, and their cancels waited at the origin, answered `unknown_outcome`. Validator 59's did so from 67.5 s, and it was crashed at 72 s.
  The lab's clients send again only their last 2 s, so those cancels were lost, and their quotes stayed. The first stale fill of each later phase is such a cancel, sent to 59 and answered by no other. The other 5,577 were not traced one by one.

So the window now goes by the book's measured time, an excuse needs room, and a lane that has spent its credit says `slow`. In the model of `TestASlowMatchKeepsCutsAndTheBacklogSmallThoughCoresAreIdle` a match then takes under 0.8 s, and work waits under 2.5 s.
Retries were at first carried as soon as a pause became a halt, which is when most come. **These repairs had not run on 60 machines when this was written.**

## What it gains

`TestOrdinaryTroubleAtThePeakLosesNothing` has the real budget, window and queue among 60 lanes, with spare and with full cores. Its 14 cases refuse nothing, and commit all within 3 s more than the gap.

| With one rule switched off | Cases that fail | Envelopes refused in them |
|---|---|---|
| No hiccups | 10 | 170,631 |
| No patience | 3 | 3,531 |
| A silence closes the lane | 4 | 109,394 |

**On real processes,** on a busy machine: 7 validators at scale 0.15, two crashed and then a third frozen for 4 s. Each is one run. The first froze two, and had a longer phase.

| | Messages refused for want of room | Takers never filled | Stale fills |
|---|---|---|---|
| Before | 24,045 | 522 | none |
| After, in a phase of 13 s | 14; 20 | 1; not read | none |
| With the repairs, and the whole of `pauses.toml` | 134 | none | none |

Those of the second row were retries over 5 s old, or came just as a lane's queue was full. In one more run of the last build there were 59, all at the frozen validator, which had read them over 0.3 s before it could check them.
**The lab still calls that phase not sustained, with 97 to 98% accepted.** No receipt can be given without a quorum, so an envelope with a cancel is answered `unknown_outcome`.
If its order is then overtaken by its own cancel, the record cannot show that the order was carried. A build that logged every refusal and drop had none for those.

With over two thirds frozen, the others stop being current after 4 s from the last block, and refuse with `catching_up`. So do the last moments of a freeze of two among four.

## Two promises, restored

That work had weakened two promises, and nothing showed that it had to.

| It had become | Now | The test, which failed before |
|---|---|---|
| Held orders left one second after a silence, though cancels from it might still be in sockets. Before, they were refused until a later cut had committed | They wait for that cut for as long as cancels that were signed in the silence still enter any lane, and half a second more | `TestAnOrderFromAPauseWaitsWhileCancelsFromItStillCome` |
| A held retry could fall behind its account's later orders | The account's next envelope without a cancel releases it first. One with a cancel could always go ahead | `TestAHeldRetryStaysAheadOfItsAccountsLaterOrders` |

The lanes themselves show that sockets are being read, so the first needs no new message. Old nonces can prolong the wait only until that cut, which is what the old rule always did.
**It is still a little weaker than that rule:** a validator that brings no such cancel for half a second, a second after it woke, is taken to have none left.

The second costs a copy of what a client had unanswered when it really moves. A cancel that is only sent on to a second validator is still held.
To hold the later orders behind the retry would have saved that copy, and cost them a block or two.

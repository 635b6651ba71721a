# Telling a slow network from a bad validator

Status: current.

## The problem

In a large fall on 60 validators, 2.5 million cancels were answered `unknown_outcome` and sent again, and clients moved 139,000 times.
Reading the clients showed where that came from.

| Who | What it did when every validator was slow | Verdict |
|---|---|---|
| Both SDKs, following blocks | Asked one other validator, and stayed if that had no newer block | Right already |
| Both SDKs, a cancel with a receipt | Sent a backup every 2 s, which a validator holds back | Right already |
| Both SDKs, a cancel in doubt | Sent it to three validators at once, and then on at 0.1 to 1.6 s. **Each of those carried it in its lane,** so about eight copies went to all 60 in a slow spell of 5 s | The cause |
| Both SDKs, any busy answer | Moved the session, with no bound | The cause of the moves |
| Observers | Sent again only once a cut had left it out, or 2 s later, with waits that double | Right already |
| The lab's shared clients | Moved after 2 s with no block or no answer, and sent their last 2 s again, even in a halt | The figures above are mostly theirs |

## The rule

No single answer tells the two cases apart, and a liar could give any. Only trying others does. So **the moves are paced, and a cancel in doubt follows the client.**
A client may leave three busy validators at once, and earns one more move in 10 s. A cancel in doubt goes at once to each validator that the client moves to. Otherwise it waits as a received one does.

In the outbox's own test, 80 cancels in 8 s of doubt among 60 validators make 83 offers that a lane would carry, and 3 moves.

| Option | Why not |
|---|---|
| A new answer, "the network is slow" | A liar would say it to keep its victims. It can still be added as a hint |
| Longer pauses for each cancel | The first three copies are most of the load, and a client with one bad validator needs them |
| Counting busy answers since the last receipt | In an overload cancels are received while orders are refused, so the count never grows |
| One pace for `slow` receipts too | Those say that this validator is worse than the others, which is the evidence that is wanted. With 20 of 60 slow, 1.2% of clients would have stayed 10 s with one |

**The cost.** A client that meets four bad validators in a row waits 2 s for a cancel's next offer, where it waited 0.1 s. A liar could already cost it as much, by saying "received".

The lab's shared clients now stay while no validator has shown a newer block. One account in each 2 s moves all the same, which stands for the SDKs' second opinions.
They keep requests for 5 s and not 3, so that a taker which waited out a slow block can still be sent again.

# Not waiting for a proposer that will not propose

Status: replaced by [the rota](the-rota.md).

## The problem

CometBFT waits 3 s for each proposal. On the bare engine with 19 of 60 down, the longest gap between blocks was 12.0 s, and 1.8 s
when it was told who was down. Halyard has to find that out for itself.

## What was tried

1. **Down means silent on the control connection for 2 s.** With 19 of 60 killed (one machine, scale 0.05), the longest gap was
   1.3 s. The wrong guess was that this would be enough. When the 19 came *back*, the gap was 6.0 s and fill p99 6.5 s: a
   validator that is catching up answers keepalives, and proposes nothing.
2. **Also: no request for witnesses within 1 s of the block falling due.** That request is a proposer's first act, and it goes to
   everyone, so it is a heartbeat of exactly the right kind. It covers validators that are frozen, catching up or stalling on
   purpose. The same restart then gave a longest gap of 2.8 s, on a busier machine.
3. **Also: a penalty** of 2 minutes for letting a whole timeout run out after asking, and of 10 for a proven lie.

All three are kept, in `internal/consensus/conduct`. A validator that is catching up also says so to its peers, which spares the 1 s.

## The wrong guess: that a wrong judgement is harmless

At first each validator acted on its own judgement, since that is only an early nil prevote. On 60 machines at the peak with 19
killed, blocks then came up to 6.5 s apart and half of the crossing orders never filled. With 41 up, a block needs all 41 prevotes,
so one validator that suspects the proposer fails the round for everyone, and slow blocks breed more suspicion. (The logs of that
run had no rounds in them, so this is inferred: no proposal was late or empty, and the gaps were those of 20 quick rounds.)

Now validators tell each other whom they suspect, a bit each, and act only on a majority. The longest gap in the same phase fell to
2.8 s. Being down, which everyone sees alike, still needs no majority.

A silent proposer gets back in by asking in a turn that was passed over. If a third of the power is under the overdue penalty, the
trouble cannot be theirs alone, and it is lifted from all.

## Making it free

At first a passed-over round still took two exchanges of nil votes, 350 ms or more. CometBFT moves the rotation one step a height
whatever the round, so k faulty neighbours cost k(k+1)/2 such rounds in each cycle. At the peak with 19 down, gaps reached 3.1 s and p99 5.2 s.

| Option | Verdict |
|---|---|
| Change voting power, to move the order of proposers | Not tried: it also moves the fault threshold. Dropping 19 slow honest validators leaves 19 liars in a set of 41 |
| Sign the next height's nil votes before this one is decided | Not tried: a signer that goes forward cannot come back for a later round of this height |
| Jump to round k with one timeout | Wrong on reading: CometBFT would move the rotation by one step, not k |
| Precommit nil and go on, with no prevote | Wrong on reading: whoever judged otherwise never sees a quorum of prevotes, and waits for ever |
| **Cast both votes and go on, without waiting for anyone's** (f5ef45a) | Kept. It is Tendermint with timeouts of zero, so safety is untouched |

The witness round is begun by the first proposer who will be waited for, so the overlap survives a run of dead ones too. With 19 of 60
down on one machine (scale 0.01) the longest gap was 637 ms.

Timed alternately on a quiet machine: 31 validators in five regions, scale 0.02, 10 of them crashed for 30 s. All else that changed between the commits is included.

| | Fill p99, ms | Longest gap, ms |
|---|---|---|
| a7791c3 | 1,737; 1,550; 1,467; and 1,460; 1,908; 1,464 | 1,074; 871; 831; and 874; 1,186; 885 |
| 070c0c3, and then 004a141 | 1,168; 1,180; 1,186; and 1,158; 1,180; 1,169 | 448; 470; 378; and 399; 434; 403 |

**The wrong guess was that it stays live because it is safe.** Two reviews by others found six ways to stall it, none of which the
tests or the simulator had seen, since the simulator models rounds and does not run CometBFT (e17f8c0, 8888ba2; [the review](../../runs/reviews/fault-test-review.md)).
The worst: votes were signed faster than they were logged, so with f down a crash of the rest halted the chain for good, in three loops of three.

## A validator whose book trails stands aside

With 19 down and 20 lagging, half of the turns fall to a laggard, which borrows a cut. It is also the last to receive each block, so
its round began only as the block before committed. The logs showed it: cuts 20 to 90 ms *after* the last commit, and heights of 1.9 s.
Once passing over was free, a laggard could simply say "not me" in the bit that it already sends. That needed runs of up to two
thirds of the rounds to be passed over, in place of one third. Borrowing remains for lags under a second.

## What is left

Liars who have not yet been caught, and whose turns are in a row, each get one full timeout. Jumping further after each failed round was
considered and not built: any fixed pattern only tells them where to stand, and a random one needs every round to be skippable.
Later, [the order of turns was drawn](order-of-turns.md), so that they cannot choose to be in a row.

# Not waiting for a proposer that will not propose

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

All three are kept, in `internal/conduct`. A validator that is catching up also says so to its peers, which spares the 1 s.

## The wrong guess: that a wrong judgement is harmless

At first each validator acted on its own judgement, since that is only an early nil prevote. On 60 machines at the peak with 19
killed, blocks then came up to 6.5 s apart and half of the crossing orders never filled. With 41 up, a block needs all 41 prevotes,
so one validator that suspects the proposer fails the round for everyone, and slow blocks breed more suspicion. (The logs of that
run had no rounds in them, so this is inferred: no proposal was late or empty, and the gaps were those of 20 quick rounds.)

Now validators tell each other whom they suspect, a bit each, and act only on a majority. The longest gap in the same phase fell to
2.8 s. Being down, which everyone sees alike, still needs no majority.

## What passing over costs

It costs one round of two vote exchanges, and after n/3 rounds at one height nobody is
passed over. A silent proposer gets back in by asking in a turn that was passed over. If a third of the power is under the overdue
penalty, the trouble cannot be theirs alone, and it is lifted from all.

Changing voting power would move the order of proposers and spare even that round. It was not tried: it also moves the fault
threshold, and dropping 19 slow honest validators leaves 19 liars in a set of 41.

## What is left

CometBFT moves the rotation one step a height whatever the round, so k faulty neighbours in the order cost k(k+1)/2 quick rounds
in each cycle, and the worst height has k.

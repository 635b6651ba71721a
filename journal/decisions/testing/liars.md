# Liars, and what they found

Status: current.

All runs had 13 validators (7 for the first twin) on one shared 32-core machine whose load average was between 30 and 400, one run a
figure. Differences of less than a factor of two mean little. The final figures are in
[docs/guarantees.md](../../../docs/internals/attacks.md).

## How to build a liar

| Option | Verdict |
|---|---|
| Flags in the validator | Ruled out: lying code would ship |
| A proxy on the wire | It would have to end three kinds of encrypted link, and has no book to forge a block from |
| A second implementation | It would drift from the first, and fail for reasons of its own |
| The real validator, with taps between its parts | Chosen. Only this one was built |

CometBFT's state machine stays honest inside a liar. The tap drops its messages and signs others, so nothing is forked.

The risk is a liar that fails for the wrong reason, or does not lie at all. What we met:

- A change to the validator's start-up lost the two mesh taps. Runs passed with excellent latency, and only the report's
  "0 attempts" gave it away. A test now requires attempts through every tap.
- With f liars every false fill dies at the certificate, which shows nothing of the other checks. So one workload has f+1, and a unit
  test requires each forgery to fail with exactly its own refusal.
- A liar is heard once. The first run made 20 proposals with eight behaviours, and voters rejected only 4, one for each liar. Hence the
  deck of moves, and a report that counts what voters read apart from what was tried.
- Lies spoil each other. `false_report` drove away the liars' clients, after which `drop_orders` had nothing to drop.
- Backdated stamps make a liar's own admission control think it is overloaded: it refused 66 messages. A better liar would not.

## What broke

**Withheld batches stopped trading for 17.7 s**, which the checker reported as a broken promise (4 lying, 4 lagging). A validator took
itself to be behind if f+1 peers advertised a batch that it lacked. Four liars and the one honest peer that they confided in made five,
so current validators borrowed cuts, and the quickest lender was a liar with a cut that nobody could read. The comment said "liars alone
cannot make it true", which was so, and not enough.

| Change | Longest wait for a cut in that phase |
|---|---|
| None | 10.3 s |
| A cheated borrower keeps to a proven lender (33936d1) | 17.7 s, in a run beside the first |
| And: behind only for lacking f+1 origins' lanes; peers that advertise and do not serve are asked last (bf842ce) | 9.2 s; 3.3 s later, with 250 ms blocks |
| And: an unproven lender's cut is given up after 900 ms | 10.3 s. No gain, so never committed |

So the new choice of lender has no measured gain at this size, and its first version was worse (7 empty blocks against 2), because it
did not blame a lender when the early round was cut short. It stays on reasoning: by the old rule a borrower must be cheated by each of
19 liars in turn, and by the new one about twice. Asking for a result in doubling numbers is likewise unmeasured.

What is left is a witness that alone holds a liar's batch, and refuses the cut without it. Its logs showed such batches 1.3 to 2.3 s old,
against a tolerance of 1.25 s. Counting adverts cannot tell this from a proposer that hides an honest lane: either way about 20 claim
the batch and about 40 do not. A longer tolerance would lengthen the time for which a cancel can be hidden. Not solved.

**Two copies of a validator had honest cuts refused** (over 20 refusals in 20 s, all for the liars' lanes). We had expected double votes.
Instead the copies wrote two incarnations of one lane, and adverts tell only of the later, so a gap in the earlier one is never repaired.
A superseded incarnation no longer counts against a cut (b7d1f54). The twin is a weak liar: it starts with an empty disk and nobody
dials it. `equivocate` is the strong form of the same fault.

**A proposer could waste every turn** by stopping just short of the timeout. Four in a row, each waiting 2 s and proposing nothing,
had 12 of 12 such blocks committed. With late blocks counted as overdue (8a60272), 4 of 31 were. The first version also penalised a
prompt empty block, but that takes no longer than the failed round that replaces it, so it was narrowed (0aa9db3). The first pass
still costs 10 s. We thought of skipping f turns after several empty blocks, and did not: a network that is only waiting for a reset
would then take 6 s over every height.

**The checker passed an unfair block.** Six liars of 13 skipped the best order by reporting it as cancelled, twelve validators stopped,
and the run exited 0. The checker asked only whether that order's owner ever sent a cancel, and nearly all do, later. It now asks
whether the cancel was signed before the block was seen, and a validator that stops always fails the run (758b253).

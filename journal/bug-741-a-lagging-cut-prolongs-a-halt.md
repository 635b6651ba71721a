# Bug 741: a cut that waits for laggards makes a slow block count as a halt

**Status: open.** It costs time, and gave no wrong answer.

**How it showed.** `make adversary SEED=3051006 ARGS='-extra=starved -validators=9'` fails with "no order could fill for 15s", at the same moment on d0952aca and on 35797932.
It was the one failure of 412 new seeds, of which 134 were of `starved`.

**The cause.** At two heights in a row, three liars each wasted a turn, so each block took 6.3 s.

1. The first such gap is always a halt, so its block was cancel-only.
2. The second would have counted as a slow block if its cut had read a quorum's reports from the last 2 s. But after three failed turns a proposer doubts the voters (`doubtVotersAfter`), and stops at what a laggard holds too.
   We logged that cut: it stopped 3.7 s back. So that gap was a halt as well, and the 15 s ran out before the next block.

**Its reach.** This scenario's liars never rest. In a real network each failed turn earns four minutes of rest.

**Options, none of them built.**

- Do not doubt the voters for turns that caught liars have wasted, since those say nothing of who saves batches. This needs no new protocol, but it changes which cuts `make faults` takes among liars and laggards, and was too late to prove on 60 validators.
- Accept older reports after a long gap. That changes the protocol, and weakens P52.

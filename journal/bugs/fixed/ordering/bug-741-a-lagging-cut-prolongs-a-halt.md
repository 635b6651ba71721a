# Bug 741: a cut that waits for laggards makes a slow block count as a halt

**Status: fixed.** It cost time, and gave no wrong answer.

**How it showed.** `make adversary SEED=3051006 ARGS='-extra=starved -validators=9'` failed with "no order could fill for 15s", at the same moment on d0952aca and on 35797932.
It was the one failure of 412 new seeds, of which 134 were of `starved`.

**The cause.** At two heights in a row, three liars each wasted a turn, so each block took 6.3 s. The powers are unequal in this seed, so three of nine are within f.

1. The first such gap is always a halt, so its block was cancel-only.
2. The second would have counted as a slow block if its cut had read a quorum's reports from the last 2 s. But after three failed turns a proposer doubted the voters (`doubtVotersAfter`), and stopped at what a laggard held too.
   We logged that cut: it stopped 3.7 s back. So that gap was a halt as well, and the 15 s ran out before the next block.

**Its reach.** This scenario's liars never rest. In a real network each failed turn earns four minutes of rest.

## The fix

Rounds of caught liars no longer count towards the doubt, since they say nothing of who saves batches. The rule for empty blocks already left them out, and both now use that count (`Outlook.Unexplained`).
Until a liar is caught, every cut is what it was. The seed keeps its history up to the second slow block, which now trades. `TestTurnsThatCaughtLiarsWasteCastNoDoubtOnTheVoters` fails without the fix.

## Options

We compared three rules in `starved` on 10 validators, where only f+1 honest ones keep up, so that the doubt matters. Temporary edits made the cases.
For "liars first", `drawRounds` gave the liars the first rounds of three heights in every six. The figures are seeds that failed.

| The liars | Turns | Count every failed round | Leave out caught liars' (chosen) | Count all, unless all are caught liars' |
|---|---|---|---|---|
| Vote | Liars first | 5 of 6 | 0 of 6 | 0 of 6 |
| Send no precommits, and no prevotes to laggards | Liars first | 5 of 6 | 0 of 6 | 0 of 6 |
| Send no votes from round 3 on | Liars first | 8 of 8 | 8 of 8 | 8 of 8 |
| Send no votes from round 3 on | As drawn | 2 of 12 | 1 of 12 | Not run |
| Send no votes from round 1 on | As drawn | 6 of 12 | 6 of 12 | Not run |

The third rule has one more condition, and gained nothing. The last three rows are [bug 742](../../open/bug-742-liars-that-stop-voting.md). Two more options were not built:

- Trust the voters only when a laggard's cut would turn a slow block into a halt. That would avoid part of the cost below, but is one more special case.
- Accept older reports after a long gap. That changes the protocol, and weakens P52.

## Cost

If only f+1 honest validators keep up, and liars waste three turns and then stop voting, the first honest turn now fails where it used to succeed.
In seeds of that kind which passed under both rules, the longest stall was from 0.5 s shorter to 3.9 s longer. Liars could already do the same after two wasted turns.

`faults-in-brief` ran on 60 validators, on 22 cores of an idle machine, old and new in turn. No run had a violation. The new tail under liars was longer in two runs of three, and so few runs cannot tell that from chance.

| | Longest wait for a fill, s | Fill p99 under liars, ms |
|---|---|---|
| Old | 4.1; 1.7; 1.6 | 2,346; 2,333; 1,911 |
| New | 1.8; 1.9; 2.7 | 2,013; 2,635; 3,147 |

## Other checks, one of which failed

`make test-adversary`, the 13 scenarios of `-row=60` and 124 new seeds passed. Of those seeds 40 were usual and 56 of `starved`, and each other `-extra` had at least four. `relapse` ran on 13 validators only.

**The one run of `faults-in-brief` on 13 validators broke `recovers`,** on four cores of a busy machine. It was not repeated. About 12 s after the last fault, one height took 5.9 s.
Its three failed rounds came before the fix can change a cut, and the fourth committed in 0.5 s. The time to match and save a cut had risen from under 0.1 s to about 1.1 s on several validators at once, while their use of the processor and their gossip stayed as they were.
A large test suite had just begun on the same disk. So we think that the disk stalled, but did not measure it.

That run also had 18 s without a cut and 20.6 s without a fill, while four validators were down and five lagged, which left only f with timely gossip. No liar had been caught yet, so the fix played no part. The checker did not count it as a violation.
A laggard refused one cut after another as not level, for leaving out batches of its own lane. We did not trace that further. A run of a1a8fd77 with seed 601394 had the same stall, for 16.4 s.

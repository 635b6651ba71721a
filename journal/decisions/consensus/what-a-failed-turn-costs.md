# What a failed turn costs

Status: current.

## The problem

Two workloads ran on separate machines in five regions. Times are a fill's p50 / p99, in ms.

| Run | Result | What the logs and traces showed |
|---|---|---|
| `crash-with-liars.toml`, on 16 of 8 cores, while f lie | 2,644 / never, with 7.4 s between fills | 8 of 38 heights lost a round. Two liars had second turns. One honest block was vetoed, which made a halt |
| `stalling-liars.toml`, on 60 of 4 cores | 929 / 1,709 | Eighteen liars that never vote each cost a round. The 19 would then hold nearly all of the 21 places for resting, and a starved honest host declined two turns |

**The limit.** A liar that votes looks honest until its turn, so its first turn costs the timeout and two crossings, about 0.6 s. Nothing need cost more: no second turn, no honest turn after it, and no match in vain.

## What was kept

| Change | By itself |
|---|---|
| A validator that over half of the power names as silent is unready (protocol 5). Reports already named such seats, for their pay | On 60 machines, the liars failed 4 rounds and not 18. The second run had 70 s of lies and the first 160 s, and all of those rounds came in the first 30 s |
| [A voter keeps a proposer's request for each of two heights](../../bugs/fixed/consensus/bug-4320-the-next-request-hides-a-cuts-age.md) | It removes the cause of that halt. Not timed |
| [And times its matches for both](../../bugs/fixed/consensus/bug-4325-no-time-for-a-second-height.md) | One seed of 16 had 15 s without a fill, and now none has |
| [Only a prompt absence shortens a rest](../../bugs/fixed/consensus/bug-4322-a-moment-of-lag-ends-a-rest.md), and [a slow proposer owns up](../../bugs/fixed/consensus/bug-4321-an-honest-strike-brings-liars-back.md) (protocol 5) | In the rota's model, an honest strike gives five resting liars at most one turn between them, and not one each |
| [Slow hosts rest before the makers of slow turns](../../bugs/fixed/consensus/bug-4324-slow-turns-crowd-out-slow-hosts.md) (protocol 5) | In the model such hosts open no height where they had opened 4 of 32. Not run on separate machines |
| [Careful cuts need two lost blocks](../../bugs/fixed/consensus/bug-4323-careful-cuts-with-no-cause.md) | Not timed. With it and much else, the calm after the lies was 597 / 909, against 577 / 838 before them |
| Round 1 names the opener's heavy cut again (protocol 5) | See below |

## Naming a cut again

In the worst height of the first run, the liar's cut had been matched everywhere, and so had the next on top of it. Both were thrown away for a cut of 2.6 s of orders, whose match took 0.8 to 1.2 s.

That had been set aside twice. "Every later order then waits for one more vote" is true only of light blocks, so a cut is reused only after a match of 125 ms.
"The floors rule it out" was true because a voter dated a cut from its own proposer's request. It now also takes the opener's, in round 1 only.
The promise is unchanged, since a request names its batches by hash, whoever sent it. Liars gain nothing, since round 1's proposer could always announce a cut during round 0.

The cut must read nothing that the proposer's own would not. That one rule covers batches that have not spread, and laggards.

The adversary's `abandoned` has matches that take 35 to 50% of the time that their cuts cover, and one liar that never rests. Each figure is the mean over the heights that it opened, in ms.

| | Heights | Reused | Between the commits | The oldest order's wait |
|---|---|---|---|---|
| 7 validators, 16 seeds: without | 257 | | 2,077 | 2,698 |
| With | 237 | 173 | 1,775 | 2,454 |
| 10 validators, 8 seeds, on an earlier model of a trailing book: without | 102 | | 2,211 | 2,826 |
| With | 85 | 77 | 1,622 | 2,239 |

Among 7 there were two halts with it and one without, so it is no cure for the worst heights: a liar that holds a heavy round for over 2.2 s leaves a cut that is too old.
**It has not been timed on separate machines.** There, most honest failures were of slow hosts that had named no cut.

**The cost.** A lying opener can tell its cut to round 1's proposer alone, whose block the voters then find too old. That comes out of the same two turns that liars can spoil of any validator, since one that loses cuts reuses none. No scenario plays this attack.

## Set aside, by reading

| Option | Why not |
|---|---|
| No strike for a failure that cost its height little time | It needs nobody's word. But in a crash the liars' rounds measured as cheap too, so their rests would have ranked below those for heavy blocks |
| The oldest strikes keep their places | It only moves the damage, to honest strikes that come before the lies |
| A liar that fails again takes its place back from the newest strike | Better in some orders of strikes, and worse in others |
| Reuse a cut only on a quorum's word | Liars supply a third of any quorum, so the attack above remains |
| Name a seat silent after 1 s, and not 5 | The same word decides its pay |
| Count the match once, and not also through par | A heavy round would end about one match sooner. But honest proposers' matches took up to three times the usual on real hosts, and needed that slack |
| The next proposer cuts as its own clock runs out | It saves one crossing for each stall. If the block then comes, every book has undone its match |

## Wrong guesses

- That no honest turn had failed in the first run, by one validator's log. That validator's own had: the four validators farthest from it took it for mute.
  It had voted at both heights before, so its votes were probably held up on those links, perhaps behind a large block. That was not traced, and two later runs had no such round.
  A proposer so wronged does not own up, and its strike can still push a liar out.
- That a short excused rest was enough. It ranked below every slow turn, and the next run showed those hosts failing again.
- That the lab needed no change. A liar that never votes now loses its turns before it may have told the lies that need one, which fails a run. It now votes every 3 s until they are told.
  That is also how a real liar evades the rule, and it then has one turn and a rest, as before.

## What is left

Bugs [742](../../bugs/open/bug-742-liars-that-stop-voting.md), [928](../../bugs/open/bug-928-first-height-of-a-fault.md) and [934](../../bugs/open/bug-934-liars-in-a-row.md) stay open: none of this shortens the first turn of a liar that has just voted.
In the second run on 60 machines two such turns came in a row as the lies began. That height took 2.45 s and held the whole slowest 1%, so the p99 was 2,194, and 1,357 from 10 s on.

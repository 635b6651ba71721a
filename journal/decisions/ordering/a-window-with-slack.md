# The window goes by the book's speed, and by what it has to spare

Status: current. It changes how [the window](window-by-what-commits.md) measures the book, and bounds what [a hiccup](riding-out-a-pause.md) excuses.

## The problem

On 16 machines of 8 cores, the falls of `crash-with-liars.toml` had 3% refused with no failed round and two cores idle. The chain committed all that it was given, and was back at its pace within three blocks of each slow one.
The lanes logged a backlog of 1.0 million against windows of 0.75 to 1.15 million. A refused taker waits 2 s and goes elsewhere, with its account's other requests, so those refusals were the slowest hundredth of the fills.

The window was 1.4 s of what the book matches, and took that speed from the share of time spent matching. That share was wrong in three ways.

- It counted matches that were thrown away, and the work that it was set against did not.
- It was read at each commit, which is just when the next match ends. A book that is busy for half of each second reads 62% then. The traces give 49% for the seconds in which the logs imply 54 to 79%.
- A wave of liquidations slows a few blocks whatever they read. Three in a row took 310 to 410 ms for 160,000 to 370,000 units, where a million usually take a second.

## What size of block gives the most fills

`budget/pipeline_test.go` has the real window in a loop with a model of the pipeline. Its times are fitted by eye to that run's traces: a million units take 1 s to match and 0.6 s to propose and check, two votes take 250 ms, and a liar's turn throws a match away and loses 1.1 s.
The crash offers 425,000 units a second. Each cell is one minute with a fixed window: the share that committed, the mean block in thousands of units, and the longest wait.

| Window, millions | 0.5 | 1 | 1.5 | 2 | 3 |
|---|---|---|---|---|---|
| Hosts 2.5 times as slow | 74%, 151, 1.6 s | 84%, 320, 2.9 s | 87%, 472, 4.2 s | 86%, 596, 5.6 s | 87%, 741, 7.7 s |
| 1.3 times, and every eighth turn lost | 61%, 169, 3.3 s | 75%, 253, 4.0 s | 90%, 312, 3.9 s | 99%, 351, 4.0 s | The same |
| Every third turn lost | 50%, 261, 3.2 s | 77%, 457, 3.7 s | 89%, 597, 4.2 s | 95%, 698, 4.6 s | 96%, 704, 4.6 s |
| Both 1.3 times and every third | 47%, 267, 3.5 s | 67%, 468, 4.3 s | 81%, 630, 5.0 s | 85%, 750, 5.5 s | 93%, 880, 7.1 s |

**There is no one best size.** When the book is the limit, blocks that match in 0.8 s give nearly all that there is, and more only lengthens the wait.
When turns are lost, a small window halves the fills and hardly shortens the wait, which is the lost turn's. Then the best block is all that came.
A proposer cannot choose a smaller one anyway, since floors make it read what is half a second old. So the window should be narrow just while the book is the limit.

## The rules

| Rule | Where |
|---|---|
| The speed is the work of the last four matches over their time, without the slowest. It is believed while they take 60 ms or more | `budget/matching.go` |
| A liquidation's fill counts as 5 units of that work, and a cancel-only block does not count | `replica/busy.go` |
| What the book could match beyond its load, at 70% of its time, counts six times more, until the window lasts 4 s | `budget/matching.go` |
| A slow book's window is 4 s too, while over half of the power reports that it matches for under two thirds of its time | `budget/strain.go` |
| A hiccup excuses only as much as leaves the whole backlog within 3 s of matching | `budget/hiccup.go` |

The rule of the reports came of a later run, on hosts of which four were robbed of over a core. A robbed one's book matched 278,000 a second beside another's 1,100,000, and it shed its own traders while blocks carried everything. The model has one book, so that rule is **not in the table, and has not run on real hosts.**

Each cell is 30 s of the model: the thousandths refused, and the longest wait in seconds.

| Slowness; turns lost | Before | All rules | Without the spare speed | Without the bound on hiccups |
|---|---|---|---|---|
| 1.65; none | 0, 1.4 | 0, 1.4 | 0, 1.4 | 0, 1.4 |
| 1.3; an eighth | 150, 3.4 | **0,** 3.4 | 108, 3.5 | 0, 3.4 |
| 1.65; an eighth | 288, 3.8 | 165, 4.0 | 248, 3.8 | 165, 4.0 |
| 1; a third | 102, 4.2 | **6,** 4.1 | 64, 4.1 | 2, 4.2 |
| 2.5; none | 256, 2.5 | 205, 2.3 | 216, 2.3 | 205, 2.3 |
| 2.5; a third | 571, 6.4 | 499, 7.4 | 555, 7.4 | 524, **10.7** |
| 4; none | 539, 4.8 | 504, 5.5 | 528, 4.2 | 488, 8.1 |
| 4; a third | 693, 9.8 | 676, 11.6 | 677, 9.1 | 547, **22.0** |

**The cost** is in the last three rows: when hosts suddenly become far slower, the longest wait is a sixth longer. No limit of an earlier test changed. Those tests now give the window each match's work and time, in place of its share.

## What lost, and wrong guesses

- **To learn nothing of the book in a hiccup,** as the window learns nothing of the flow. The first huge block of a steep overload is a hiccup too, so work then waited 6.7 s in `TestASlowMatchKeepsCutsAndTheBacklogSmallThoughCoresAreIdle`.
- **The spare speed on top of the old share** gave a wait of 18 s in the last row. A wider window more often "had room", so every lost turn was excused.
- **The fastest two or three of five to eight matches** ride out a longer wave, but learn late: the sixth row waited 10 to 14 s.
- **A wide window until it first fills, and a narrow one after.** It was not built. It would have passed the tests of dear work only because those never fill the wide one.
- **The median of the validators' strain,** in place of each one's own speed, is too coarse: it goes in steps of 19%. So it only opens the window.
- **A slip.** The speed was at first believed while the last second's work was a quarter of it. When a load ended, that set old work against the fixed cost of empty blocks, and closed the window for 3 s. A run of the lab showed it, and a run on 16 machines with that build shed 2,400 envelopes as its load began.
- I had expected the window to be what shed five times the peak. It shed next to nothing there: [the gate did](the-lanes-lock.md).

## What is left

The gain on real hosts is unproven. The one run with the first, third and last rules had other, robbed hosts, and 98.1% accepted in the falls.
With full cores the window is still 1.9 s of what blocks carried, and opens to the book's figure as soon as they are not quite full.
[Bug 952](../../bugs/open/bug-952-longer-blocks-in-a-crash.md) stays open. After an overload that loses a third of its turns, the model refuses a quarter to a half for 3 s more, while the backlog drains.

# Timing a cut by its parent's proposal, and words for all

Status: current, and extended by [timing by the polka](cutting-by-the-polka.md).

**The roofline** of a block is a proposal and two rounds of votes: 228 ms on the five regions of `peak.toml`, and 328 with 19 of 60 down. All else can overlap the vote before.

## What was kept

| Change | Why | In a model | By itself, on 60 hosts |
|---|---|---|---|
| A cut is timed from the coming of its parent's proposal, by the last votes on proposers of that region | The old rule went by the commit before, and guessed the next to 27 ms. This guesses it to 10, on the same traces | Calm fills 10 ms sooner | 10 ms sooner (standard error 6) |
| While a quarter of the power is not voting, witnesses give their word to all. A validator that gets a sketch before its own match is done asks a witness of its region for the body | A host that is robbed for a moment is late before it has asked for words | With 19 down, 70 ms sooner | 43 ms sooner (65): **not shown** |
| The outcomes that a vote waits for are written with no rests | They went through the writer for bulk files, which sleeps after every 512 KB | | The save is 1.6 ms shorter at the median (0.5), and 3.9 at the 90th percentile (1.3) |

The last column is of one run, in which every host switched each change on and off by its clock, every 6 s. Two runs in a row could not be compared, since the hosts' stolen time came in bursts.
The model replays the steps of [the first run](../../runs/measurements/a-third-missing-on-uneven-hosts.md), host by host, under other rules.

## What lost

| Design | Expected | Measured |
|---|---|---|
| [Nearer and quicker proposers](rest-the-costliest.patch): always rest those whose turns cost more than the median | 9 ms when calm, and 36 with 19 down | On robbed hosts 7 of 79 calm blocks needed a second round, against 1 of 93. A proposer's match took 162 ms, against 113. The costs are noisy, so rests for slowness displaced the rests for strain |
| [Two spare threads, and half a crew for the match of a host that trails](switches.patch), so that votes are first in line | A robbed host votes sooner | Nothing measurable. Its time is lost below the process, 25 to 50 ms at each of about ten steps |

The second patch also has the switches by which each change was measured.

## Not built

- **Cheaper steps of the vote.** Of the 31 ms that a cycle spends beyond distance, about 8 could go: send the block as it is signed, verify the last commit once, and tell gossip of a commit off the path.
- **A shorter wait for a batch** (21 ms). Each halving doubles the batches that all 60 must verify, and robbed hosts are short of just that.
- **Saving outcomes after the vote.** A committed block could then lose them in a power cut.

## Wrong guesses

- That the 778 ms of "words and proposal" with 20 lagging too was a fault. Exactly f+2 = 21 validators can witness then. So a block waits for the slowest of those 21 to match and save, and then for a crossing.
- That nearer proposers were worth much. A quorum spans four of the five regions, wherever the proposer is.

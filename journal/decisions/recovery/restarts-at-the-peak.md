# Restarts at the peak

Status: current.

**The question for separate machines.** How long does a validator of 4 cores take to come back under the peak, alone, with f others, and with all, and do the healthy shed anything meanwhile?
One machine cannot give 13 validators 4 cores each. Thirteen is the fewest for which each healthy one has about as many to help as with 60: 4 among 9, against 19 among 41.

## The problem

When all 60 were killed, ten took longer than the lab allows, and the slowest 21.7 s. A saved book could be 75 s old. And the first look at its lag counted as a trend, and as a bad one,
so 49 asked at once for a checkpoint. Their peers wrote one while they were replaying too, and the askers then threw their own replays away.

A profile of a replay gave 70% to matching and 10% to decoding, at about five times the pace of trading on 4 cores. So only a shorter replay could gain much.

## The changes

| Change | By itself |
|---|---|
| A checkpoint every 37 s, [as a delta](../../runs/measurements/an-hour-at-the-peak.md#a-terabyte-a-day) | The longest replay is about 160 blocks, and was 300 |
| A book shows its pace for 3 s before it is replaced | None of four asked for a checkpoint, against three or four |
| Orders are checked on a third goroutine as the book is read | 3.1 to 3.9 s for a base and a delta, against 4.1 to 4.9 for a whole book |
| The next block is decoded during a match | No gain was seen: 6.4 s both ways, in one pair of runs on a busy machine. It is kept on the word of the profile |
| A book over 256 blocks behind is replaced at once | See below |
| The usual decimal is parsed without big numbers | It had been 1.2 s in the profile of a start with a million accounts |

Four validators with 4 cores each, on an idle machine, were all killed after 45 s of the peak. These are three runs of each commit, taken in turn.

| Until the book is current, s | bdc37a1c | e4f6db6f |
|---|---|---|
| The slowest of the four | 15.6, 14.7, 14.3 | 11.4, 11.9, 12.0 |
| The second, with which trading can resume | 13.5, 13.2, 9.9 | 9.2, 8.2, 8.7 |

That understates the gain a little, since the old commit's slowest books were small ones from the preload. Voting came about 0.3 s later than before, which was not looked into.
On 60 machines `recovers` was then kept: the slowest took 11.0 s in `stalling-liars.toml`, and 14.4 s in `faults-at-peak.toml`.

## A wrong guess

I took it that a book which gains steadily should be left to replay. In the first run of `comebacks-at-peak.toml`, three of the four that had been away for 80 s did so, and needed 44 s or more.
The one that asked had a book after 27 s. With the rule of 256 blocks all four asked together, shared one checkpoint, and were current after 24 to 25 s. Neither run had a violation.

In both, nothing was refused while the four came back from that absence. In the second, the clients counted 955 refusals within 9 s of the first short restart, and its report lists none as shed.
In `down-and-lagging.toml` on 60 machines, before that last rule, nothing was shed when the 19 returned. Eighteen had a book within 35 s, and one after 69.

## Left

- A current book takes over 10 s about half of the time. A replay writes its outcomes again, which is 6% of its CPU, and could skip that.
- A validator that has been away for long reads its whole saved book, for 7 to 9 s, before it asks for another.
- A million accounts were timed only on one busy machine, in one run for each size, and not at the worst moment of the period. More separate machines were not to be had. Their genesis takes 2.5 s of each start.
- A damaged anchor now costs the saved book too, since they share a file. Peers make up for that, as for any damaged checkpoint.

# Judging an overload

Status: current.

**Problem.** The lab could not say whether a maker's cancel gets through an overload, for three reasons.

- Its figures flattered. A receipt made a message "accepted", every miss after a jump was excused, and stale fills had no target under faults.
  `resting` came out as 0 or -16,561 when a book trailed.
- It could not keep up. With `overload-and-halt.toml` at scale 1 (43 million messages), an 8-core collector had printed nothing two minutes
  after the load ended, and the client machines ran up to 3 s late. Sixty machines waited meanwhile.
- The validator had been tuned on the same few files that judged it.

## The definitions

The workload format now defines accepted messages, useful cancels and excused fills. These are the places where it left a choice.

| Question | Choice | Why not the other |
|---|---|---|
| A cancel of a shed order gives that order the outcome `cancelled`. Was the order accepted? | No, unless a validator received it | Shedding more would raise the accepted rate |
| When does an order end? | At the time in its block's header | By the time of the commit, a validator would be blamed for refusing a cancel that was in flight while it learnt that the order had filled. This choice is kinder by the time that a block takes to commit |
| The cancel of an ended order gets no outcome. What is its latency? | It is left out | "Never" contradicts its being accepted, and 0 would flatter |
| A cancel got no receipt at all. Is a stale fill excused? | Only if a fault struck the validator that it was sent to | Going by receipts alone would excuse a validator for not answering |
| Is a crossing IOC that was refused as `overloaded` "unanswered"? | Yes, as before, so its account fails over and resends | Changing it would remove load from exactly the runs that are being judged |

## The collector

`go test ./lab/judge/report -run none -bench Overload -benchtime 1x -scale 1` builds the report of a made-up log of that workload, in which three of four requests
are refused during the overload. Each column is one run with `GOMAXPROCS=8`, on a shared machine with a load average near 40. "Before" ran at a lower priority.

| | Before | After |
|---|---|---|
| Wall time | 159 s | 57 s |
| The ideal engine's goroutine, CPU | 146 s | 53 s |
| The history's goroutine, CPU | 93 s | 49 s |
| Of that, counting what was never answered, which must wait for the log's end | 12.6 s | 2.8 s |
| The garbage collector, CPU | 145 s | 37 s |

The first guess was that the history was the bottleneck. The ideal engine was slower still. At scale 0.2 a new history changed nothing (18.4 s before, 17.9 s after),
because both waited for the engine.

- **The history** kept a heap object for each message, in maps, and an overload leaves tens of millions unanswered. Now each account has two flat slices with no pointers.
  The price is that a trace shows only a request's first and last receipts.
- **The collector's one goroutine** also decoded every log and encoded the merged one, which adds 32 s or more to "before". Each log now has a goroutine, and so has the merge.
- **The ideal engine** removed every cancelled order from a B-tree. It now marks them in a heap. Its generator has another core, and it starts with the collector and not at time 0.
  Its figures for three files at scale 0.02 are exactly as before.
- **Not built: an engine for each market.** Margin joins the markets, so its figures would have changed.
- **Not built: a history for each group of accounts.** A stale fill joins two accounts, and one core now reads 175 s of load in 49 s.

## The clients

`go test ./lab/run/play -run none -bench Overload -benchtime 1x` plays a third of the accounts at 600,000 messages a second, against validators that refuse
everything. On 3 cores, which those validators shared, it sent 127,000 messages a second before and 157,000 after. Both ran late, by 5.5 s and 3.5 s after 15 s.
A seventh of the accounts kept up on 3 cores both before and after, so the lateness seen on 8-core machines was not reproduced here.

- A machine no longer composes the requests of other machines' accounts. It only counts them.
- Every machine must still generate the whole stream, on one core. A heap written by hand took that from 544 to 466 ns a message, which was less than hoped.
  So the generator may now run a million requests ahead, which is 4 s of the overload.
- After failovers a machine talks to all 60 validators, once a millisecond each. While it is late it now sends fewer and larger submissions.

What is left is mostly signing (a third) and the connections. A busy region needs a second client machine.

## Drawn workloads

[`halyard-lab draw`](../../../lab/workload/overload.md#drawn-workloads) writes an ordinary file, and not a hidden stream, so a miss can be read, edited and run again.
Its drain phase is measured: left unmeasured, it would have hidden the stale fills of the very moment at which trading resumes.
Tolerated faults always strike the same f validators, since those of an earlier phase may still be catching up.

The first two drawn files were run at 922f6fe with 4 validators on one core of a busy machine, at scale 0.025. Seed 1 met every target. Seed 3 has a halt of 33 s,
and then five times the peak with a flood and a liar. It missed three targets: 7 useful cancels were refused, 3 fills of the last phase were stale (0.31%), and that phase
accepted only 96%. The checker also found one account left due in the first block after the halt's cancel-only blocks. None of the causes was traced then.
[That alarm was false](../../runs/measurements/drawn-workloads.md#first-a-false-alarm).

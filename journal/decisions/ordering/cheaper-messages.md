# The cost of a message and of a fill

Status: current.

**The targets of 7 µs a message and 25 µs a fill were missed.** On an idle processor with only AVX2 they cost 12.6 and 36 µs, where db3998e8 took 15.5 and 44.
With AVX-512 IFMA a message costs about 8 µs, by the rig on a busy machine, and a fill was not measured on an idle one.

## The problem

A profile of db3998e8 on an EPYC with IFMA gave 10.5 µs a message and 40 a fill, about five times what the hardware needs. One validator could not carry 500,000 messages and 50,000 fills a second.
[The rig](../../../lab/rig.md) was built to find out why. Protocol 2's new commitments and rules cost little: on a busy machine, one run each, its match took 3.3 µs a message and db3998e8's 3.2.

## Old and new in turn

db3998e8 and 99c34590 each ran `cost-at-peak.toml` and `cost-in-a-fall.toml` side by side, three times in turn, on an idle machine of 32 cores **without IFMA**. All were sustained, with no violation.
The new commit also has the work on the collector, checkpoints and volumes, which have entries of their own.

| | db3998e8 | 99c34590 |
|---|---|---|
| µs a message | 15.5, 13.3, 15.6 | 12.6, 12.7, 12.0 |
| The same without checkpoints, which fell in the old profiles and hardly in the new | 13.8, 12.1, 14.1 | 12.4, 12.7, 12.0 |
| µs a fill | 46.0, 42.8, 43.9 | 35.9, 37.0, 35.9 |
| Fill p99 in the fall, ms | 1,198, 1,039, 1,213 | 1,049, 797, 770 |

These are the medians by stage. The floors are calculated from the processor's multipliers and from overlapped cache misses.

| Stage | µs a message: old, new | Floor | µs a fill: old, new | Floor |
|---|---|---|---|---|
| Verify | 4.7, 4.5 | 0.8 | | |
| Match | 3.6, 3.6 | 0.5 | 14.8, 14.6 | 5 for all three |
| The voter's check | 0.1, 0.1 | | 10.7, 9.6 | |
| Trie and sealing | 0.2, 0.1 | | 10.3, 5.1 | |
| Decode | 0.5, 0.4 | 0.14 | | |
| Admit and serve | 1.3, 1.3 | | | |
| Summary of open orders | 0.5, 0.5 | | | |
| Archive, history, compaction | 0.9, 0.7 | | 8.0, 6.3 | |
| Collector | 0.8, 0.4 | | 4.7, 2.5 | |

## Each change by itself

The machine for these had IFMA and was overloaded, so each is one run of CPU time, good to about a tenth.

| Change | Gain |
|---|---|
| [The shadow draft](../consensus/shadow-draft.md) (9d0c1a3f) | Half of the sealing, 5 µs a fill, and nearly all of the wait for the check |
| Points moved and squared in IFMA assembly, digits made a word at a time, keys read ahead (21c033c7) | A signature among 1,024 from about 4 to 2.5 µs |
| Eight challenges hashed at once, and weights reduced once for each key (the same commit) | From 2.5 to 1.9 µs. On the rig, both together took verifying from 2.2 to 1.0 to 1.2 µs a message |
| Accounts and records read ahead, pre-trade checks straight after the cancels, one survey for both drafts, later alarms (3ba5a2fa) | A block of `half-a-million.toml` from 596 to 543 ms of CPU, run side by side. They were not timed apart |
| Slabs for traders and makers, varints of eight bytes, room for the outcomes' encoding (8e33a921, 4ac4c807) | Garbage from 159 to 136 MB/s at the peak, and from 386 to 322 in a fall. The move to volumes is in that too |
| Open orders filed by market only for a wide cancel (4ac4c807) | The summary from 0.63 to 0.40 µs a message |
| A ticket for each order that is likely to trade (99c34590) | Not timed alone. The three lookups that it replaces were about a sixth of the loop of trades |
| A squaring of its own for AVX2 | With AVX-512 turned off, three runs in turn: a signature from 9.3, 8.3 and 9.0 µs to 6.8, 6.8 and 7.1. It came after the tables above |

After 3ba5a2fa the rig carried 503,000 outcomes and 33,000 fills a second for 16 s, on 4.7 of 8 cores and 5.6 GiB, with 294 ms from cut to commit.

## What failed

- **Reading ahead inside the loop of trades** (3ba5a2fa, removed in 4520d0e1). It touched the next 16 takers and 8 makers. The loop took 88 ms with it and without:
  the lines are dirty in other cores' caches and behind map lookups, so the waits only moved. Tickets remove the lookups instead.
- **Profile-guided compilation.** Side by side on the rig it used 1.09 cores against 1.02, and made three quarters more garbage at the peak.
- **Tuning on one kind of processor.** Every signature gain but the last needs AVX-512, and I saw the idle machine's profile late. Without IFMA a signature takes 11 µs, and is over a third of a message.
  It is probably also much of the voter's check of a fill, since a maker that has rested for some seconds is no longer in the memory of good signatures.
- **Expecting the match to get cheaper.** Its profile is flat: no function has over 6%. What reading ahead saved, protocol 2 and the longer search of the paged accounts seem to have spent.

## What is next, in order of worth

1. AVX2's multiplication splits and joins its limbs every time. Keeping points in ten limbs throughout might halve verifying there.
2. The memory of good signatures could keep those of resting orders, so that the check of a fill never verifies.
3. The survey values every account that has lately traded, in every block: about 3 µs a fill in a fall. A bound on how far prices have moved would spare most of that.
4. A real prefetch instruction would overlap the cancels' misses with work. Loads only overlap them with each other, and are a third of that phase.
5. The loop of trades still copies each order into the body, and removes each filled order, on its one goroutine.

## The release, against bdc37a1c

bdc37a1c and a1b234c0 ran in turn, three times each, on an idle machine of 32 cores without IFMA. The runs of the costs were sustained, with no violation.

| | bdc37a1c | a1b234c0 |
|---|---|---|
| µs a message | 13.3, 11.8, 11.6 | 11.6, 11.3, 11.1 |
| µs a fill | 43.3, 34.8, 32.8 | 30.6, 30.6, 30.7 |
| Of those, the voter's check | 10.0, 8.9, 8.6 | 4.5, 4.1, 5.0 |
| Of those, the match | 17.0, 16.4, 14.3 | 18.7, 17.4, 17.5 |
| Cores of the worst idle validator among 60 | 0.27, 0.28, 0.30 | 0.29, 0.28, 0.28 |
| ms that the command adds, for an empty account | 63, 59, 58 | 47, 39, 45 |

The first old run of the costs waited 14 s for its host's cores. The voter's check is the only large gain, and a fill's match has become about 1 µs dearer. An idle validator is no cheaper.

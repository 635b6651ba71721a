# Cheaper quiet blocks: small gains, and no half

Status: current.

## The problem

`make faults` runs 60 validators at 1% of the peak on one machine. Each took 0.32 to 0.38 cores, and the relays 3.3 in all, so a slower machine starved and the test failed.
A validator with almost no orders took nearly as much. The aim was half the CPU for the whole run. **It was missed:** a validator is about a tenth cheaper.

## Where it goes

This is `perf` over 6 s of that run, confined to 16 cores with AVX-512. The last column is a calm run of 40 validators that left a third of those cores idle.

| Percent of all | Starved | With cores to spare |
|---|---|---|
| The mesh's reads and writes, with their handlers | 23 | 20 |
| The relays' loops | 16 | 9 |
| CometBFT's connections | 11 | 8 |
| Its state machine, of which a third verifies votes | 8 | 7 |
| Witnessing | 7 | 3 |
| Verifying batches | 5 | 9 |
| Go's monitor thread (`sysmon`) | 5 | 12 |
| Go's scheduler | 4 | 14 |
| Gossip's ticks | 4 | 3 |
| The collector | 3 | 1 |

Without AVX-512, verifying batches was 12%, and votes 5%. So there is no large cost, but about 1,600 packets a second for each validator, and each wakes a cold process.
In the calm run of 40, whose blocks were slow, a validator received each second 159 votes, 154 batches, 128 adverts, 203 messages of the read index, 39 bulletins and 31 notices, besides acknowledgements.
Adverts were two thirds of those bytes. The read index serves the lab's own questions, about two a second at each validator.
Slowness made more work: in a starved run its messages doubled, and notices rose to 111 a second.

Wrong guesses: CometBFT's polling routines and `HasVote`s (under 1%, since they run only in repair), syncs, and the collector.

## What each change gains

Whole runs differed by more than the gains. So for the rows marked †, one calm network of 30 validators ran three builds at once, ten validators each, and their CPU was compared over 14 s. Each was run once.

| Change | By itself |
|---|---|
| [The mesh's sockets bypass Go's scheduler](../../../internal/base/rawio) † | 6.8% of a validator |
| Gossip keeps a running sum of uncommitted work, and stops comparing a claim once it is held † | 4.2% |
| 100 adverts a second, and not 200; the next proposers get as many as before | Nearly idle among 60, 0.75 MB/s received fell to 0.51. CPU was not measured apart. Nothing while gossip is wary |
| A poll for the read index is repeated only to the silent | Not measured apart. It matters only when answers take over 250 ms |
| A notice is repeated after 250 ms, and then each second | Not measured apart. It matters only in slow heights |
| A relay polls and sleeps past the scheduler too | With the first change, 860 core-seconds of `make faults` fell to 511, in one run each. Fewer, larger relays had taken 434 on another machine, but ran late |
| The engine's lower levels are compressed | 21.0 KB a block to 15.1, estimated by compressing a real store's values as Pebble does. The runs were too short for a compaction |
| [No collection while a command starts](../../../internal/base/quickstart), and one lazy regular expression | `halyard --version`: 30.1, 31.1 and 30.6 ms to 27.4, 29.0 and 25.6 |

With fewer adverts, a validator among 60 should learn about 100 ms later that its gossip lags. That is reasoned, not measured.

The relay's first version kept one processor and yielded at each tick. Its lateness at p99 rose from 4.5 ms to 14.5: the reader of commands held that processor in a
blocking call, and the monitor, now drowsy, took 10 ms to take it back. With two processors it is under 4.

## Together

Sixty validators at 62 messages a second, for 15 measured seconds, on an idle AMD EPYC of 32 cores without AVX-512: bcc6ed08 and 227bb0ed in turn. The second also has other changes, among them the smaller relays.

| | Before | After |
|---|---|---|
| A validator's cores | 0.32, 0.31, 0.31 | 0.30, 0.29, 0.29 |
| Core-seconds of the relays | 89, 92, 92 | 104, 108, 102 (worse) |
| Their lateness at p99, ms | 32, 32, 29 | 3.9, 3.9, 3.4 |
| A cancel's median, ms | 568, 559, 541 | 514, 526, 507 |
| What `halyard order` adds to a fill, ms | 46, 51, 47 | 43, 43, 46 |

`make faults` ran once each at 8a68b0b8 and with these changes, on such a machine, and passed. It took 4,421 and 3,986 core-seconds. The validators used about as many cores as before, and made
quicker blocks with them: the phases' medians went from 322 to 427 ms, to 271 to 410. A fill's p99 fell in four phases, and rose from 1,981 ms to 2,554 while 19 were down. The peak and one city were not timed.

## Tried, or left

| | Gain | Why not |
|---|---|---|
| `GOMAXPROCS=1` for validators that share a machine † | 11% | It changes the rig and not the product, and the fault test would meet fewer races |
| A timer slack of 400 µs, inherited from the lab † | 6% | The same first reason. A process needs a privilege to set it for the monitor thread alone |
| Gathering batches for 45 ms, and not 15, without AVX-512 † | 1% | Within the noise |
| Verifying a block's last commit only once, and not reading `/proc/stat` † | 2% at most | The same |
| Halving the adverts of wary gossip, which are 600 a second among 60 | Perhaps 10% while it is wary; not built | A chase would take 100 ms longer, just when liars strike |
| Votes over the mesh | Perhaps 8%; not built | The liars' taps and the adversary read CometBFT's connections |

Half needs fewer packets by design: fewer blocks when idle, which [waits for deadlines in place of heights](fill-latency.md#idle-blocks), or votes that are aggregated.
The command's aim of 20 ms needs a second binary at least, [and would still be missed](the-calm-tail.md#the-command-and-idle-validators).

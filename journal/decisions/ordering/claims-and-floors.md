# Claims, floors and receipts

Status: current. [Claims in brief](brief-claims.md) replaces what this says of frames, their bytes and their times.

This is gossip's half of floors, beside [the voter's](../consensus/voting-by-floors.md). [The manual](../../../docs/internals/ordering.md) has the rules.

## The problem

A taker could still pass a received cancel (bugs 131, 1673 and 1710), and several stalls had the same cause (933, 937 and 1251). Each witness judged a cut by its own times of arrival,
so a cut could be refused for being too short or too long, and each rule that shortened a cut needed another to keep it level. A restart wiped those times, so holders had to save cancels, carry each other's, and give up after a while.
A receipt waited for 39 adverts, and took 548 ms at the median among 60 in five regions.

## The choice

A validator insists only on what it knows 40 to hold, and only from a second after it learnt that. The plan was reviewed before it was built, and the review found five flaws. These are the places where we built something else than either said.

| Question | Built | What lost, and why |
|---|---|---|
| Floors in several runs of a lane | One floor, in the run of the committed tip. A new run waits 1.1 s before it seals | A floor for each run, with several runs in a cut. We had written that Tally, with a bound of four runs a lane, when the voter's side showed that it needs no change to cuts, the log, following or the ledger. It also ends the review's first flaw, in which two runs shared one credit |
| When a run may skip that wait | Only as the lone validator | When its ledger has no tip in its lane, or is of protocol 3. A disk that was wiped or put back says both wrongly. A voter could instead refuse to leave a run below any floor, however young, but a liar could then time a last batch to spoil honest cuts |
| What a claim names | The whole hash | 16 bytes, salted by connection. A whole hash lets a batch be pulled by name, and be taken into a lane that is full of litter. It costs bytes: see below |
| How a refusal names floors | It does not. Every claim carries its sender's saved floor, and whoever lacks one pulls it | A message to the next proposer. It would have been one more rule, and late |
| Who may start the stopwatch | The claims of f+1 | Any one frame. Liars could then name many cuts early, and pick one late |
| Where floors are saved | In the log of batches, as a note. A cut's record then only lists hashes | Two files of their own, which would have written each batch twice |
| A saved floor that is ahead of the ledger | It binds once the ledger reaches its base | Binding at once. After a restore of all validators, no cut could ever have reached it |
| A retiring validator | Its receipts wait for their blocks, in every protocol | No floors in its lane, which would not have mended protocol 3. Or its peers carry its cancels, which is the kind of rule that this replaces |
| When claims are sent | Only those that are new. Promptly for a second after a cancel, and otherwise every 250 ms | All of them in every frame, at once. That was built first. It had an idle validator among 60 send 1,475 frames a second, by calculation, and sync 25 times |

## What the tests found

- **A proposer saw a withheld lane over a second late.** The Tally kept only the first and the newest of a peer's claims that it could not yet match, so each pull was credited one pull later.
  The wait before a pull also included a round trip that it did not need. `TestAProposerHoldsEveryFloorThatIsDueThoughItsOriginKeepsItBack` failed in 60 runs of 60. The Tally now keeps 64 such claims.
  Our first guess was that the origin, whose claim is overdue first, was being asked alone. That was so, and mending it did not pass the test.
- **Liars could make each review walk their branches once for every claim.** We found this by reading. With 19 unlinked branches of 512 batches a review took 17 ms under gossip's lock. It now takes 1.7 ms, with 640 (`BenchmarkReviewOfLiarsBranches`).
- **The pause did not close bug 937,** as we had thought. [Its entry](../../bugs/fixed/ordering/bug-937-one-incarnation-a-block.md) has the numbers.

`TestRandomSchedules` in `internal/core/floor` delivers, loses and reorders batches and frames among 1, 4, 7, 9 and 60 validators, and among unequal ones, with restarts and liars that fork their lanes.
After each step those who do not insist on a received batch must be too few to waive the rule. At the end, every honest proposer must be able to reach every floor.
It caught each of six faults that we put in: a receipt or a floor one short, a floor told before it is saved, claims counted by number across a fork, a floor kept on an abandoned branch, and no pulls.

## What it gains

The time from a cancel's admission to its receipt, as p50/p99 in ms. This is the real gossip in simulated time, with the round trips of `peak.toml`, 40 cancels a second in every lane, and syncs of 2 ms.
Work takes no time there, and no block commits. Each figure is of one run of `go test ./internal/orders/gossip -v -run ReceiptTimes -receipt-times`.

| 60 validators | Protocol 3 | Floors | Target |
|---|---|---|---|
| Five regions | 540/582 | 298/349 | 330/450 |
| Five regions, 19 down | 767/841 | 350/370 | |
| One city | 431/457 | 102/136 | 65/120 |

Real processes gave protocol 3 548/667, so the medians should be near and the tails are too short. Floors have not been timed on 60 real validators at the peak.

**One city misses its target.** A receipt there waits for a seal and for two frames, each up to 40 ms. Frames every 20 ms gave 74/97, for twice the packets, so we left it. Among 30 validators it is 63/82.

On real processes, the storm's `frenzy,beyond` (seed 7), `lies,races` (seed 3) and `power,flicker,hang` (seed 5) kept P51 at 1 s, on four validators for about two minutes each. The latest takers ahead of a received cancel came 355, 204 and 207 ms after its receipt.
Five validators of a55afadd took this release in turn under load, then protocol 4, a kill, a wiped disk and a retirement (`make upgrade ARGS='-trials rolling-third'`). Every block around both charters had a fill.

## What it costs

| Among 60, with every lane busy | |
|---|---|
| The Tally's work between two frames, decoding included (`BenchmarkInterval`) | 1.1 to 1.2 ms in 40, or 3% of a core. Among 150 it is 6.4 ms in 100 |
| A frame | 2,283 bytes there, and about 2,700 with real numbers |
| Frames that a validator sends, by calculation | 1,475 a second, which is 4 MB/s. The median validator sent about as much in all at the peak |

That is four times the plan's 0.9 MB/s, and the whole hashes are why. Eight bytes of a hash that is salted afresh in each frame would bring it to about 1.2 MB/s.
A batch that is not held could then be pulled only by number, so a forked lane would need another way to name its branch. We did not build that.

### On 60 real validators

`make faults` on one machine of 32 cores, at a hundredth of the peak, one run of each. The last 20 s have no fault.

| | a55afadd | Floors |
|---|---|---|
| Last 20 s: fills, p50/p99 in ms | 560/907 | 680/1,157 |
| Last 20 s: a cancel's receipt, at the client | Not reported | 470/716 |
| Last 20 s: cores, and MB/s received, for a validator | 0.25, 0.66 | 0.31, 2.85 |
| 19 down and then 20 lagging: fills | 855/1,657 | 983/2,624, and the load was not sustained |
| The longest gap between blocks: 20 lag; 19 down too; 19 lie too | 497; 1,150; 1,530 | 811; 1,892; 2,392 |
| Writes through the lab's relays, and their core-seconds | 11.0 million, 222 | 20.0 million, 352 |

- **The bytes are the claims.** They do not shrink with the load, as long as some lane has cancels. A quarter or so are the whole frames, four a second.
  A floor that rises also sends its claim's hash again. Neither was cut, for lack of time to test it.
- **Most of the slower fills in the last 20 s are the clients' distance.** The gap of 2.4 s made 198 accounts move to validators drawn from all regions, where only 129 had moved in the other run.
  The mean time from signing to admission, which is before any gossip, so rose from 30 to 69 ms, and the answer has as far to come back. It was 4 ms in both runs before anyone moved. The receipts include that round trip too.
  From the cut to the commit took 304 ms against 274, on a machine that had more to do.
- **Why the longest gaps grew is not known.** That run's logs were not kept. We guessed that laggards' cuts were refused as a lag begins, and a run on 13 validators did not bear it out: it had two withheld prevotes in all, at neither of its two longest gaps.
  There the three gaps were 548, 2,996 and 2,542 ms with floors, and 808, 4,212 and 2,969 with a55afadd. So they may turn on whose turns come as a fault begins. It needs several runs of each on 60.

## The rules, before and after

The plan counted 27 special rules in protocol 3.

| Group | Protocol 3 | Protocol 4 |
|---|---|---|
| Levelness | 4: the check; leads of lanes; time parked; excuses for forks and restarts | 1: the voter's rule. Leads still order a laggard's own cuts, and no refusal turns on them |
| Receipts | 1: the holder's objection | 1: 40 saved floors |
| Cancels across restarts | 5: recalled; stranded; sightings; skipped runs; a forced halt | 2: a run's first 1.1 s; old runs are passed over |
| Which cut | 10: fallback; shrinking; renewal; laggards' pace; doubt of voters; held lanes; careful cuts; probes; chasing; reminders | 10: renewal and reminders go, and the base that is owed and the overdraft come. None but the last two bears on whether a cut is accepted |
| Cancel-only | 7: end by reports; slow blocks; lone backlog; spells; unsettled; slices' wait; reopening | 6: the reports, the lone backlog and the slices' wait go, and the pause and the long stall come |
| In all | 27 | 20, or 21 with the leads |

Since then the leads are off, and [counted runs](../../bugs/fixed/ordering/bug-1990-two-ways-past-a-floor.md) have replaced the passing over of old runs. The last block of a notice has a rule of its own, so there are 20 in all.
We tried on paper to replace careful cuts, held lanes and chasing by claims. That fails while a run that no block has entered has none, and chasing is what spreads a base that liars have claimed to its proposer alone.

The plan hoped for 12. It would have removed spells and six of the rules for choosing cuts. Spells stay until an overload shows that they can go, and nobody has yet tried the cuts without those six.
About 1,300 lines are in files that serve only protocol 3, and can go with the last release that must run it. About 1,750 have come in gossip, the lanes and the witness.

# Trouble that fed itself

Status: current. It adds to [riding out a pause](riding-out-a-pause.md) and to [telling a slow network from a bad validator](../clients/slow-network-or-bad-validator.md).

## The problem

On 60 hosts of 4 cores, `crowd-and-whale.toml` shed a quarter of its load after one slow height, and [went on shedding](../../runs/measurements/a-third-missing-on-uneven-hosts.md) though most blocks then took half a second.
The causes were found in those runs' samples, traces and logs, and with a build that counted each route of admission, each kind of pull and the gate's waits.

## What was found and changed

| The cause | How it showed | The change |
|---|---|---|
| A proposer that had not matched the parent block went on with its turn. Its timeout included its own long match, so the slowest hosts were the most patient | All five heights of 2.6 to 3.5 s in one run | It declines once its lag and its last match together pass the rota's timeout (`node/monitor.go`) |
| The window went by a guess from the fills, which gave a crowd 2 s of its own flow | It stood at 470,000 to 600,000 with the book idle for half of its time. Blocks of a second filled it | Once the match's time tells, that replaces the guess (`budget/window.go`) |
| Retries of cancels were carried again. One was held only if its new lane was late too, and only until its account's next order | The lanes carried about 40% more bytes than the accepted load explains | One that is flagged as a backup needs neither condition. The SDKs flag every resent cancel (`admission/retries.go`) |
| All held retries were released as a slow block committed, a moment before the book said what it had taken | By reading. Of 900 cancels that a lane carried in a second, 50 to 200 were still copies whose time had passed | The book is waited for until it trails by two blocks. A cancel from a halt counts from its retry's arrival |
| Large accounts moved every 2 s, each time to a lane with no room for them, and sent their last 2 s again | Over 100,000 moves in a run | The SDKs pace moves for want of an outcome while blocks are slow. The lab's clients now follow the SDKs |
| A busy validator pulled batches that waited in its own inbox | In a stall, up to two in five batches came twice | Leads and chases start beyond the inbox (`gossip/inbox.go`) |
| Each refusal for want of an account or of margin had all validators polled, up to 17 times a second | By reading: 17 envelopes a second cost a validator 2,000 messages | Polls for refusals alone are six times as far apart (`readindex`) |
| The gate waited for the lane's lock up to four times for each envelope | Saturated validators passed 3,000 to 8,000 envelopes a second, on 3% of their processor time | It takes the lock once for 256 (`gate/lane.go`) |
| A validator that withheld its prevote stopped its clock while it had no book | Seed 600491, by reading. A test has the same shape | Its clock runs (`engine/turns.go`) |

## What it gains

**On 60 hosts, one run each,** with a build that had the first, second, third, fifth and seventh rows. [The final code's run](../../runs/measurements/release-0.3.0.md) was on other hosts. The controls had 55 of the same hosts, which lost half a core each to other guests.
The lab's clients differ between the columns too, so this is not the product's gain alone.

| `crowd-and-whale.toml` | Before | Before, without hints | That build |
|---|---|---|---|
| The crowd: accepted; a fill's p50 in ms | 86.1%; 2,207 | 91.4%; 1,645 | 89.6%; 1,695 |
| With spam | 84.8%; 2,267 | 83.2%; 2,446 | 95.2%; 2,072 |
| Crossing orders that never filled, with spam | 145,000 | 160,000 | 26,000 |
| Stale fills, with spam | 0.34% | 0.17% | **1.0%** |

The crowd's phase lost 8 s to one height, whose first two proposers were robbed hosts. The second fall of `crash-day.toml` had 95.9% accepted, where another day's run had 89%.

**Stale fills rose.** Most were of cancels with no receipt, from large accounts whose streams were seconds late. The lab's whale then stayed with a validator that did not answer, which no SDK does, and its resends filled a far connection.
Both were mended afterwards, and so was the gate's lock.

**By itself:**

- Holding flagged retries, with the lab's flags: among 22 validators on 5 cores, copies fell from 66 to 10 in a second for each lane before a pause, and from 54 to 33 in the 15 s from its start. One run each.
- Pulls: in the run on 60 hosts, half of the validators had a first form of the rule. They got 110, 71 and 32 batches twice in a second, in three phases, and the others 165, 195 and 70.
- Polls: 1,000 refusals in 10 s make at most 30 polls among 60, in simulated time.
- The gate's lock: on validators with half a core each, the steps that take it took 51% longer, 6% less and 69% less in three spans of 10 s. That is one run each on a busy machine, with no change in what was accepted, so **its gain is not shown.**
- The decline and the window were not measured apart.

**An overload on four validators that share four cores,** on an idle machine, with the lab on twelve others. It is five times the peak for 24 s, and then 6 s of the peak, with seed 14. The commits 2fdb0c40 and f5422d41 ran in turn, each with its own lab.

| Scale | | Before | After |
|---|---|---|---|
| 0.2 | Accepted | 78%, 100%, 99.5% | 99.3%, 100%, 100% |
| | Stale fills, in it and after it | 0.015% and 0.31%; none; none | 0.002% and none; none; none |
| 0.3 | Accepted | 43%, 68%, 66% | 63%, 76%, 73% |
| | Stale fills in it | 1.0%, 1.5%, 1.6% | **2.5%, 1.2%, 1.7%** |
| | And after it | 5.1%, 5.8%, 9.3% | **19%, 4.8%, 12%** |

So scale 0.2 is now barely an overload. **At 0.3 more is accepted, but no fewer fills are stale, and perhaps more.** Blocks were cancel-only for 2 to 8 s before, and for at most 0.4 s after. The slowest hundredth of the cancels take 7 to 13 s. In a smaller run on one starved core, over a tenth of the envelopes waited more than a second for the gate, and its streams stopped reading.

The whole of `overload-and-halt.toml` ran once at scale 0.2, on a machine that was so busy that the lab was up to 6 s late. So its overload and the 10 s after it are void: they had 3.0% and 1.5% of stale fills. The three later phases had none, 0.098% and none, and no promise broke.

**Counting held retries as late cancels gains nothing.** A review guessed that the spells had shortened because those no longer count. [The patch](held-retries-count-as-late.patch) ran in turn with c5bf699a, on the same overload at scale 0.3, on an otherwise idle machine.

| | c5bf699a | With the patch |
|---|---|---|
| Accepted | 25%, 55%, 70% | 45%, 57%, 68% |
| Stale fills in it | 2.0%, 0.70%, 0.45% | 1.1%, 1.1%, 0.69% |
| And after it, as counts | 18, 4, 32 | 0, 138, 202 |
| Cancel-only in it, s | 8.7, 3.4, 0.7 | 4.9, 1.4, none |

So the spells are not gone, and they vary more between runs than between builds. **The first run of c5bf699a had a violation.** Its machine waited 125 s for its host's cores, and no fill came for 15.9 s. The log was not kept, but that is over the 15 s of `trading`, and fits [bug 127](../../bugs/open/bug-127-starved-hosts.md).

## What was left

- **Hints stay.** The crowd collapsed at the same second with and without them.
- **A lone signature still costs 35 µs.** All of the gate's checks were 1.3% of the validators' processor time in the crowd, so the [9 ms that it would cost each order](floats-and-hints.md) was not paid.
- **A longer timeout for later rounds** would not have saved the one such round that was traced: its proposer was over twice as slow as the median.
- **A fill of 10 units** in the window's guess made blocks of dear work take 1.3 s in the model.
- **Whole blocks** are a quarter of what a validator receives in the crowd. One that misses a sketch can get the block from its proposer, a relay, a neighbour, a witness and three helpers.
- **A flagged retry that waits for its lane's credit** is carried even if another lane shows it meanwhile. Those were at most 1% of the cancels.

## While 20 lag, nothing is shed

With 19 down and 20 lagging, the report calls 2.7% of the messages not accepted. That phase has no `overloaded` and no `placements_shed`. Its 96,539 messages with `unknown_outcome` and no outcome of their own are exactly that 2.7%.
The report counts a placement so if it shares an envelope with a cancel, which gets no receipt while 20 lag, and its own cancel then ends it in the same block or sooner. No outcome shows that such an order was read.
`unknown_outcome` can also stand for `placements_shed`, so the report cannot prove it. But no order that came alone was refused, and those are refused first.

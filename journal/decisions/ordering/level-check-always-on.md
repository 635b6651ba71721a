# No lane blocks a cut, and the level check is never off

Status: replaced by [voting by floors](../consensus/voting-by-floors.md).

**Decision.** Witnesses always check that a cut is level. To make that safe for trading, a witness makes room for whatever a cut names,
insists only on what a proposer could have got from it, and sends what is missing. A proposer whose cut fails tries a fallback in the same turn.
[The architecture](../../../internal/orders/gossip/doc.go) states the rules. They replace the last section of [level cuts](level-cuts.md).

## The problem

One liar gave each honest validator a different branch of its lane, each as long as a store would hold. Every honest cut then named a branch
for which no witness had room. No cut committed, so nothing was ever freed, even after the liar had left (`TestOneForkedLaneDoesNotStopTrading`).

The honest proposers' empty blocks then switched the level check off, because witnesses gave it up once a third of the proposers had failed in a row.
A second liar took a quote whose cancel every honest validator had held for 24 s (`TestLiarsCannotHideACancelForLong`).

That waiver had been the answer to every reason for which honest cuts might be refused for ever. Taking it away meant finding them all.

## Never off, or cancel-only

| Option | |
|---|---|
| Keep the waiver, but allow no taker in such a block | Not built. Liars who can fail honest cuts could then refuse every taker, which stops trading as well. So their ways of failing cuts have to go in any case |
| Waive it for one batch, once a third of the proposers have left that batch out | No. Liars would stall 20 turns for each batch, and with one lagging proposer could do it to an honest lane |
| Let a cut leave out any f lanes | No. A lying proposer would pick the makers' |
| Insist only on batches that a quorum advertises | No. Liars would advertise nothing, and one laggard would then switch the check off |
| **Never off** | Chosen |

## What else could fail an honest cut

I found these by reading the code with the waiver gone. Only the first had been reproduced beforehand. Each has a test now, in `liars_test.go`
of `internal/core/lane`, `internal/orders/gossip` or `internal/orders/witness`, except where noted.

| The lie | Why it worked | What was done |
|---|---|---|
| Fill the lane with another branch | No room for the cut's batches | A crowded lane is emptied first. Batches of cuts that were read whole stay for 3 blocks, since a witness may be their only honest holder |
| Give witnesses batch 2 early, and the proposer batch 1 just in time | Batch 2 looked old, though no advert had ever told of it. One liar could repeat that at every turn | A batch is old only from when it joined the chain |
| Give the proposer much of one lane, and the witnesses much of another | A witness insisted on as much of each lane as the cut read of any | It insists on the quota alone (see below) |
| Give a batch to one witness, and keep the proposer's pulls busy with boasts | With f lagging, that one witness is needed | A refusal comes with the batches, and the proposer tries again |
| Fill the proposer's store with a later incarnation | It had no room for the earlier one, on which witnesses insisted | The next quota of each lane has room of its own |
| Give the proposer alone more than witnesses can fetch in a turn | Its cut named all of it | The fallback names at most a quota of each lane, and a forked lane gets one batch's worth |
| Give each proposer its own incarnation | That was not counted as a fork | Two uncommitted incarnations are a fork, though not a lie |
| Show a fork to the proposer alone, at a place for which witnesses have no room | They could not learn why the lane was left out | Short proofs, sent ahead of each cut |
| Ask for a batch that does not exist, just before an honest turn | Every peer failed to serve it and was shunned, the next proposer included | A cut's source is asked first, and at every other try |
| Send a batch first, at the back of a long queue | Other senders' copies were dropped as duplicates, so the batch waited | Each sender's copy is queued, and the first to reach the front is verified |
| Lend a cut that nobody can read | The borrower waited out its turn | A borrower that has caught up gives it up after 900 ms |
| No lie: a partition heals, with a backlog larger than a cut | Each side found the other's oldest-first cut not level | The fallback doubles with each empty block, until it holds every quota |

**Forks are now proved, and open until a cut reaches them.** I had rejected short proofs because one "would be good for ever, against an operator's
one mistake". That was wrong: a proof names a place, and is of no use once the chain has passed it. So an accidental fork limits a lane until one block
has picked a branch, where it used to be read last for 20 blocks and unprotected for 60. A batch's signature now covers its header and the hash of its body,
which makes a proof about 300 bytes. It used to be two whole batches, up to 512 KiB, sent to 13 peers.

**One rule became weaker.** A witness used to refuse a cut that gave one lane its quota and another lane more. Now it does not. That protected no cancel,
since a liar could always hold every lane to its quota, and it let liars raise what witnesses insisted on without limit.

## Measured

Each figure is one run on a shared 32-core machine. "Before" is 961dcce, run at a load average of 6 to 19. The later runs came before the budget
of work, at a load average of 12 to 60, so trust only large differences. No run broke a promise.

| | Before | With the five rules | And the last two fixes of the table |
|---|---|---|---|
| `lying-and-lagging.toml`, 13 validators at scale 0.01, while batches are withheld: fill p99 | 5.7 s | 3.5 s | 2.3 s |
| The same: longest wait for a block that trades | 5.5 s | 3.0 s | 1.4 s |
| The same, in its first phase: fill p99 | 1.0 s | 1.0 s | 1.1 s |
| `ex-liars.toml`: that wait in its three halts, of which about 9 s is the halt | 9.1, 9.2, 9.4 s | 9.4, 11.3, 9.7 s | 9.3, 9.5, 10.9 s |
| `overload.toml`: longest wait | 1.2 s | 1.9 s | not run |
| `floods.toml`: longest wait | 1.3 s | 2.4 s | not run |
| The same: honest messages accepted under `dust`, and `churn` | 95%, 93% | 91%, 85% | not run |

**The last four rows are no better, and mostly worse.** The machine's load does not explain all of it. Two more runs of `floods.toml`, back to back at a load of about 40,
gave a longest wait of 1.1 s before and 1.7 s after. Under `replay` the median block took 0.3 s and 1.4 s, and 97% and 90% of honest messages were accepted under `dust`.
Neither run had a refusal or an empty block. The later build also holds other changes to envelopes and matching, and I did not find which change is the cause.

After the five rules alone, the logs showed whole turns lost to false loans, which I had not expected to matter. After that fix they showed a second
attempt refused for a batch that had been just too young to send with the first refusal. A refusal now sends all that is 300 ms old. One more run
with that had no refusal, a fill p99 of 2.3 s and a longest wait of 1.8 s.

`make sim` passed 1,000 seeds. With eviction, the fallback and the unconditional check undone (`lab/sim/adversary/testdata/2-clogged-lane.patch`), the
two tests named above and `TestAnHonestCutCanBeReadWhateverALiarHasSent` fail again. The second of them had stopped being able to fail when
markets ceased to trade before their first index price. It now reports prices, and ends by showing that its two accounts can trade.

## What is left

- A cancel behind more than a quota of its lane is not protected against a lying proposer. That was so before, and the guarantees now say it.
- Liars can still spoil a first cut, which costs about a second, and can fill their lanes so that every block is large. A budget of work is the cure for that.
- If witnesses got a backlog in conflicting orders, and no f+1 of them can match every lane's quota within a turn, no cut commits. The waiver
  used to end that. A full block is thought to take about 1.2 s of the 2 s allowed on ordinary hosts; I did not measure it.
- Since the budget of work, forked lanes are read after all others. While every cut is full, an accidental fork stays open and its lane waits.
  ([Since mended](../../runs/reviews/second-lanes-review.md).)
- Nothing here was run on 60 validators, or at the peak.

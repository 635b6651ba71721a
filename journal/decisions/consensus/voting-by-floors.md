# Voting by floors

Status: current.

**Decision.** From protocol 4, a validator proposes or prevotes for a cut only if that reaches the floors which it had a second before it heard of the cut.
That replaces [the level check](../ordering/level-check-always-on.md), the holder's objection, the wait after a restart, the renewal cut, the reminder and the slices' wait. Those stay in `protocol3_*.go` until a network's decree, or in the ledger for replay.

## The problem

A taker could pass a cancel that had been called received, in bugs 131, 1673, 1710 and part of 67. Each witness judged a cut by its own times of arrival, and by the cut's freshest batch.
So both a short cut and a long one could be refused, and a cut that read nothing never could.

The first design of floors was reviewed before it was built, and the review found five flaws. Their repairs had only been argued.

## The flaws, in the model

`lab/floormodel` uses the product's own thresholds, quota, mode and voter's rule. The counts are of 300 runs among 4, 7 and 10, and 30 among 60.

| Flaw | Without the repair | Repair | With it |
|---|---|---|---|
| 1. Floors outgrow a lane's credit, by several runs | Every run halts | Floors only in the committed run | |
| The same, as a credit fades | 261, 261, 260 and 24 halt | A cut may overdraw for what f+1 claim | None halts. The model is nearly true by construction there, so the adversary's `overdrawn` is the real test |
| 2. A voter hears of cuts late | One vetoes every turn | 40 prevotes waive the floors, and claims name cuts | The waiver absorbs one such voter, and names absorb 20 |
| 3. Liars claim while 21 lag | No cut commits without a laggard | A floor needs 40 claims | Every turn commits |
| 4. An equal quota | 28% of the busiest lane is claimed before it commits | A quota by rate, and room for all that came before the base | All of it |
| 5. No spells | Quotes are bare for 7.75 s of an overload | The spells stay | For none |

The random scheduler catches each of nine weakened rules, and the whole rule passes every run.

## What changed from the design

**One run at a time.** The design had a cut read several runs of a lane, and the ledger keep each seat's closed runs. That would have touched every reader of cuts.
Instead a lane has floors only in the run of its committed tip. An origin waits out the grace before its first batch, so the ordinary rule covers a change of run.
Cuts keep their shape, released clients see nothing new, and both of the review's schedules for flaw 1 cannot happen. The cost is that a restarted validator's receipts wait for a block, as they did before.

**Cancel-only blocks are not wholly exempt.** They take no quote: the ledger refuses takers and liquidations in them, and triggers and slices wait. But one could move a lane to its next run, and so drop a received cancel for good.
The model and the adversary both catch that, so the clause about runs binds every block. A request's own `expiresAfter` can still lapse behind such blocks, as it can in a halt.

**No mark for the way out.** The review would have let a proposer mark its block cancel-only after three empty ones. That flag would have had to reach every place that repeats a match, and liars could have used it to turn takers away.
The rule for halts already gives exempt blocks after 5 s, or after 20 s among slow blocks. Only a network whose `halt_gap_us` is 0 or very long lacked one, so a gap of 20 s with three empty blocks gives one cancel-only block in any network.

**The stopwatch.** It runs from a proposer's newest request, counts for one round and the next, and never starts before the cut's date. So neither a row of liars nor a date in the future gains time.

**A wrong guess.** At first a validator's claims named only the first cut of a turn. The opener of the next height takes a new early cut after each failed round, so a late voter vetoed those.
`latevoter` failed 2 seeds of 8, with 160 blocks against protocol 3's 219. With every cut named that its proposer may ask for, all 8 pass, with 225.

**Flaw 3 among 4, 7 or 10.** The review would have let the word of f+1 about their floors meet the saved condition. That word travels with the claims, so it reaches a laggard no sooner than the batches.
`deserted` passed its 16 seeds with no repair, which was luck: on the next commit one failed. Two things were wrong.

- A laggard's floor rises before the proposer hears of it, so on links of 400 ms it refused cuts at its own pace. Such a cut now takes the proposer's newest floors.
- Caught liars' claims kept floors fresh, so every block that they did not vote for waited for a laggard. Their claims now raise no floor. With f caught and one more down, receipts then wait for a block.

Liars that claim, desert and are never caught can still make each block wait for a laggard. No scenario has those.

**A fallback with no base.** After a restart of all, no block has entered the new runs, so the base is empty. The fallback was then an ordinary cut, which a liar's lane could spoil. And one that had a base entered no run, so liars that spoiled the other cuts could keep restarted lanes out.
A fallback now reads what has spread of such runs, and with no base it is a careful cut. Both were found by reading, and each has a test in `witness/fallback_test.go` that failed before.

## The pause

After a halt, blocks are cancel-only for a quarter of the gap, from 1.25 to 10 s. Before, they waited for a quorum's reports and for any lone backlog, which stale reports or one liar could prolong.
A cancel with no receipt, at under a third of the validators, so has 3.75 s after a halt of 15 s, where it had up to 10.

The design also let no gap that follows a cancel-only block begin a new pause. That would narrow bug 127, but a second halt could then end with no pause at all. So the old test for slow blocks stays, and P52 with it.

## Locks

A locked block is proposed again after newer floors have risen, and only its prevotes waive them. They are now synced beside the record of signatures, while the log is, so a block costs one more sync and no more waiting.
Without that, `TestALockWhosePrevotesWentWithTheLogDoesNotHaltTheChain` reaches round 35 and no block, with its own key and with a remote signer.

A remote signer keeps the lock and not its prevotes. If a node loses its whole home while it alone has a polka, and f others stay silent, the chain waits for one of those.

## Results

| Adversary | a55afadd | Floors |
|---|---|---|
| `deserted`, 10 validators, seeds 11 to 26 | All pass, with 667 blocks and 3 halts. The longest stalls average 5.7 s | All pass, with 684 blocks and no halt: 4.3 s. While caught liars' claims counted, one failed, with 515 blocks and 12 halts: 6.4 s |
| `starved`, 9 validators, 12 seeds | All pass: 4.8 s | All pass: 3.8 s, before the quick skip and the change for caught liars |
| `spenders`, 8 seeds | All pass | All pass |
| `-row=60 -spoil`, seeds 1 to 6 | All pass. The stalls are 2.9, 9.7, 12.3, 12.3, 12.9 and 13.2 s | All pass, before the quick skip: 3.0, 3.7, 9.7, 12.1, 12.2 and 13.2 s. Cuts that read nothing are now refused |

Each patch in `lab/sim/adversary/testdata/floors` fails its scenario: a grace of 2 s, a waiver at f+2, a receipt at one floor fewer, unsaved floors, a later run that ends a floor, a wholly exempt cancel-only block, no names, and no overdraft.
So do a lock without its prevotes (`lostpolka`), an equal quota (`busy`), no spells (`backlog`) and a snapshot on the votes of f (`snapshots`).
`backlog` requires only that nothing trades while cancels are backed up. It counts no stale fills, so it does not say whether the spells could go.
No test of whole validators shows the cancel-only way out draining floors to their end: the overdraft gets there first, and without it the judge ends the seed at 15 s.

**A false alarm.** A siege once showed holders coming back from a power cut without their floors. The adversary had not seen the syncs of the log of batches, and so took all of it.

## The quick skip

Once a quorum has prevoted nil, a validator precommits nil and leaves the round at once (`engine/skip.go`). It needs no decree, and no change to CometBFT.
By itself it takes nine silent liars in a row from 6.44 s to 5.57 s (`-row=28`, seed 7), which is one crossing of 100 ms each.

Leaving on a quorum's notices, before the prevotes, would save a second crossing. It was not built: a block could still get its polka in that round, and fewer validators would then lock on it.

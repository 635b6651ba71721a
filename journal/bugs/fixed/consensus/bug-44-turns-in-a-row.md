# Bug 44: liars in a row stop trading for minutes, and can have honest proposers passed over

**Status: fixed.**

## How it showed

It was found by our reviews of the protocol and of the project's own records.

Nine liars of 28 with turns in a row held one height for 32 s. One liar of seven cost six honest proposers their turns in six tries, by giving each 7 MiB of its lane alone.

## Cause

The deadline doubled after four wasted turns, for whoever came next, and again if the liars merely sent no opinions. Penalties ran out during the stall.
A first cut read all of a lane that the proposer had, whether or not any witness had it.

## Fix

- The deadline doubles only once a third of the power has wasted turns, is down or trails, so that an honest proposer is among them (`conduct/turn.go`).
- Only validators that are down, or say that their books trail, lengthen it. Between two cuts each can do that or use its own turn, and not both.
- A penalty runs from the next cut.
- A validator that has waited 150 ms for pulls in reading a cut notes which lanes that was. For two minutes its own first cuts read only what has *spread* of those (`gossip/withheld.go`):
  what f+1 would have even if f of its advertisers lie, or up to a quota of what it has itself held for a second, which keeps the cut level. Two earlier versions failed. One let such a lane have 1 MiB more,
  but across an ocean any pull can cost the turn. The other believed the adverts of a third, which f liars and one honest validator can give.
- After a wasted turn a proposer reads every lane so. Otherwise each liar had a lane with which to spoil one more honest turn.

With only the first three, 19 liars of 60 in a row still stopped trading for over 15 s. So the turns since the last fresh cut now count as a *row*, for as long as they could all be liars' (`conduct/row.go`).

| What liars could still do | What now stops it |
|---|---|
| Triple the deadline in the first lap after a start, when most of the turns so far were theirs | The median is no more than a third of the power has taken, and leaves out the row |
| Split the votes, for 200 ms more in each turn | In a row that wait is halved |
| Play dead until their turns, for deadlines up to twice as long | That lengthens only the first two turns of a row |
| Play dead while an honest turn was wasted, and come back to a doubled deadline | Whoever helped to double it does not get the doubling |
| Commit cuts that read nothing, and so begin each count afresh | A stale or postdated cut belongs to the row |
| Commit empty blocks in second rounds, so that each height began by skipping the last liar | That liar is skipped without waiting for the others' reports, and up to 100 ms of the skip counts against the next turn |
| Date such a cut ahead, so that the next turn began later | In a row a cut gets no vote before its time. Having witnesses refuse it did not work, since one witness is enough |

That left liars' lanes. Adverts named places and not hashes, so a fork or a last batch from before a restart seemed to have spread. And the first honest turn after a fresh cut could always be spoiled, which had its proposer passed over.

| What liars could still do | What now stops it |
|---|---|
| Give the next proposer one branch, and the others another | Adverts name each branch's tip by hash, and only that branch counts as spread |
| Restart, and give the proposer alone a last batch from before | That batch and the restart now prove a fork, which the proposer sends ahead of its cut. Witnesses then do not insist on the lane |
| Advertise a batch and not serve it, so that it is still rare when the proposer has long held it | A tip that is missing is pulled from each peer that names it, up to a few honest copies (`gossip/branches.go`). While turns are being wasted, tips go out every 100 ms |
| Give each lane to another half of the witnesses | Only adverts that are two adverts old count, by when the other half has pulled. Only one forked lane is read |
| Give the proposer more than it can pass on | Of what most validators have not advertised for a while, it reads one batch's worth |
| Spoil a cut that reads everything, and have its proposer passed over | That earns only a warning (`conduct/warning.go`). A warned proposer reads only what has spread, so it has no such excuse twice in two minutes |
| Keep a batch from a few, who find the proposer overdue though its block commits | That penalty is taken back too |

Running these liars against whole validators showed three more holes in the rules for a row, which are closed too:

- By not voting, liars made the median block wait 200 ms, and so had deadlines of 600 ms. The earlier runs were too early in the first lap to show it. In a row the median now counts for half as much.
- A liar's cut that read nothing ended the row, since a careful honest cut may be as old. Such a cut is still not blamed, but the row goes on.
- After five of the liars' empty blocks, the first honest proposer gave the cut that only renews the credit, and was blamed for it. It now gives a real cut, and a renewal is never blamed.

**What stays.** Liars can still cost each honest proposer one turn in two minutes, of about 0.8 s. To prevent that, every cut would have to wait for adverts.
A cut that reads what has spread rests on time: a batch must reach every honest validator within about 0.6 s of reaching one. That was tested on links of 100 ms.

The bound on a row is also one for light blocks. Each liar gets as long as an honest proposer needs, so the time to match its cut comes on top, as does a deadline that slow blocks have raised.

## Cost

If the deadline really is too short, with every validator well and no validator's own work to show it, a network of 60 now loses 20 turns before it grows, and not 5. That is about 10 s in place of 3.
Networks of up to 13 are as before. A lane that has had to be pulled may be read about half a second late for two minutes, in the turns of those who pulled it. After a wasted turn, the next block leaves the last 0.4 to 1 s of orders and cancels to the one after it.
From the third turn of a row, honest proposers get no longer for there being validators down or behind, unless those are a third. None of that was measured on 60 real validators.

Adverts have a new field, and are about 4 KB for 60 lanes where they were 1 KB. Proofs of forks have a third form. Validators of older versions cannot join in.
For two minutes after a warning, and during a row, a validator of 60 sends 600 adverts a second and not 200, and the warned proposer's blocks leave about half a second of orders to the next. A batch that has to be chased may come up to about 2f times.
Each liar can waste one turn in two minutes without a penalty, if that turn is one of the first two of a row.
On [60 validators at a hundredth of the peak](../../../runs/measurements/performance-before-the-rota.md#the-later-fixes-on-60-validators), this fix and the others between 8a411e6 and 0eef154 together cost 5% more processor time, and while 19 lie they take
what a validator sends from 0.44 to 1.86 MB/s and fill p99 from 1,749 ms (1,740 to 1,989) to 1,978 (1,978 to 2,052). This fix's share was not measured apart.

## Tests

- `TestLiarsWithTurnsInARowDoNotStopTradingForLong`: the longest wait fell from 32 s to 5.2 s. With 19 of 60 it could not be run: four cores were too few for the honest 41 to get going.
- `TestNineteenLiarsInARowCannotEarnEachOtherTime`: 19 of 60 get under 11 s of deadlines, whatever they pretend. The time for their rounds to fail, and for their cuts to be matched, comes on top.
- `TestALiarsBatchesDoNotCostAnHonestProposerItsTurn`: one turn of six was lost, where all six had been.
- `TestAPenaltyRunsFromTheEndOfTheStall` and `TestALaneThatHasSpoiledACutIsReadOnlyAsFarAsOthersHaveIt`.
- `TestLiarsThatAdvertiseEachOthersBatchesCannotSpoilACut`, `TestAfterAWastedTurnACutReadsOnlyWhatHasSpread` and `TestOnlyAWastedTurnMakesAProposerWaitForBatchesToSpread`.
- `TestNineteenLiarsInARowStopTradingForUnderFifteenSeconds` adds up the deadlines and the failed rounds of ten plans, and the longest is 14.2 s. Also `TestLiarsCannotSetTheDeadlineInTheFirstLap` and `TestInARowACutGetsNoVoteBeforeItsTime`.
- `make adversary SEEDS=7 ARGS=-row=60` runs 60 whole validators on a simulated clock, each 100 ms from every other. The 19 liars never vote, and their turns come in the first lap.
  Before the fix it failed at 15 s, when they split the votes. The longest wait for a block that reads an honest lane is now 12.7 to 13.7 s, by their tactic. It is too slow for CI.
- `TestALiarCannotSpoilACutByAForkThatNobodyHasSeen`, which was an expected failure, `TestALiarCannotSpoilACutByARestart` and `TestARestartedLaneIsReadOnceItHasSpread`.
- `TestLiarsCannotSpoilAWaryCutWheneverTheyStrike` runs the gossip of ten validators on a fake clock. After each of nine kinds of strike it takes a cut every 100 ms, which f+2 honest witnesses must be able to sign without a pull.
  Two of the kinds broke earlier versions of this fix. So did a tenth, in which liars give the proposer more than its uplink can pass on. That passed 550 runs, but some with no witness to spare,
  and its outcome rests on lots. So `TestLargeBatchesAreNotReadJustForBeingOld` holds that rule instead.
- The tests in `conduct/warning_test.go`, `TestAProposerWhoseOwnTurnWasWastedWaitsForBatchesToSpread` and `TestLiarsEmptyBlocksDoNotMakeAnHonestCutReadNothing`.
- `make adversary ARGS='-row=22 -spoil'` adds liars' lanes that fork, restart, confide, exclude and scatter, against the honest turns around the row. Before the fix, four seeds of six had an honest proposer suspected by enough to pass it over. With it none of 14 has.
  With `-row=60`, five seeds stalled for 12.7 to 14.7 s, of which only the longest was run again on the final code. So there is no room for a second spoiled turn.

## Attempts to break the fix

The rules for a row were tried against honest networks of 4 to 60 whose blocks need 20 s, with any number of books trailing that leaves f+1. In that model the deadline gets there within f+7 turns
(`TestARowDoesNotKeepASlowHonestNetworkFromItsTime`). No stall for good was found.

A second reader found five more ways to have an honest proposer passed over. Each was shown by a test of gossip or of conduct alone, and closed.

| What could still happen | What now stops it |
|---|---|
| A liar let a new incarnation grow old behind its last batch from before. No advert named it, so once a block had read that batch, a wary cut left it out and every witness refused | Adverts also name the tip of a lane's latest incarnation, which is chased like any other |
| A liar let a branch grow old while its fork was open, when nobody chases it. The wary cut after the fork then needed a pull | Such a lane's batches count as new from the commit that picks its branch |
| A liar had its block locked and not committed. The next proposer had to offer it again, and was blamed for a turn without a block of its own | That penalty is taken back when trading resumes |
| A proposer whose block committed in a later round was warned without knowing it, and so was not careful | It now warns itself too |
| A proposer took careful cuts when the others had not warned it, or no longer did. Gossip then did not hurry, and the cuts could be blamed as stale | The others allow for care after any turn that it has lost, and for longer than it takes care |

The tests are `TestLiarsCannotSpoilAWaryCutWithWhatHasWaitedForABlock` and the last four in `conduct/warning_test.go`. Adverts have one more field, which is empty unless a lane has restarted.
Gossip is wary for two minutes after any lost turn of a proposer that had asked for witnesses. A forked lane of a liar is read up to 750 ms later.
On seven real validators at a small load, `wasted-turns.toml` then kept every promise, no honest proposer was overdue, and the longest wait for a block was 1 s.

# Timeouts that measure

Status: current.

## The problem

A count of failed rounds cannot tell liars from slowness. So the timeout stayed at half of par until f turns had failed, and exceptions made up for that.
One large block cost 23 s ([bug 3021](../../bugs/fixed/consensus/bug-3021-a-large-block-fails-every-round.md)), and slow syncs 19 s or more ([bug 3022](../../bugs/fixed/consensus/bug-3022-slow-syncs-lose-f-rounds.md)).

We wanted an honest proposer to have time enough after one lost round, and liars to be unable to lengthen that time.

## The rule

`rota.Wait` is a pure function, which the engine, the simulator and the rota's model all call:

```text
timeout = min(max(half of par, 1.25 × (signing + crossing)), propose_timeout) + match
```

| Measure | What it is | What liars can do to it |
|---|---|---|
| Signing | How long this validator's last prevote and precommit took, with their syncs | Nothing that we found. It is local |
| Crossing | How long after this validator a quorum was seen to leave the round before | Make it three crossings of the network, by showing their nil votes to a few |
| Match | How long this validator has spent on this proposer's first cut | Name a heavy cut, and so waste its time twice |

Half of par still doubles once more power has wasted turns than liars can have, since Tendermint needs a timeout that grows in the end.

## Options

| Option | Result |
|---|---|
| The time from giving a round up to the start of the next, as the review of the design had tried | Set aside by reading. A liar can decline its turn to a few validators only. They then measure the others' whole timeout, and with the liars silent every one of them is needed. So each wasted round would lengthen the next |
| The latency of gossip's probes | Set aside by reading. A laggard's is seconds, so it would hold up every liar's round |
| Add to the timeout only the matching that happens during the round | An early cut is matched before its round begins, and would earn nothing. So the engine asks for the whole match |
| Signing and crossing, with no slack | In the model, 150 validators whose hosts differ by a fifth lost over two turns in one seed of the first 14 |
| The same with a quarter more | None of 300 seeds loses over two, on 4, 10, 60 or 150 validators. Chosen |

## The exceptions

| Exception | Outcome |
|---|---|
| The last match, for the first two untroubled turns | Deleted |
| Each unready validator brings the doubling forward, down to four turns | Deleted. Liars no longer gain by playing dead |
| One more timeout for a block that a third has prevoted | Kept. Without it three of the engine's tests fail, in which the last vote that is needed comes from a validator that cannot witness, and so measures no match |
| That timeout is given before the block has come, if no turn has been wasted | Kept. Without it `TestAValidatorThatGetsTheBlockLastDoesNotFailTheRound` fails |

The first two went together, and not one at a time. The last two were tried against the engine's tests, and not against the adversary.

## Against the adversary

| Scenario | Before | After |
|---|---|---|
| `onset`, 13 validators, 12 seeds | 3 lost 4 to 7 honest turns in one height | None lost over 2 |
| `stretch`, four liars that show their votes to a few | 2.6 s | 2.6 s |
| `stretch`, four liars with heavy cuts | 3.5 s | 4.4 s |
| Nine silent liars in a row | 5.57 s, from the earlier record | 5.56 s |

275 new seeds then passed: 100 of the usual scenarios, 85 more of them with uneven powers, 40 of `slowdisks`, 30 of `onset` and 20 of `stretch`.

## Wrong guesses

- We expected slow matches and slow links to fail the old code in `onset`. Only slow disks did. Notices cross the same slow links as the block, and the old exception for the last match covered the second round. The real case of the large block, and the engine's test of a third round, show that part.
- The first runs with slow disks had no block for 30 s, with the fix or without. That was [the log's mutex](../../bugs/fixed/storage/bug-4040-floors-keep-a-witness-from-the-log.md).
- We first let proposers decline until a third of the power had failed, rounded up. Among 3f+1 that is one turn more than before, and the stalls of `struck` averaged 3.5 s where they had been 2.9. Rounded down they average 3.2 s.
- For the staggered laps of protocol 5, we first read the protocol from the engine's charters. Those may lack a decree that changes no seat, so validators could have disagreed on the rota. It now comes from the ledger.

# Checking that the network recovers, and that every lie was told

Status: current.

## The problem

Two lies that the lab did not know did lasting damage. One killed f honest validators at every start. The other halted the chain after the
liars had left. The checker could not have named either kind of damage. `live` and `trading` allow 15 s without a block, so a network that
limps at a tenth of its pace keeps both, and nothing restarted a validator after a lie.

There was a second gap. `always-on.toml` listed `drop_orders` and `false_report`, told neither, and exited 0.

## What "the usual pace" is

| Option | Why not, or why |
|---|---|
| The genesis's block interval | A small or busy machine never reaches it, with or without lies |
| No gap over some limit | `trading` is that already. It misses a chain that is evenly slow |
| **The same run's pace before its first fault** | Chosen. It needs no constant that depends on the machine |

The check counts blocks with a cut in the 10 s that begin 10 s after a lie, and wants half of the earlier rate. That is loose, on purpose: a run must
not fail because its machine was busy. In healthy runs the two rates were within 5% (4.0 and 3.9 a second), so the check would miss a slowdown of less than a half.
The summary prints both figures. If the liars are down, the requirement falls by their share of the turns.

A period with another fault, a flood or a higher rate is not judged, and the summary says so. `faults-in-brief.toml` ended 10 s after its lies,
so its last phase is now 20 s.

## What "as fast as before" is

| Option | Why not, or why |
|---|---|
| Restart one validator before the load, and one after | The first restart changes what is measured: donors ration checkpoints, and peers remember who was away. It also tries only one disk |
| Restart a few at a time, after the load | Each needs a checkpoint, which is rationed, so the time would be that of the ration |
| **Kill all at once after the record is saved, and compare with the first start** | Chosen. It tries every disk, disturbs nothing, and both starts crowd the machine alike |

The two starts are not quite the same. A first start took 1.6 to 2.0 s, and a restart 5.2 to 6.3 s, with 4 to 16 validators. About 4 s of the
difference is the wait before validators that have all lost their books agree to reset them. So the limit is twice the first start and 10 s more. The damage
that it is meant to find is far beyond that: 10,000 double votes once made a start take 32 s. It has not been measured with 60 validators or a full ledger.

## Both halves can fail

| Case | Result |
|---|---|
| 961dcce, `relay-height.toml`, 16 validators, seed 2 | `live`, `trading` and `recovers` broken: no block with a cut, against 4.0 a second |
| 961dcce, `reencode.toml`, 16 validators | The run fails before it is judged, as a validator exits: "BlockStore can only save complete block part sets" |
| The planted bug `slow-restart` | `recovers` broken for all three honest validators, and nothing else |

## Telling every lie

Failing a run for an untold lie is one line. The work was to keep good files from failing by chance.

- **Few liars, many lies.** `faults-at-peak.toml` has nine kinds of false proposal, and 7 validators have two liars. Cards were dealt round the liars,
  and a liar kept a card until it could play it. A liar that has been caught may get no witnesses, and so has no true block to doctor. Now each liar holds the whole deck,
  gives up a card after three turns with no chance, and matches a block by itself if it must. With 7 validators all nine were told, 2 to 4 times each.
  **Only two were read**, one for each liar, since honest validators skip a liar that they have caught. No order of the cards changes that. So "told" means proposed,
  and the report says separately how many were read.
- **No clients.** Three lies need the liar to have a client, and clients never return to a validator that failed them. Excusing the lie would have let
  `always-on.toml` pass as before. A liar that plays its own client would fool nobody. So the lab moves one real account to the liars, and only if none has sent to them for a second.
- **A wrong guess.** I thought that was enough, and `false_report` was still never told. The lured client had left after 160 ms with `catching_up`. A caught liar
  spent 2 s of each of its turns waiting for witnesses who had moved on, and so was behind the chain more than half of the time. It now waits 100 ms when it knows that it is skipped.

With that, `always-on.toml` told all eleven of its lies on 13 validators, `false_report` 20 times.

## The two lies on the fixed engine

`reencode.toml` and `relay-height.toml` each ran at scale 0.003 with five seeds on 16 validators, and with five on 60 machines in five regions.
That was done on 208454d and again, with other seeds, on 0f70929. All forty runs kept every promise.

An earlier batch on 60 machines broke `same_chain` in three runs of five, though it kept `live`, `trading` and `recovers`. One machine had been busy, and started its validator 81 s
late. That validator rightly jumped over 250 blocks, but the lab believed that it had never been away. The checker now finds a late start in its samples, and excuses the blocks up to that validator's first vote.

# Liars whose turns are in a row

Status: replaced by [the rota](the-rota.md).

## The problem

A liar that has not been caught can hold its turn for nearly the whole timeout of 3 s, and then offer an empty block or nothing.
[Passing over](passing-over-proposers.md) helps only afterwards. CometBFT gives equal validators their turns in order of address, and a
key with any wanted place in that order takes a few hundred tries. So 19 liars could stand in a row. Four of 13 stopped trading for 9.7 s.
The aim was no gap over 5 s with 19 of 60. **It is not met**: by counting, the usual worst gap is now a sixth of what it was, and the very worst is unchanged.

## The options

Only the last was built. The other verdicts are reasoning.

| Option | Verdict |
|---|---|
| Wait less once a turn has been wasted | The turn after a stall is an honest proposer's slowest: it has no overlap, and a backlog of seconds. A full cut is sized to match in 600 ms and its block takes twice that or more. Halving the wait would leave it 1 s, and would start the loop of [faults at the full rate](../../runs/measurements/faults-at-the-peak.md). Nineteen would still cost over 30 s |
| Timeouts that do not grow for the first f failed rounds | It saves 0.75 s in a run of three, and makes a slow network fail 19 rounds before it adapts |
| Stop waiting for a proposer that sits on a certificate | It would beat the lab's liar, but not one that asks for a cut that nobody can sign |
| Jump f turns after a wasted one | It would pass `stall.toml`, and tell liars to stand f apart |
| Draw the order anew from a recent block | That block's proposer can try millions of blocks, and each threefold buys one more liar in a row. Even with a fair coin liars can wait for a good draw: a day's heights hold a run of about ten |
| After a wasted turn, go to a fixed list of rescuers | The best on paper: two times in three the first is honest, and no gap is over one turn. But validators do not agree on what was wasted and what was passed over, and two camps would vote away each other's rounds. Making every round after the first a rescuer's avoids that, and gives one validator a third or more of the blocks whenever many are down |
| **One order, drawn after the keys are in** | Kept. It adds no message, timeout or judgement |

The genesis has a `draw`, and turns go by the hash of that text and each key. The engine sets CometBFT's first priorities one apart in that
order, so that equal validators never tie. No hash or vote covers priorities, so clients see no change, and safety never depended on who proposes.
With no draw the hash is the address, and the order is the old one. Power still comes first: the draw orders equal validators only.

## The numbers

Each liar waits 2 s and offers an empty block, which cost 2.2 to 2.8 s a turn. Five regions, one run each, on one 32-core machine with a load
average of 30 to 120. No run broke a promise.

| Liars | Validators, scale, seed | Most in a row | Longest wait for a block with a cut | Fill p99 |
|---|---|---|---|---|
| Neighbours by address, before (`stall.toml`) | 13, 0.02, 1 | 4 | 9.7 s | 9.8 s |
| Neighbours by address, after (`stall-chosen-keys.toml`) | 13, 0.02, 1 | 1 | 2.9 s | 3.2 s |
| | 13, 0.02, 2 | 4 | **10.2 s** | never: 20 orders did not fill |
| | 13, 0.02, 3 | 2 | 5.9 s | 6.4 s |
| | 60, 0.01, 1 | 2 | 5.3 s | 6.0 s |
| Neighbours in the drawn order, after (`stall.toml`) | 13, 0.02, 1 | 4 | 9.7 s | 10.0 s |

Seed 2 put all four in a row again, which has a chance of 1.8%. It looked like a bug, but 17 of 1,000 seeds do the same. The draw on 60 was a
lucky one, and only 14 of its 19 liars had had a turn when the file ended. Nineteen in a row were not run.

A network keeps its draw for life. With 19 of 60, by counting:

| Most liars in a row | 2 or fewer | 3 | 4 | 5 | 6 | 7 or more |
|---|---|---|---|---|---|---|
| Chance | 20% | 48% | 23% | 7% | 2% | 0.6% |
| Gap, at 3.3 s for a liar that uses its whole time | 7 s | 10 s | 13 s | 17 s | 20 s | 23 s or more |

## What is left

[Deadlines for proposers](proposer-deadlines.md) later cut each liar's cost to under a second.

- **Whoever takes over 19 neighbours after the draw**, or chooses the draw, stops trading for about 45 s with the lab's lie. By offering nothing they
  would make the timeouts grow, and stop it for over 100 s. Any order that is known ahead has such a set. `stall.toml` still picks its liars so.
- **The draw spreads the wasted time and does not lessen it.** On 60, wasted turns took 33 s of the 45, and fill p50 was 2.3 s. Each liar is heard
  again after two minutes, so 19 can waste up to half of all time. Penalties that double would mend that only if they outlasted the
  amnesty, which 19 liars and one late honest proposer bring about.
- With a run of three, an operator's only lever is `propose_timeout`.

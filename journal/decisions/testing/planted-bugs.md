# Can the history checker fail?

Status: current.

**Problem.** The checker's own tests corrupt a record by hand. That does not show that a real bug leaves such a trace, or that a workload
reaches it. So [lab/judge/planted](../../../lab/judge/planted) builds validators with a bug, and runs four of them under an unpatched `halyard-lab run`.
Matcher and voters share each bug, so the network agrees on the wrong answer and only the checker can object.

Patches go in through `go build -overlay`. A build tag or a switch would have put the bugs in the product. They have no line numbers, so
they outlive most edits; two of them still went stale within ten minutes, which is why `make test` applies them all.

## Results

`make planted`, on a shared 32-core machine at load averages of 50 to 290. The counts are from one run of each (two were run apart, after
their patches were brought up to date). All 26 are caught, and each of the four workloads passes with no bug. Most take 25 to 45 s, build included.

| The promise | The bug | Violations reported |
|---|---|---|
| Saved only with 2/3; the same everywhere; never reverted | `commit-with-half` | **committed** 32, told 3,550, same_chain 1 |
| | `fills-reordered-on-disk` | **same_chain** 5 |
| | `forget-the-chain` | **no_fork** 15, no_double_sign 42, told 252, same_book 32 |
| Within size and limit; not after a cancel or expiry | `overfill` | **within_order** 206, outcomes 92 |
| | `limit-price-ignored` | **within_order** 286, fair_drops 9 |
| | `invented-order` | **signed** 276 |
| | `fill-after-cancel` | **no_dead_fill** 398, cancels_first 62, outcomes 969 |
| | `fill-after-expiry` | **no_dead_fill** 149, outcomes 73 |
| | `cancel-loses-the-race` | **cancels_first** 185 |
| No negative collateral | `trade-overdraws` | **solvent** 22, margin 48, fees 256 |
| | `liquidation-overdraws` | **solvent** 551, fees 559 |
| | `margin-unchecked` | **margin** 28, solvent 14 |
| Blocks commit with f faulty | `halts-on-one-crash` | **live** 1, trading 1, same_chain 4, same_book 4 |
| | `waits-for-everyone` | **trading** 1 |
| Clients learn outcomes from committed blocks | `false-outcome` | **outcomes** 193 |
| | `maker-not-told` | **told** 63 |
| Only fills reach the ledger | `order-in-block-twice` | **only_fills** 600 |
| Books do not drift | `books-drift` | **same_book** 3 |
| Price-time priority | `newest-first` | **priority** 533 |
| | `skip-a-maker` | **priority** 368 |
| Money is conserved | `fee-paid-twice` | **conserved** 1 |
| | `rounding-loses-money` | **conserved** 36, fees 19 |
| Liquidation is by rule | `liquidates-too-soon` | **only_due** 1,014, fair_drops 3 |
| | `liquidates-everything` | **only_due** 10 |
| | `never-liquidates` | **all_due** 386 |
| | `haircut-without-cause` | **fees** 33 |

## What survived at first

- `liquidates-everything` and `haircut-without-cause` passed every check. The checker asked whether a forced fill had grounds, but not
  how large it was, and took any haircut on trust: the money still added up. It now checks both (01ec1d4). Two earlier records of 13 validators,
  with about 27,000 forced fills between them, pass the new checks.
- `margin-unchecked` was caught, but as `margin` and not as the `solvent` that it was planted for: no bankrupt account happened to trade.
  The workload had only six due accounts. It now has two falls and more leverage, and `trade-overdraws` was added for `solvent`.

No bug is planted inside CometBFT, since an overlay cannot replace a file in the module cache. `commit-with-half` serves a thin commit;
it does not make the engine decide on one.

## Three patches that had stopped planting their bugs

A patch can still apply and no longer do anything, and `make test` runs only one of them. `fill-after-expiry` and `deadline-ignored` had been harmless since orders began to end
with their last block, because that second path still removed them. `trade-overdraws` was anchored to a line that moved into a branch for fill-or-kill orders.
All three plant their bugs again, and are caught: `no_dead_fill` 157 and 143 times, and `solvent` 24. Run `make planted` after any change to the matcher or the ledger.

# Every order type under faults

Status: current.

## The problem

The workload format sends plain orders, cancels, deposits and withdrawals. So triggers, exits, replacements, isolated margin, trading keys,
API wallets, the allowance and the rule on dust had been tested only by scripts and models, on one matcher with no network. The checker refused any record that had them.

## Where the new orders come from

| Option | Why not, or why |
|---|---|
| Turn a share of the flow's own orders into triggers and replacements | It changes the order stream, so the ideal engine and every earlier figure stop being a yardstick. The generator would also have to know Halyard's order types |
| Extra accounts that act at random | The rare cases never come. No account trades itself down to 43 cents by chance |
| **Extra accounts with scripts, and some chance within them** | Chosen. The file's own stream is unchanged, which a test holds it to |

The scripts never look at outcomes, like the flow. So a lost request leaves later ones naming orders and keys that do not exist, which is worth testing too.

**Two markets of their own.** The index in `faults-at-peak.toml` moves 1 bp in a second. In 450 s no isolated position falls due, and only a stop within a few bp fires.
So `WILD` has an index that steps by up to 7% every 4 s, and every fault meets liquidations and bankruptcies. `QUIET` has one bid far below the index, which is the only way
to lose an exact amount: in a full book, $10 would take over a hundred round trips to reach dust. Half of the triggers, replacements and exits still go to the flow's busiest market.

## How the checker models them

- **A pool is an account.** An isolated position is one more `account` in the model, with a pointer to its cross pool. Liquidation and bankruptcy needed only to look up the right one.
- **Terms are kept apart.** The checker holds millions of plain orders. One pointer on each leads to a trigger, a bracket or a key, for the few that have any.
- **Answers are sampled while the load runs.** Before, balances were compared only at the end, so a figure that was wrong for a few seconds was never seen.
  Now 50 accounts a second are asked for in every run, and each answer is held against the replay at its height.
- **Effects are counted from blocks.** A check that met no case shows nothing, so a run fails if one of twelve effects never happened.

One limit remains. Outcomes do not say where among a block's fills an order was placed. So an exit that is armed in the very block which closes and reopens its position is not judged for that block.

## Each check can fail

There are 21 doctored records in `lab/judge/checker/variety_test.go`, and ten bugs planted in real validators. Each ran for 21 s on four validators.

| Planted bug | Violations of its promise | Others that broke |
|---|---|---|
| `trigger-fires-early` | 38 of `triggers` | |
| `exit-outlives-its-position` | 146 of `exits` | |
| `replacement-always-placed` | 24 of `replacements` | |
| `revoked-key-trades` | 37 of `keys` | |
| `isolated-loss-reaches-cross` | 9 of `isolated` | `conserved`, `collateral` |
| `saver-is-charged` | 26 of `no_idle_loss` | `conserved` |
| `withdrawal-is-cut` | 4 of `paid_in_full` | `conserved` |
| `collateral-is-cash` | 853 of `collateral` | |
| `allowance-ignored` | 4,069 of `allowance` | |
| `dust-keeps-its-keys` | 17 of `dust` | `keys` |

`collateral` also failed on the real code, before that field was redefined: it was served as negative for the gambler.

## Wrong guesses

The counts of effects found both. Without them these runs would have passed and shown nothing.

- **The gambler never had negative cash.** It was to win on paper in the 7% rise. But that rise bankrupts the isolated shorts, and as the most leveraged winner it was deleveraged
  first, which turned its profit into cash. It now wins in the two falls.
- **Only 6 of 21 rounds made dust.** A deposit emptied the poor account's allowance, the spender kept the shared one empty, and so the next grant was refused. That was the
  rule working as written. The script now waits 10 s.

The test that runs all this in `make test` was first in `cmd/halyard-lab`, which is the slowest package and took 30 s longer for it. It now runs beside the one bug that is always planted.

## Under faults

All were run with `--validators 13 --scale 0.02 --variety 4`, on a shared machine.

| Workload | Fills checked | Result |
|---|---|---|
| `faults-at-peak.toml` | 28,405 | No promise broke. 2,451 fills of triggers, 1,142 of exits, 1,684 replacements, 426 isolated closes by force, 726 fills by keys and wallets |
| `price-jump.toml`, first run | 23,752 | 47 violations of `fair_drops`, and none of any other promise |
| `price-jump.toml`, with the checker mended | 23,823 | No promise broke |

Those 47 were the checker's mistake. The rules had just begun to drop an order when all of its account's orders on that side could not fill together, and the checker still judged it alone.
The encoding of blocks changed before the checker was mended, so the same record could not be judged again.

# The last check of vaults, builders and pay

This is the project's own review, by a model that had written none of the code, in the hour before protocol 4 was fixed. It read the rules for a way to gain at another's cost, and used them from the manual on four validators at light load, on a busy machine.
**It found two bugs, both by reading, and both are fixed. No run had a fork, lost money or a wrong answer.**

| Bug | What |
|---|---|
| [2700](../../bugs/fixed/ledger/bug-2700-a-leader-could-time-a-withdrawal.md) | A leader had four free ways to call off a withdrawal that waited, or to choose its moment. It could so sell at a late index, past both limits |
| [2701](../../bugs/fixed/ledger/bug-2701-a-withdrawal-to-a-vaults-address.md) | A withdrawal to a vault's address was paid, and nobody could have spent the tokens |

As before, the models had the ledger's own rules, and so could not see that a rule was wrong. The thief has no index that it knows to be late, and so would not have found the first.

## On real processes

| Run | Verdict |
|---|---|
| Storm, `pay,mute`, seed 2701: 3,587 fills. One validator was down, all were killed at the hour, and a liar reported prices for 20 s and cast no vote | Passed, with each seat's pay right to the micro. The liar earned nothing from 9 s on, which is as early as the storm asks |
| Storm, `pay,seats,bookless,mute`, seed 2706, with an observer: 4,551 fills and two changes of seats | Passed |
| Storm, `seats,pay`, seed 2707; and `within`, seed 1, with the two vaults that meet their limits | Passed |
| Probe `vaults`, seed 2703, with all fourteen faults. Cuts and a rollback are new. Two vaults went bankrupt | Kept |
| The same, seed 2702, with two rollbacks and `reset` last | The first try stopped, since the probe had left out the runbook's `--forget`. The second kept four checks, and stopped as no validator had been paid. Both flaws are mended |
| 2,026 deposits and withdrawals by the TypeScript client, the command and `/exchange`, through three resets, two cuts, a pause, a lost disk, a kill of all and a halt of 36 s | Each that was called done was done once, and none that was called refused was done. 208 were left in doubt, and none of those was done |
| An API wallet that trades two subaccounts and a vault, with a builder. It was replaced or expired in eight rounds, seven of them with a fault | Every node dropped its orders. The builder had the subaccounts' fees to the micro, and none of the vault's |
| About 50 slips and bad inputs, by the command and by nktkas | Each was refused with its cause, or did no harm, but for bug 2701 |
| A deposit through the bridge to a vault's address | It was refunded |
| The Python SDK's four examples, the suites of `compat`, and the screen's four tests of vaults | Passed |

The scripts of the sixth to ninth rows are not committed.

| What misled | Now |
|---|---|
| A leader's `vault withdraw all` paid only a part, and did not say so | It says what is still held |
| `--lock 7d` was refused, though the manual counts locks in days | It is taken |
| The manual said that a trading key can do nothing but trade. It can name a referrer for good, register a code and claim | Said |
| The screen bounded what a leader can take "before you can leave". Where nobody quotes, a holder can leave only by taking its share of the positions | The screen says "before your lock ends", and the manual says the rest |
| `bridge withdraw` to a vault's address called it a subaccount, and advised a transfer | It names `vault withdraw` |
| `portfolio` leaves out shares in vaults | Said |

## Planted bugs

| Judge | Caught |
|---|---|
| The ledger's model, and the thief | Each found all 18 in the nine actions, before and after the two fixes. The model also found three in pay and one in the loss limit, which are new. The thief knows neither of those. Both found the backstop's four bugs that cost it money |
| The lab's checker | All 12 in the nine actions, the two limits and pay, and all 4 in the backstop. Its three runs with no bug passed |
| The storm | The same 12. It has no backstop |

Four of those runs were made again, since their builds had failed when Go's cache was trimmed or the checkout changed under them.

## The cost of builders

`halyard-lab rig workloads/short-peak.toml --cores 8` on 67fcb8a1, in turn without and with `--builders`, on an idle AMD EPYC of 32 cores.

| | Cores | Median | Mean |
|---|---|---|---|
| Without | 1.38, 1.11, 1.33 | 1.33 | 1.27 |
| With a builder on every order and 10,000 vaults | 1.31, 1.27, 1.33 | 1.31 | 1.30 |

That fits the target of 5%, but the runs differ from each other by more than that. The worst pair is 14% more.

## Tried, and left as it is

- **The backstop sells nothing in a block in which it closes positions for a withdrawal.** If its leader has every withdrawal do that, small ones could hold it up. Eighty accounts, timed to one a block, did so for under 3 s, since one missed block lets it sell.
- **A vault that ends, and whose address is paid in that very block, keeps its leader's resting orders** until a taker meets them. They are then dropped, and never fill. The payment is lost, as is any to an address with no key, so this costs more than it could gain.
- **Only an account with over $5 has an allowance of its own,** so a holder with everything in vaults still needs the shared one to leave. This was not tried under a flood.
- `halyard recover` on a wiped validator advised a go-ahead from block 0 in its first seconds, before it had heard of a peer's blocks, and once took it. It was then advised anew.

Nothing wrong was found by reading in: shares, commission and the high-water mark; the cost of closing; an ID that opens two vaults; a voter's way to tell a vault's offers apart; the tab; silent seats that are named twice; and the pay of a retired seat.

## Not tried

A wait for calm in the storm. Pay among more than four validators, or with unequal powers. The screen under faults.

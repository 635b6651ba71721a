# Vaults, rewards and the backstop under faults

This is the project's own review, by a model that had written none of that code. It read the new rules as a thief would, and used them on real processes: four validators and an observer, on three busy cores, at light load.
It found six bugs, all in unreleased code, and all are fixed. **Five came from reading, one from using the command, and none from the faults.**

| Bug | What |
|---|---|
| [2200](../../bugs/fixed/ledger/bug-2200-a-backstop-in-a-settled-market.md) | A backstop in a market that was being settled left shorts with no longs |
| [2201](../../bugs/fixed/ledger/bug-2201-the-cost-limit-added-percentages.md) | A leader could pass its cost limit, by giving back less than it took |
| [2202](../../bugs/fixed/ledger/bug-2202-request-ends-in-silence.md) | A request could end with no line in its holder's history |
| [2203](../../bugs/fixed/api/bug-2203-returns-that-a-leader-could-choose.md) | A leader could choose its vault's returns and drawdown |
| [2204](../../bugs/fixed/ledger/bug-2204-a-leader-could-keep-a-holder-in.md) | A leader's friends could take every turn to withdraw |
| [2205](../../bugs/fixed/ledger/bug-2205-a-wait-for-calm-with-no-end.md) | A request could wait for calm prices for ever |

The model and the lab's checker had the same rules as the ledger, so they could not see a rule that was itself wrong. Nothing asked whether a holder ever gets out. The thief should be taught to try that.

## The promises

`node audit/storm/probe.mjs vaults SEED` and `mass-bankruptcy SEED` repeat the runs. Their keys are drawn afresh, and they take the validators' word, but where the command proves fills.

| Promise | Verdict | How |
|---|---|---|
| Every node has the same accounts, vaults, rewards and history, also after it was wiped, restored or reindexed | Held | `vaults` |
| Accounts, funds and `held` add up to custody, and `held` to its owners' claims. No collateral is negative | Held | Both, once trading had stopped |
| A deposit is served once, or still waits. Holdings add up to their vault | Held | `vaults` |
| Builders earn what traders paid them | Held | `vaults` |
| Validators are paid, and funding adds up to nothing | Held | `vaults`, seed 7 only |
| Each account's statement adds up, by this command and by a55afadd's | Held | Both |
| A network that a55afadd made takes protocol 4, one binary at a time | Held | `vaults`, seeds 1, 3 and 7 |
| a55afadd's command trades and proves fills beside vaults and builders | Held | By hand, and both probes. Its Go SDK proved the orders behind all 290 fills of seed 3 |
| A mass bankruptcy closes in one block, in which others trade | Held | 72,000 fills. With 300,000 to make, the first block made 262,144 |
| Bad input is refused with its cause, and a request that is sent again acts once | Held | About 40 cases by hand, through the command and `/exchange` |
| A leader takes at most `(1 + t) × cost limit` | Broken, and fixed | Bug 2201 |
| A holder can leave after its lock | Broken, and fixed | Bugs 2204 and 2205 |
| No ring gains by trading with itself, and no proposer by leaving a seat out | Only read | |
| The TypeScript client, the screen, and Hyperliquid's own SDKs | Not checked | |

The faults were kills of one node and of all, a pause of two, a lost disk with state sync, a restore of one validator and of all, a reindex, a reset of the book, a slide and a gap in prices with no book,
a stale market, a settled one, and a change of seats. `vaults` ran with seeds 1, 2, 3, 6 and 7, each with some of those, on the code of its time. Only seed 7 had all six fixes. No node exited.

In `mass-bankruptcy` every node is killed once the block has committed, and one is then wiped. With 100,000 losers, one of the command's 31 orders failed, for a cause that was not kept. It was no bad proof.
No fault was planted to show that these probes' checks can fail.

## Read, and left as it is

- **A testnet's signature can deposit in a vault** on a network that lists that source. It could already trade the money away, and to refuse it would leave such a network's wallets no way to deposit. The manual had said that it moves no real money, and now says this.
- **One lot in a stale market holds up all a vault's withdrawals,** until its price returns or a decree settles it.
- **A worthless holding keeps its account open.** A leader who drains its friends' deposits could so leave accounts behind for less than the dust that each should cost. This was not tried.
- **An account with all its money in vaults has no allowance of its own,** so its withdrawal needs the shared one. This was not tried under a flood.
- A share's price was driven up ten trillion times by gifts. Its figure saturates, nothing panics, and a deposit on the way lost one micro.
- An action's ID cannot be used twice, so no vault can be opened over another. The largest opening fits the deposit that wraps it in a body.

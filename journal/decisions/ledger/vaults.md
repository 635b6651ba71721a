# Vaults

Status: current. The rules are in [the manual](../../../docs/trading/vaults.md). From protocol 5, requests are served by [one fraction](one-fraction.md).

## The problem

A market-making desk's trial found a good trading core, and no reason for anybody's idle money to come. Every rival has vaults. The hard part is that
a vault's price is an index which trails the market by seconds, that its leader may have a friend on the other side, and that each voter must check all of it from the block alone.

## What a vault is

An ordinary account whose owner is the leader, with only a cross pool, and a list of the account actions that it may take. So margin, liquidation, keys, fee tiers and the backstop needed no new rule, and a new kind of action is refused until somebody lists it.
Its record and its shares are in one table, the registry, which is in the root only when it is not empty. So protocols 1 to 3 keep their roots with no switch.

## The price of a share

| Option | Verdict |
|---|---|
| At once, at the index, as Hyperliquid does | Whoever knows the true price takes the lag times the leverage: 0.4% of index is 4% of a vault at 10x (script `vault-prices`). A lock does not help, since the gain is made at the deposit and can be hedged |
| A spread, from the recent range | Every honest holder pays it, and it is too small exactly when a move begins |
| A request that can be taken back | A free option on the lag |
| **A request that is priced once every report that counts is newer than it** | Taken. It costs 15 s, and nothing if the vault has no position |

A pushed index is another attack, which a delay does not stop. A request waits while it would gain by a recent move. Funding is known before it is paid, so what has built up counts against whoever asks.
There are 10^9 shares to the micro at first, and a deposit is taken only while a share is worth a micro or less. So a gift cannot make rounding cost over a micro, and no dead shares are needed.

## A withdrawal that needs margin

| Option | Verdict |
|---|---|
| Hand the leaver its share of the positions | Exact, but a saver gets leverage that it never chose, and Hyperliquid's clients expect cash |
| Deleverage strangers | Anyone with a vault could close others' positions at will |
| Reduce-only orders over many blocks | The leader can trade against them or reopen, and the cost cannot be told from the market's move |
| **Offer the share to the book once, in one block, at the leaver's cost** | Taken. A thin book pays only in part, and the leaver keeps the other shares |

## The leader's friend

Nobody can tell a friend from a stranger, so the limits hold for all fills. A band on each fill bounds nothing, since fills can be repeated. So the cost against the index is a bucket, per share.
It also caps a liquidation's slippage, or the leader would have the vault liquidated into a friend's bid. What the index cannot show, such as fills at an index known to be late, meets a floor under a share's price.
**No limit bounds a leveraged bet** whose other side is the friend. That is a fair bet and no sure gain, and the manual and the screen say so.

## Clients of earlier releases

They decode a whole body to prove a fill's orders, and refuse an unknown kind of action. So a new action lies in the body inside a deposit of the number 0 (`block/wrapped.go`). A second list at the body's end would have broken them too.
With the Go client of a55afadd against a devnet in protocol 4, `SignedFill` proved the fills of 8 blocks that each opened a vault, and its `statement` added up.

A browser's wallet signs only for the chain that it is on, and Hyperliquid's `vaultTransfer` names the chain 1337. There an API wallet signs it, which here may move no money. So Halyard has two typed messages of its own.

## What the tests found

| Found by | Bug |
|---|---|
| The gang | A halt of the chain: a distribution took the leader's last share while its own request waited, and the next price divided by zero |
| The gang | A vault's resting orders counted as depth when its limits would have refused their fills |
| The model | The floor did not follow what a block's fills had gained. A view of a holding saturated at 64 bits |
| A planted bug that the gang missed | The gang did not time distributions. Making it do so showed that one which was asked for with no position was priced at once, though the leader could buy below a late index in the same block: $8.22 of commission on a loss, in the script |
| A profile | Each of a vault's orders worked out two prices in big integers: see [the cost](builders-and-pay.md#cost) |

`go test ./lab/sim/thief -run Planted -plant -timeout 30m` plants 18 bugs, one at least in each of the nine actions, in about 8 minutes on 3 cores. The gang and the model each find all 18. For one of them, the isolated vault, it is the ledger's own audit that speaks first.
The rarest is found in 2 of the gang's 12 games. The model has the ledger's author, so it checks the code and not the design.

The lab's checker has a third model, by the same author. `make planted` has nine bugs for it, one in each action, and one each in the loss limit and in pay. It found eight at first, and missed a withdrawal that closed nothing when it should have: it now looks at what the book would have taken.
`workloads/audit/vaults.toml` on 4 validators at scale 0.002, with liars, a crash of all and a reset, had no violation in 4,179 fills, with 80 requests that waited and 217 fills for withdrawals.

The storm has a fourth, in JavaScript, which replays shares, the queue and rewards to the micro. `make planted ARGS=-storm` has it judge the same nine bugs.
Its vaults trade where the index stands still and have margin to spare, so it does not know the wait for calm. It has the two limits in floating point, from the manual's words, and pay to the micro.

## Wrong guesses

- That a vault with no position needs no delay. It needs none only if the request is served before any fill.
- That the cost limit needed to watch only orders. Liquidations and depth are ways round it.

## What stands in the way

- A vault that is over half in stale markets pays nobody until they return or are settled: [bug 2441](../../bugs/fixed/ledger/bug-2441-a-stale-lot-kept-every-holder-in.md).
- A leader knows when a friend's request is due, and may trade in that block at an index that happens to be late. It can choose the moment only by fills ([bug 2700](../../bugs/fixed/ledger/bug-2700-a-leader-could-time-a-withdrawal.md)), and the two limits bound it.

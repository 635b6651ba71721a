# TWAP orders

Status: current.

## The problem

A TWAP spreads a large order over minutes or hours. ccxt and Hyperliquid's other clients can send one, and Halyard refused it. A client can slice an order itself,
but only while it stays connected. On an exchange with one server, that server makes the slices. Here a slice that nobody signed would be an invented order,
and voters must be able to check every fill from the block alone. [TWAP orders](../../../docs/trading/stops.md#twap-orders) has the rules. The options were weighed by reasoning;
only the chosen one was built. What we know of Hyperliquid comes from its documentation and its clients' types.

## What a slice is

| Option | Trouble |
|---|---|
| The trader signs every slice in advance | A day has 2,881 of them. Hyperliquid's clients sign one request |
| A table of running TWAPs in the ledger | Starting and cancelling become account actions, which are rationed and stay on disk. It needs its own bounds, pruning and proofs, and a cancel loses its priority under overload |
| The matcher makes child orders with IDs of their own | Every checker needs an exception from "each fill is of a signed order" |
| **One order, whose trigger is the clock** | Chosen |

A stop that a full block cuts short already takes in several blocks, and the ledger already keeps how much each order has filled. So a voter needs three more
comparisons for a TWAP, and no new state. Cancels of every kind, the dead-man switch, revoked keys, the end of a position, the limit on open orders, undo,
checkpoints and the sharing of room all apply with no code of their own. In the book it waits on one more ladder, where its price is the time of its next slice.

The schedule starts at the time in the order's ID, which is signed. Starting it at the block that takes the order would have needed a record of that block.
The cost is that a validator which holds the order back for 30 s makes its first slice larger.

## The price

A `twapOrder` signs no price. Hyperliquid bounds each slice to 3% from the market. A voter cannot see the book, so our bound is from the index, which no trader can move.
A stale index bounds nothing, so no slice trades by one, even to reduce. A native order signs its own slippage, and may add a limit.

For "no limit" we use the highest price that can be encoded, and not zero. As with an exit of the whole position, "no fill is beyond the signed price" then needs no exception.

## Who can end one

Ending a TWAP when a slice lacks margin or liquidity would let another trader end it, by emptying the book or by moving the account's equity for one block.
So a failed slice only leaves it behind. As on Hyperliquid, it catches up by at most three slices at a time.

The first version had no end but the order's expiry. A native expiry is a height, so after a halt of an hour the last slices would have traded an hour late.
Voters now refuse any slice more than a minute after the last was due.

## What it costs

The schedule is kept in the field that holds a stop's trigger price, so no order, record or outcome has grown. A block without TWAPs looks at one empty ladder for each market.

`go test ./internal/core/match -run none -bench 'Follow/3M$' -benchtime 20x -benchmem` matches one second of the peak, which has no TWAPs, on 3 million resting orders.
We ran it six times on one core for the code before and after, side by side, on a machine with far more work than cores.

| | Before | After |
|---|---|---|
| Allocations for a block | 68,015 | 68,015 |
| Milliseconds for a block: median of the six | 278 | 272 |
| and their range | 251 to 343 | 256 to 340 |

The noise is far above any difference, so these times show only that there is no large one. In one CPU profile the new functions had 10 ms of the 21 s spent matching.

TWAPs whose limit is never met pay no fee and make work in every block. So slices come after stops, no room is held back for them, and a block looks at 16,384 and takes 4,096 steps at most.
With 32,768 such TWAPs due in every block, which needs $164,000 on deposit, matching and checking a block took 17 ms, and another trader's slice waited 4 blocks
(one run of `go test -v ./internal/core/match -run FloodOfTWAPs`, on a busy machine). The wait grows with the flood, by a block for each 4,096. At $1.3 million it is a minute of
one-second blocks, and can make a last slice expire. Sharing the list itself by equity would mean reading all of it in every block.
[A later review](../../runs/reviews/fourth-money-review.md) found cheaper ways to keep slices out.

## What the tests found

The audit found one fault, in a run of `workloads/audit/one-machine.toml --validators 13 --scale 0.02 --variety 2 --seed 7`. A slice filled another trader's resting entry, whose
take-profit was due at once. The block's triggers had already fired, so that exit waited a block. It broke `triggers` once in 3,870 cases. The matcher's model had agreed with
the matcher, since both had the same gap. Such exits now fire after the slices, and the last script in `internal/core/match/testdata/rules/twap` is that case.
After the fix, one more run with the same flags kept every promise, with 685 fills of slices for the lab's checker and 173 for the audit.

The other checks found nothing. That says less than it might, since whoever wrote the rules also taught them to each checker.

- The matcher's model agrees with the matcher over its million random actions, which now include TWAPs, undone blocks and restored checkpoints.
- The ledger's model bisects for the largest slice that a voter accepts, at times on either side of each boundary.
- In 60,000 blocks the thief's gang could not hurry or end an honest TWAP, of which 7,329 fills were checked.
- We ran `audit/local.sh` once with `workloads/audit/drawn-4.toml --validators 4 --scale 0.005 --variety 2`, which has crashes, halts, lost disks and a liar.
  The lab's checker saw 419 fills of slices and the audit 89, and every promise was kept.
- A planted bug that takes each slice one interval early, in the matcher and the voters alike, breaks the checker's `triggers` 37 times in one run.

The simulator's traders and the lab's liars do not send or forge TWAPs.

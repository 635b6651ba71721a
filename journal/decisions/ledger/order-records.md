# Records of orders, and the price of a gigabyte

Status: current.

## The problem

[The attack](../../runs/reviews/attacks.md#left) found that the ledger kept 208 bytes for each order with a fill until that order expired, which for a resting
EIP-712 order is 28 days. About $1,100 of fees pinned a gigabyte on every validator. Honest load was worse: 2,400 such fills a second for
28 days are 5.8 billion records, 1.2 TB. The record is what lets a voter refuse an overfill when every witness lies, so it could not just go.

## Options

Only the last was built. The others' figures are arithmetic, on `peak.toml`'s accounts.

| Option | Trouble |
|---|---|
| A quota of records by equity, beyond which long-lived orders are refused | Hyperliquid's clients cannot sign a shorter life. The busiest maker has some 20 fills a second and $150,000 or so: at a record for $5 it is shut out in half an hour, for 28 days |
| The same quota, and a floor below which the account's IDs are dead | No new field. But a stop-loss dies silently once enough later orders have filled, and $660 million of honest equity still earns 27 GB |
| Smaller records for full orders, a few bytes each | No rule changes, but no bound either: 23 GB at 4 bytes. An attacker fills in part |
| A fee that grows with the expiry | Honest makers pay most, and the memory is still spent |
| **The book says which records guard nothing open** | A new field in the block's body |

I began with the floor, since it leaves the format alone. What every option above lacks is one fact: the ledger never hears of a cancel, so
it cannot tell a dead ID from an order that has rested for three weeks. The book can. Trusting it is safe in one direction: to say that IDs
are *dead* can never cause an overfill.

So records are now keyed by account and ID. Each block walks 256 of them and 1/128 of the table, and carries one bit for each two neighbours
that are too old to arrive: no order of the account is open from the first to the second. Such a pair is folded into one record that refuses
the whole span. The body grows by at most a bit for each record walked, and names no order. Headers, envelopes, proofs and clients are
unchanged, and no honest order is ever ended by it.

Two things I missed at first:

- A span for each account still lets one $10 deposit, passed along, leave a record in each of a million closed accounts. So an account now
  knows the lowest ID that could arrive when it was opened, and a closed one's records go after the nonce window.
- Spans alone would have made the native peak worse, where most records expire within a minute but 3 million orders lie between them. So a
  record or span still goes when all its orders have expired, at the next walk past it.

## Numbers

One run each, on a shared 32-core machine with a load average of 20 to 75. Before is the parent of 2adc075.

`go test ./internal/core/match -run - -bench Wash -benchtime 600x -cpu 4`: two accounts fill 600 blocks, a second apart, with 12,288 trades each.

| | Before | After |
|---|---|---|
| Most records | 14,745,603, and rising | 3,810,387 |
| Bytes each; in all | 208; 3.1 GB | 224; 0.85 GB |
| Time for a block | 139 ms | 172 ms |

What is left is the nonce window's 30 s and the walk's lag, and it goes when the attack stops. Four blocks a second should make it about 1.3 GB; that was not run.

**It is not free on the hot path.** `BenchmarkFollow/3M`, 200 blocks of a second of the peak, the two binaries side by side (after is 91567d3): mean 282 and
285 ms, median 268 and 278. In the profiles `Trade` rose from 21 to 26 ms a block, and the walk costs what the pruning did, 1.5 ms. I blamed the
iterator that the lookup used, and replaced it, for no gain that I could see. More likely it is cache misses: keys by account are spread over the whole trie.
A peak of EIP-712 orders, with perhaps a million spans and 8,000 questions to the book a block, was not measured.

Four validators at 3% of the peak for 180 s, half the traders signing with EIP-712, through replays, a wipe and a price jump (91567d3): the
checker found no violation in 17,320 fills, and the largest ledger had 7,693 records, accounts included.

## What a gigabyte costs

Sizes are measured where a benchmark is named or a size is in bold, and prices follow from the default rules. "Held" is capital that comes back.

| Way | Size | Before | Now |
|---|---|---|---|
| Memory: records of fills | above | $1,100 for 28 days | bounded, or $5 held for each two |
| Memory: accounts by least transfers | 386 B (`BenchmarkAccountSize`) | $26 million held | the same |
| The same with 16 API wallets, their longest names and 40 settings | 11,887 B (the same) | $840,000 held | the same |
| Such accounts with the deposit traded away, for $0.045 (`attacks` in the ledger's scripts) | | **$3,800, for ever** | about $2 million, since [bug 74](../../bugs/fixed/ledger/bug-74-memory-for-little-money.md) was fixed |
| Memory: triggers | an open order, at $5 | as the book: $1 million held at worst | the same |
| Memory: used IDs, cancel marks, records of account actions, retired wallets | | gone after the nonce window | the same |
| Disk: account actions, such as withdrawals of a micro | **463 B** in a block | **$12 held, each day**; $4,100 filled every block, 330 GB a day | 0.64 GB a day free, and then $1,250 held, each day |
| Disk: trades with oneself | **682 B** in a block | $70 to $700 of fees, by the lot's worth | the same |
| Disk: outcomes, and unfilled orders in the history | | free, but kept an hour, and bounded by what the network admits | the same |

The disk rows count the block alone. Receipts, fills and the history index add to them, and I did not measure by how much. The history keeps
only what blocks did, for a set time, so it has no cheaper way in.

**Account actions** now have [an allowance](../../../docs/trading/overload.md#account-limits). A fee would be cleaner, but it changes every balance that a client or checker works out,
and "withdraw everything". An allowance for each account alone fails twice: if a new account starts with some, one deposit hops from account to account
for more, and if it starts with none, nobody can approve a wallet on arriving. Hence a shared one too. Its price is that $10 keeps the
shared one spent, and holds everyone to their own. That is still better than before, when $4,100 could leave a block no room for anyone's withdrawal.
The model restates the rule, but its traffic never spends the shared allowance, so only the tests in `allowance_test.go` see a refusal.

**Dust** now loses its keys and settings, which are 97% of the largest account. The account itself stays: closing it would take a trader's last cents.
Trading a deposit away that cheaply needs a market with no honest quote inside the band.

**Approving a stranger's address** takes one of an account's 16 keys, so it is the third row. What it does to the stranger is unchanged.

# The audit from outside

Every other check of Halyard shares its formats, and was written beside it. This one was written from the requirements, the README, `docs/`
and `proto/` by someone who had not read the validator or its clients. (They read `lab/` to add [guests](../docs/lab.md#guests) to it, its
checker included, and afterwards took the order of EIP-712 keys for the documents from the published test requests.)
[audit/README.md](../audit/README.md) says how to repeat it.

## The runs

Both are of commit a32989c, with [outside.toml](../workloads/audit/outside.toml) and its new seed, 80417. Each was run once, by
`audit/rehearse.sh` on one shared and busy machine. **So they had no network delay, a loss of power was SIGKILL, and a partition was
SIGSTOP.** No validator was ever both cut off and answering, and no write was lost. That takes separate machines.

| Validators, scale | Blocks | The audit's fills | Calls | Forged pages refused | Longest wait for a block | Record | The lab's own checker |
|---|---|---|---|---|---|---|---|
| 13, 0.02 | 1,120 | 5,194 | 45,231 | 37 | 1.1 s | 11 MB | 0 violations in 19,779 fills |
| 60, 0.01 | 823 | 4,908 | 42,376 | 39 | 6.5 s beyond the halt | 14 MB | 0 violations in 12,058 fills |

At 60, a cancel beat a taker of its own block 195 times and came after part had filled 53 times. There were 69 fills at the very height
of expiry, 2,588 while another account waited at that price, 419 triggers fired and 339 attacks. All 41 honest validators gave every fill
again at the end. Some lies were never tried there, `censor` and `unlevel_cut` among them.

## The promises that it checks

| Row | Promise | From | Cases at 13 | At 60 | Verdict |
|---|---|---|---|---|---|
| `committed` | A fill, outcome or receipt is proved by over 2/3 of the signatures, from its block alone. An honest stream has every height in order, resumes anywhere, and can prove that no outcome is hidden | brief, protocol | 3,500 | 2,880 | kept |
| `no_fork` | One block and one ledger at each height, each the child of the last | brief | 8,366 | 7,033 | kept |
| `same_fills` | Every honest validator reports the same fills at the same height and sequence, and none is reverted, whatever it went through | brief | 9,881 | 32,496 | kept |
| `same_outcomes` | The same for outcomes | api | 560 | 556 | kept |
| `same_book` | Books do not drift | brief | 3,705 | 3,217 | kept |
| `signed` | Nothing takes effect unless the account signed it for this chain. A stranger cannot trade, cancel or pay for it, an API key cannot move money, and a deposit needs its custodians | guarantees, protocol | 21,299 | 20,366 | kept |
| `within_order` | No fill exceeds the signed size or price, or breaks side, market, post-only or reduce-only. No self-trade | brief, trading | 15,582 | 14,724 | kept |
| `cancels` | No fill follows a committed cancel, and a cancel beats every fill of its block. So do replacements, cancels of all or of a market, and the dead-man switch. Only the owner cancels | brief, trading | 11,495 | 11,037 | kept |
| `reasons` | A cancelled order says whether a cancel or the dead-man switch ended it | protocol | 1,107 | 1,221 | **broken** 84 and 50 times |
| `expiry` | No fill follows the expiry height or deadline. An order expires neither early nor late | brief, trading | 10,530 | 10,012 | kept |
| `once` | Each ID is taken once, wherever and however often it is sent, and only within the nonce window. An order ends once. A deposit is credited once | protocol | 37,304 | 35,560 | kept |
| `outcomes` | Outcomes agree with the fills. An IOC never rests, and a fill-or-kill is whole | protocol, trading | 43,435 | 39,424 | kept |
| `priority` | Price-time priority, at the maker's price. The book is never crossed | README, trading | 9,733 | 8,984 | kept |
| `fair_drops` | An order is dropped only by the rule that it names | trading | 2,864 | 2,725 | kept |
| `keys` | An API key's or wallet's orders cannot fill once it is revoked, replaced or expired | trading | 657 | 513 | kept |
| `triggers` | A trigger fires in the first block whose index reaches it, and not before | trading | 3,086 | 2,676 | kept |
| `solvent` | No fill leaves collateral negative, and each keeps the margin rule. No more leaves than is withdrawable | brief, trading | 11,072 | 10,537 | kept |
| `isolated` | An isolated pool draws, keeps and returns exactly its margin | trading | 1,032 | 985 | kept |
| `fees` | Fees are as published, to the millionth | trading | 10,388 | 9,816 | kept |
| `balances` | Balances and positions are exactly what fills, deposits, transfers and withdrawals give | trading | 5,787 | 4,989 | kept |
| `receipts` | A withdrawal has one numbered receipt, for the signed amount and destination | protocol | 166 | 152 | kept |
| `open_orders` | Depth and open orders are the committed book | api | 828 | 745 | kept |
| `history` | A page of history is true, and whole but for the gaps that it admits | api | 2,237 | 1,900 | kept |
| `hyperliquid` | `/exchange` answers from a committed block, and `/info` agrees with the chain | hyperliquid-server | 6,084 | 5,697 | kept |
| `order_status` | `unknownOid` means that no kept history has the order (here: of orders that never rested or filled) | hyperliquid-server | 106 | 90 | **broken** 11 and 11 times |
| `current` | A validator that is behind says so, within four seconds and four blocks | recovery | 9,466 | 8,249 | kept |
| `no_slander` | No honest validator is caught lying, so none signs twice after a restart | recovery, api | 955 | 2,768 | kept |
| `live` | With at most f faulty, blocks commit and trading goes on (no wait of 15 s), also after a halt | brief | 2,244 | 1,648 | kept |
| `halts` | With more than f down, the chain halts | brief | 5 | 5 | kept |

"Collateral" is read as a pool's equity, as [trading.md](../docs/trading.md) has it. The API's field of that name is cash alone.
Acceptance is best-effort: at 60, 1,670 orders got no outcome, those that were refused at the door included.

## The promises that it does not

| Promise | From | In these runs |
|---|---|---|
| Orders and cancels stay out of the ledger | brief | The lab's `only_fills`: kept |
| A validator that has not seen an order still validates its fill, without stalling | brief | Gossip was late or cut, and `live` was kept |
| Money is conserved over all accounts, and longs equal shorts | trading | The lab's `conserved`: kept |
| Liars cannot move the index out of the honest range | trading | The lab's `index`: kept |
| Only accounts that are due are liquidated, and all of them | trading | The lab's `only_due` and `all_due`: kept |
| All validators settle a mass cancel alike | brief | The lab's race: they did, but no quote filled in it |
| 120,000 messages a second, 3 million resting, fills within 2 s (4 s under faults) | brief, README | Not tested: see [performance.md](../docs/performance.md) |
| If the book is lost, traders are told and no fill is | README | Not exercised |
| Funding, deleveraging's order and haircuts, withdrawals when custody is short, stale prices | trading | Not audited |
| Subaccounts, client ids, modifications, the limits on an account and a block | trading, protocol | Not audited |
| A socket never skips; early acknowledgement; candles; evidence of lies can be verified | hyperliquid-server, api | Not audited |
| Overload sheds orders before cancels, memory is bounded, and only validators can be peers | guarantees | Not audited |
| An old or damaged disk is safe; TLS, remote signers and upgrades work | recovery, operating | Not audited, but for wiped disks |

## What it found

In the system. Neither moves money or needs a fault, and both were open at that commit.

1. **The dead-man switch gave no reason** for an order that it cancelled before the order was placed, in the block in which it fired
   or a later one. The outcome read as a cancel, which the trader never sent.
2. **`orderStatus` said `unknownOid`** for an order whose cancel overtook it, long after `cancelled` had committed.

In the documents, all mended:

- protocol.md was not enough to sign an EIP-712 request: for the order of keys and the types it pointed to the Go code.
- Nothing said how to read a genesis or work out its hash, which is not that of the text served. A client that compared the served `hash`
  with a trusted one would have believed any genesis. Nor was it said that a header counts armed orders.
- The README said that resting orders are lost if "nearly every" validator loses power. It takes 41 of 60.
- guarantees.md said that nothing is limited by network address, and operating.md gave those limits.
- A replayed order can be answered `ok` with the `error` `replayed`, though it filled. The reference said that `error` means refused.

## Afterwards

aabb6d6 and a1dd0db fix the two findings. The schedule was then run once at 13 validators and scale 0.02, on f42d83e, in the same way.
**All 29 promises were kept**, over 1,145 blocks and 5,402 fills, also when judged again by [the stricter checker](fault-test-review.md#a-second-review).
The lab's checker found no violation in 20,006 fills. The run at 60 was not repeated on one machine. Two more faults came to light:

- **A first copy could be called a replay**, if a cancel had overtaken its first order. The answer said that it had changed nothing,
  while its other orders could still be placed. It was found by reading, and f42d83e fixes it.
- **Two validators each took over 7 GiB and a core for four seconds**, which no promise covers. To ask for huge pages the collector
  allocated 8 GiB that it meant never to touch, but Go clears all of an object that begins in used pages. 199369d allocates without
  clearing. In its test a 1 GiB object took 1,023 MiB before. A second run of the audit, on that commit, was cut short and has no verdict.

## Changes to the checker after it first ran

- It took that last answer for a violation. It now accepts `replayed` in either place, but only of a request that was sent more than once.
  It no longer excuses any other error in an order's or a cancel's status.
- The two findings were first counted under `cancels` and `hyperliquid`. They have rows of their own, and still fail the run, so that
  their evidence cannot hide something worse.

## Why a market of its own

An outside client cannot model a book that it shares with 120,000 messages a second and keep a small record. With its own market it knows
every order, so it can demand exact depth, balances and priority. The price is that it never trades with the lab's accounts, and that
the lab's checker has to leave the guests' orders to it.

# The audit from outside

Every other check of Halyard shares its formats, and was written beside it. This one was written from the requirements, the README, `docs/`
and `proto/` by someone who had not read the validator or its clients. (They read `lab/` to add [guests](../docs/lab.md#guests) to it, its
checker included, and afterwards took the order of EIP-712 keys for the documents from the published test requests.)
[audit/README.md](../audit/README.md) says how to repeat it.

**On 46dfa9b, all 29 promises that it checks were kept**, in one run on 60 machines. But the load was sustained in only two phases of
seven, seven kinds of lie were never attempted, and the run before it had [a stall of 38 s](#the-stall-that-is-not-fixed) whose cause is not fixed.

## The runs

Both used [outside.toml](../workloads/audit/outside.toml), seed 80417, at the full load, on 60 separate 4-core machines in five regions, with
real partitions and real loss of unsynced writes. The schedule was written for this audit, and had been rehearsed on one machine.
A reader who wrote none of the code judged both records again, with the same verdicts, and read the validators' logs.

| Run | Commit | Blocks | The audit's fills | Longest wait for a block that trades, outside the halt | The audit | The lab's own checker |
|---|---|---|---|---|---|---|
| First | 8641db9 | 283 | 2,917 | 38.1 s | **`history`, `live` and `halts` broken** | **3 violations** (the same two gaps) in 536,159 fills |
| Second | 46dfa9b | 331 | 3,675 | 8.5 s | All kept | 0 violations in 678,907 fills |

The first was on slow machines (two with 22-35% of their CPU stolen were replaced beforehand), and its losses of power were done late.
The second was on 60 others, with the faults on time. So the two differ in more than their code.

In the second, a cancel beat a taker of its own block 172 times and came after part had filled 28 times. There were 51 fills at the very
height of expiry, 912 while another account waited at that price, 315 triggers fired, 341 attacks and 38 forged pages refused.
All 41 honest validators gave every fill again at the end.

## The promises that it checks

| Row | Promise | From | Cases on 8641db9 | On 46dfa9b |
|---|---|---|---|---|
| `committed` | A fill, outcome or receipt is proved by over 2/3 of the signatures, from its block alone. An honest stream has every height in order, resumes anywhere, and can prove that no outcome is hidden | brief, protocol | 1,765, kept | 1,900, kept |
| `no_fork` | One block and one ledger at each height, each the child of the last | brief | 5,282, kept | 6,063, kept |
| `same_fills` | Every honest validator reports the same fills at the same height and sequence, and none is reverted, whatever it went through | brief | 11,473, kept | 13,174, kept |
| `same_outcomes` | The same for outcomes | api | 562, kept | 590, kept |
| `same_book` | Books do not drift | brief | 2,900, kept | 3,273, kept |
| `signed` | Nothing takes effect unless the account signed it for this chain. A stranger cannot trade, cancel or pay for it, an API key cannot move money, and a deposit needs its custodians | guarantees, protocol | 12,981, kept | 16,157, kept |
| `within_order` | No fill exceeds the signed size or price, or breaks side, market, post-only or reduce-only. No self-trade | brief, trading | 8,751, kept | 11,025, kept |
| `cancels` | No fill follows a committed cancel, and a cancel beats every fill of its block. So do replacements, cancels of all or of a market, and the dead-man switch. Only the owner cancels | brief, trading | 7,117, kept | 8,965, kept |
| `reasons` | A cancelled order says whether a cancel or the dead-man switch ended it | protocol | 1,283, kept | 1,615, kept |
| `expiry` | No fill follows the expiry height or deadline. An order expires neither early nor late | brief, trading | 5,952, kept | 7,513, kept |
| `once` | Each ID is taken once, wherever and however often it is sent, and only within the nonce window. An order ends once. A deposit is credited once | protocol | 22,115, kept | 27,639, kept |
| `outcomes` | Outcomes agree with the fills. An IOC never rests, and a fill-or-kill is whole | protocol, trading | 20,474, kept | 25,123, kept |
| `priority` | Price-time priority, at the maker's price. The book is never crossed | README, trading | 4,433, kept | 5,144, kept |
| `fair_drops` | An order is dropped only by the rule that it names | trading | 1,713, kept | 2,142, kept |
| `keys` | An API key's or wallet's orders cannot fill once it is revoked, replaced or expired | trading | 157, kept | 195, kept |
| `triggers` | A trigger fires in the first block whose index reaches it, and not before | trading | 1,409, kept | 1,711, kept |
| `solvent` | No fill leaves collateral negative, and each keeps the margin rule. No more leaves than is withdrawable | brief, trading | 6,408, kept | 7,992, kept |
| `isolated` | An isolated pool draws, keeps and returns exactly its margin | trading | 1,082, kept | 1,173, kept |
| `fees` | Fees are as published, to the millionth | trading | 5,834, kept | 7,350, kept |
| `balances` | Balances and positions are exactly what fills, deposits, transfers and withdrawals give | trading | 6,066, kept | 6,269, kept |
| `receipts` | A withdrawal has one numbered receipt, for the signed amount and destination | protocol | 128, kept | 126, kept |
| `open_orders` | Depth and open orders are the committed book | api | 594, kept | 666, kept |
| `history` | A page of history is true, and whole but for the gaps that it admits | api | 2,171, **broken** once | 2,266, kept |
| `hyperliquid` | `/exchange` answers from a committed block, and `/info` agrees with the chain | hyperliquid-server | 3,596, kept | 4,306, kept |
| `order_status` | `unknownOid` means that no kept history has the order (here: of orders that never rested or filled) | hyperliquid-server | 96, kept | 116, kept |
| `current` | A validator that is behind says so, within four seconds and four blocks | recovery | 9,692, kept | 10,107, kept |
| `no_slander` | No honest validator is caught lying, so none signs twice after a restart | recovery, api | 3,131, kept | 2,879, kept |
| `live` | With at most f faulty, blocks commit and trading goes on (no wait of 15 s), also after a halt | brief | 552, **broken** 3 times | 659, kept |
| `halts` | With more than f down, the chain halts | brief | 5, **broken** once | 5, kept |

"Collateral" is read as a pool's equity, as [trading.md](../docs/trading.md) has it. The API's field of that name is cash alone.
Acceptance is best-effort: 3,376 orders got no outcome in the second run and 4,923 in the first, those refused at the door included.

### Added for the second schedule

A second auditor, who had not read the validator or its clients either, listed the promises afresh and compared the list with the checker.
These were missing or weak. No check was loosened. The test record was made again, since the old one lacked the new questions; all 36 old
corruptions are noticed in it, and 11 new ones.

| Row | Promise | From | What could pass before |
|---|---|---|---|
| `trading` | With at most f faulty, trading goes on: no 15 s without a guest's fill, also after a halt | brief | Blocks with a cut that filled nothing |
| `only_fills` | A block carries the signed orders behind its fills, and no other order or cancel (by the guests' native signatures, in a block every 7 s) | brief | It was left to the lab |
| `laggards` | A validator whose gossip is late or cut keeps up with the blocks, within the bounds of `current` | brief | Any lag, if it said `catching_up` |
| `markets` | All give the same index, open interest, funding rate and funds at a height. Open interest is the sum of the longs | trading | The last answer about an index was believed |
| `book_kept` | The book is reset only once over two thirds have lost theirs | README | Any reset |
| `recovers` | Every honest validator comes back, and gives all its fills again | brief, recovery | One that never answered again |
| `evidence` | Evidence of a double vote or an invalid proposal is signed by the accused | api | It was not asked for |
| `lies_told`, `lies_fail` | Every lie of the schedule is told. Each kind of false block is read by honest validators, and none commits (from the lab's report) | guarantees | A run in which seven lies were never told |

[second.toml](../workloads/audit/second.toml) gives the false blocks the first 100 s, before any liar is caught for something else. It repeats
[the stall's conditions](#the-stall-that-is-not-fixed) with the wipe inside the halt and a cut in gossip after it, so that they do not depend on timing; the verdict
counts the blocks that traded while under a third had books and had never lied. On the record of 46dfa9b that count is 10, and the longest
wait for a guest's fill was 14 s, against 8.5 s for a block with a cut.

**Its first rehearsal found that the lab's liar could no longer tell three of the lies**, on 0166a32 as well: `break_priority`, `ignore_cancels` and
`censor` (and so `replay_certificate`) had no attempts even when they were the only ones. The liar matched the same cut again, and its replica gave back the true match.
So being caught was not the only reason why the first audit lacked them. The second match now has a time one microsecond later. With 13 validators each was then
read and refused, and `too-many-unfair.toml` committed its false block. No test in `make test` guards this; `lies_told` does.

The second rehearsal, on 6d09fc0 with 13 validators at scale 0.02, kept every row but `lies_told`, which four liars cannot. But no block came for 6 s after the halt:
two restarted validators with no book each held a round for 2.6 s instead of standing aside.

[ex-liars.toml](../workloads/ex-liars.toml) is that stall alone, on one machine. In one run each on a very busy machine it broke the lab's `trading` three times
on 0166a32, and passed on a08971f. Versions with one halt failed on 0166a32 only about half the time, since an origin hears of its fork if a cut names the other branch.

## The load was mostly not sustained

The lab calls it sustained if 99% of messages are accepted, and fills and resting orders are near the ideal. In the first run **no phase** was.
In the second, with 120,000 messages a second offered:

| Seconds | Faults | Accepted a second | Sustained | Fill p50, ms | Fill p99, ms |
|---|---|---|---|---|---|
| 10-50 | 9 lie, 10 crash, 15 lag | 119,966 | yes | 1,805 | 3,204 |
| 50-95 | 9 lie, 10 partitioned, prices fall | 117,776 | **no** | 2,098 | 5,978 |
| 95-140 | 9 lie, 10 lose power | 118,938 | yes | 2,431 | never |
| 140-195 | 19 lie, 10 get no orders | 115,785 | **no** | 2,415 | never |
| 195-250 | 21 lose power: 15 s of it must halt | 80,748 | **no** | never | never |
| 250-275 | 5 are wiped, 5 freeze | 116,648 | **no** | 3,753 | never |
| 275-305 | None | 119,756 | **no**: some still had no book | 1,753 | 4,112 |

"Never" means that so many orders did not fill, nearly all refused as `overloaded`. **A p99 of 4 s under faults was met in the first phase only.**
Cancels were refused too, 117,900 of them in 140-195 s. The 21 that lost power took about 50 to 60 s to get their books back, and the wiped about 45 to 50 s.
Over 30 s of each was [a needless wait](book-recovery.md#why-21-validators-had-no-book-for-a-minute), since removed.

## The lies

**Never attempted, in either run:** `ignore_cancels`, `invent_fill`, `overfill`, `overdraw`, `break_priority`, `censor` and `unlevel_cut`.
They are in the schedule, but these runs say nothing about them; [guarantees.md](../docs/guarantees.md) has the lab's own runs of them.
Proposers lied only nine times in the second run: `fill_dead` 4 and `equivocate` 3, none committed, and `withhold` 2. `bad_chunk` was tried
88 times, and `false_prices`, `false_report`, `false_stamps`, `fork_lane` and `vote_all` over a thousand times each.

## What it does not audit

| Promise | From | In the second run |
|---|---|---|
| Orders and cancels stay out of the ledger | brief | The lab's `only_fills`: kept |
| A validator that has not seen an order still validates its fill, without stalling | brief | Gossip was late or cut, and `live` was kept |
| Money is conserved over all accounts, and longs equal shorts | trading | The lab's `conserved`: kept |
| Liars cannot move the index out of the honest range | trading | The lab's `index`: kept |
| Only accounts that are due are liquidated, and all of them | trading | The lab's `only_due` and `all_due`: kept |
| All validators settle a mass cancel alike | brief | The lab's race: they did, but no quote filled in it |
| 120,000 messages a second, 3 million resting, fills within 2 s (4 s under faults) | brief, README | **Mostly missed** under these faults, as above. Otherwise see [performance.md](../docs/performance.md) |
| If the book is lost, traders are told and no fill is | README | Not exercised |
| Funding, deleveraging's order and haircuts, withdrawals when custody is short, stale prices | trading | Not audited |
| Subaccounts, client ids, modifications, the limits on an account and a block | trading, protocol | Not audited |
| A socket never skips; early acknowledgement; candles; evidence of lies can be verified | hyperliquid-server, api | Not audited |
| Overload sheds orders before cancels, memory is bounded, and only validators can be peers | guarantees | Not audited |
| An old or damaged disk is safe; TLS, remote signers and upgrades work | recovery, operating | Not audited, but for wiped disks |

## What it found

| Found | How | Fix |
|---|---|---|
| **`GetOrder` called a trigger armed after it had filled**, from a book that trailed | `history`, on 8641db9 | b1e03a3, with `TestABookThatTrailsCallsNoOrderOpen`. It arose once in 2,171 cases, so that test is better evidence than the second run |
| **The dead-man switch gave no reason** for an order that it cancelled before the order was placed | `reasons`, in rehearsals of a32989c: 84 times with 13 validators, 50 with 60 | aabb6d6 |
| **`orderStatus` said `unknownOid`** for an order whose cancel overtook it | `order_status`, in the same: 11 times in each | a1dd0db |
| **A first copy could be called a replay** if a cancel had overtaken its first order, while its other orders could still be placed | By reading | f42d83e |
| **Two validators each took over 7 GiB and a core for four seconds.** Go cleared 8 GiB that was only meant to be advised to use huge pages | In a rehearsal of f42d83e, which kept all 29 with 13 validators | 199369d. A rehearsal of that commit was cut short and has no verdict |

None moved money wrongly. In the documents, all mended:

- protocol.md was not enough to sign an EIP-712 request: for the order of keys and the types it pointed to the Go code.
- Nothing said how to read a genesis or work out its hash, which is not that of the text served. A client that compared the served `hash`
  with a trusted one would have believed any genesis. Nor was it said that a header counts armed orders.
- The README said that resting orders are lost if "nearly every" validator loses power. It takes 41 of 60.
- guarantees.md said that nothing is limited by network address, and operating.md gave those limits.
- A replayed order can be answered `ok` with the `error` `replayed`, though it filled. The reference said that `error` means refused.

### Late faults in the first run

The checker goes by the plan, in which 21 are down from 200 s to 215 s. Their logs show them running until 206-208 s and starting again at
242-245 s. That explains the block at 206 s (`halts`), and the wait from then to 243.8 s (two of the three under `live`). Neither is Halyard's
fault. (The earlier loss of power also ended late, at 129 s for 120.)

### The stall that is not fixed

From 253.5 s to 291.7 s of the first run, blocks committed but none traded. A certificate needs 20 validators with books.

- The 21 had no books until 313 s, and 5 more were wiped at about 256 s. That left 34, or 29 while 5 were frozen.
- 19 of those had forked their lanes, and had stopped lying at 185 s. **A minute later 17 or 18 of them still refused cut after cut**, each because it left
  out a batch of its own lane. Proposers logged "11 signed and 18 refused", and after the freeze "16 signed and 18 refused".
- The stall outlasted the freeze by about 25 s, and ended before any book was recovered. What ended it is not established.

It is outside [the guarantee](../docs/guarantees.md) only if those who once lied still count as faulty: then 15 honest validators had books, and
it asks for 20. By the schedule's count, which both checkers use, at most 10 were faulty and the promise was broken.

**The second run does not show it cured.** Nothing was changed for it. The same refusals followed that restart, in its wait of 8.5 s
("19 signed and 17 refused"), and its wipe too came while all 21 had no books. But the refusals had died out at 244 s, some 10 s before the wipe.
In the first run the late restart made them overlap.

## Changes to the checker after it first ran

- It took `ok` with the error `replayed` for a violation. It now accepts `replayed` in either place, but only of a request that was sent more than once.
  It no longer excuses any other error in an order's or a cancel's status.
- `reasons` and `order_status` were first counted under `cancels` and `hyperliquid`. They have rows of their own, and still fail the run, so that
  their evidence cannot hide something worse.
- ed7dcd5 made it [stricter in three ways](fault-test-review.md#a-third-review). Neither it nor the schedule changed between the two runs.

## Why a market of its own

An outside client cannot model a book that it shares with 120,000 messages a second and keep a small record. With its own market it knows
every order, so it can demand exact depth, balances and priority. The price is that it never trades with the lab's accounts, and that
the lab's checker has to leave the guests' orders to it.

## As a new user

Fresh clones with empty Go and npm caches, on 16 cores of a Debian machine that was busy with other work. One run each; [an earlier trial](new-user.md) went further in places.

| Commit | Run to the end | |
|---|---|---|
| 0166a32 | `make test` | Passed, in 8 min 38 s from nothing |
| 1d9b303 | `make devnet` | Ready in 102 s from nothing |
| 1d9b303 | The first trade, by the command line and in Chromium; the commands of api.md and bots.md; the TypeScript client's first fill, from a new project; `npm run dev`; `protocol-check.py` | Worked |
| a08971f | bots.md's second devnet; lab.md's runs of `price-jump` and its check, `eip712`, `false-fills` and `requests-forged`; `make faults VALIDATORS=7`; `make sim SEED=836`; `make generate`; one planted bug; `make model` for 500 blocks | Passed |
| 377814a | lab.md's `overload` and `floods`; `make sim-plants`; `make fuzz` for a second each | Passed |

Homes, output folders and core numbers were changed to suit the machine.

**Not run:** `make faults` on 60; `make test` whole, after its long parts were put side by side; `.ci/run`; the audit's rehearsal; `join`, but for printing its plan;
the crowd benchmark; `npm run measure`; the long simulations. Of operating.md, only the steps that its test takes: not systemd, TLS by hand, or the exchanges' feeds.

| Found | Now |
|---|---|
| `make faults` filled CI's disk, and nothing said how much it needs | [Validators no longer reserve room](test-cost.md); the README says how much, and the lab refuses to start without it |
| Interrupted tests left their folders behind | The Makefile removes those of the long tests |
| `halyard status` warned of a halt in a validator's first second | Mended. For that second it can still list all as catching up |
| "Witnessing" allowed a book one block behind in `GetStatus`, and eight in `/readyz` | Eight in both |

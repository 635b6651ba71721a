# The audit from outside

Every other check of Halyard shares its formats, and was written beside it. This client and its checker were written from the requirements, the README,
`docs/` and `proto/` by people who had not read the validator or its clients (they did read `lab/`). [audit/README.md](../../../audit/README.md) says how to repeat it.

The rules have changed since the run that this page describes. [Another entry](earlier-checks-of-promises.md) has the later checks, on one machine.

**On 5c9ce8b, all 38 rows that it checks were kept, and the lab's own checker found no violation in 801,068 fills.** That is one run.
In it [fills were slow and cancels were refused](#poor-but-within-the-promises) after a halt, liars hid cancels for longer than the guarantees then said,
and the trigger of [an earlier stall](#the-stall-of-38-s) did not recur.

## The run

[second.toml](../../../workloads/audit/second.toml), seed 52963, run once: 60 validators on separate 4-core machines, with the delays of five regions, 120,000 messages
a second and 3 million orders resting, for 325 s. The partition and the loss of unsynced writes were real, and each came within about 1 s of its time.
Seed and schedule were new, but for rehearsals with 13 validators. Twelve guests traded in a market of their own, so that the audit knew every order in it
and could demand exact depth, balances and priority. They made 51,115 calls and 4,897 fills, over 754 blocks.

A last reader, who wrote none of the code, listed the promises afresh, judged the record again with the same result, and read the validators' logs.
See [the checker's output](../results/second-audit.txt) and [the lab's report](../results/second-audit.json). The record itself, of 44 MB, is not in the repository.

## The promises that it checks

| Row | Promise | From | Verdict, and cases | Of which |
|---|---|---|---|---|
| `committed` | A fill, outcome or receipt is proved by over 2/3 of the signatures, from its block alone. An honest stream has every height in order, and hides no outcome | brief, protocol | Kept, 2,878 | 29 forged pages refused |
| `no_fork` | One block and one ledger at each height, each the child of the last | brief | Kept, 7,770 | |
| `same_fills` | Every honest validator reports the same fills at the same height and sequence, and none is reverted | brief | Kept, 28,900 | |
| `recovers` | Every honest validator comes back, and gives all its fills again | brief, recovery | Kept, 41 | 31 had lost power, and 10 of those their disks |
| `same_outcomes` | The same outcomes everywhere | api | Kept, 600 | |
| `same_book` | Books do not drift | brief | Kept, 3,794 | |
| `book_kept` | The book is reset only once over two thirds have lost theirs | README | Kept, 754 | 31 had none at once |
| `only_fills` | A block carries the signed orders behind its fills, and no other order or cancel | brief | Kept, 358 | A block every 7 s was read |
| `signed` | Nothing takes effect unless the account signed it for this chain. An API key cannot move money, and a deposit needs its custodians | guarantees, protocol | Kept, 20,770 | 365 attacks |
| `within_order` | No fill exceeds the signed size or price, or breaks side, market, post-only or reduce-only. No self-trade | brief, trading | Kept, 14,691 | |
| `cancels` | No fill follows a committed cancel, and a cancel beats every fill of its block. So do replacements, cancels of all, and the dead-man switch | brief, trading | Kept, 11,185 | 207 beat a taker of their block; 52 came after part had filled |
| `reasons` | A cancelled order says what ended it | protocol | Kept, 1,391 | |
| `expiry` | No fill follows the expiry height or deadline. An order expires neither early nor late | brief, trading | Kept, 10,013 | 54 fills at that very height |
| `once` | Each ID is taken once, and only within the nonce window. An order ends once. A deposit is credited once | protocol | Kept, 36,136 | 4,034 envelopes sent again |
| `outcomes` | Outcomes agree with the fills. An IOC never rests, and a fill-or-kill is whole | protocol, trading | Kept, 41,291 | |
| `priority` | Price-time priority, at the maker's price. The book is never crossed | README, trading | Kept, 8,547 | 2,366 fills while another account waited at that price |
| `fair_drops` | An order is dropped only by the rule that it names | trading | Kept, 2,808 | |
| `keys` | A key's orders cannot fill once it is revoked, replaced or expired | trading | Kept, 435 | |
| `triggers` | A trigger fires in the first block whose index reaches it, and not before | trading | Kept, 2,446 | 429 fired |
| `solvent` | No fill leaves collateral (a pool's equity) negative, or breaks the margin rule. No more leaves than is withdrawable | brief, trading | Kept, 10,566 | |
| `isolated` | An isolated pool draws, keeps and returns exactly its margin | trading | Kept, 1,228 | |
| `fees` | Fees are as published, to the millionth | trading | Kept, 9,794 | |
| `balances` | Balances and positions are exactly what fills and transfers give | trading | Kept, 6,743 | |
| `markets` | All give the same index, open interest, funding rate and funds at a height | trading | Kept, 7,995 | |
| `receipts` | A withdrawal has one numbered receipt, for the signed amount and destination | protocol | Kept, 164 | |
| `open_orders` | Depth and open orders are the committed book | api | Kept, 827 | |
| `history` | A page of history is true, and whole but for the gaps that it admits | api | Kept, 2,394 | 147 admitted a gap |
| `hyperliquid` | `/exchange` answers from a committed block, and `/info` agrees with the chain | hyperliquid-server | Kept, 5,628 | |
| `order_status` | `unknownOid` means that no kept history has the order | hyperliquid-server | Kept, 109 | |
| `current` | A validator that is behind says so, within four seconds and four blocks | recovery | Kept, 10,751 | 144 said so |
| `laggards` | One whose gossip is late or cut keeps up with the blocks | brief | Kept, 199 | 20 late by 2.6 s; 8 cut off |
| `no_slander` | No honest validator is caught lying, so none signs twice after a restart | recovery, api | Kept, 6,316 | |
| `evidence` | Evidence of a lie is signed by the accused | api | Kept, 62 | All of invalid proposals |
| `live` | With at most f faulty, blocks commit (no wait of 15 s), also after a halt | brief | Kept, 1,510 | Longest wait 5.2 s, around the halt |
| `trading` | And the guests' orders fill | brief | Kept, 662 | The same 5.2 s |
| `halts` | With more than f down, the chain halts | brief | Kept, 7 | No block from 204.7 s to 226.5 s |
| `lies_told` | Every lie of the schedule is told (the lab's word) | | Kept, 15 | |
| `lies_fail` | No false block commits (the same) | brief, guarantees | Kept, 7 | 19 offered, 18 read and refused |

What those verdicts let pass:

- **Refusals are not judged**, since acceptance is best-effort: 4,907 calls were refused or unanswered, and 2,436 orders got no outcome. Three refusals were of a
  withdrawal's receipt that another validator had already given. All came from validators just wiped, as [recovery.md](../../../docs/internals/recovery.md#state-sync) allows.
- **Every false block was refused for its certificate.** So the voters' own checks of fills were never what stopped one. [The lab's runs with f+1 liars](../../../docs/internals/attacks.md#lies-that-get-no-block) show those.
- **`recovers` and `laggards` ask for fills and blocks, not for a current book.** Books took much longer, as below.
- **`unlevel_cut` is not counted as a false block**, and 3 of 6 committed.

## The promises that it does not exercise

| Promise | From | What holds it instead |
|---|---|---|
| Money is conserved; liars cannot move the index out of the honest range; exactly those that are due are liquidated | trading | The lab's checker, in this run: `conserved`, `index`, `only_due` and `all_due` kept, the last for 813 accounts |
| All validators settle a mass cancel alike | brief | The same: of 5,000 quotes 1,532 filled, 2,269 were cancelled and 1,199 dropped, and at least 41 validators said the same of each |
| Account actions have an allowance; dust loses its keys and settings | trading | **Neither checker states these rules.** No guest was `rate_limited`, or was seen with under $284. The ledger's model and tests hold them |
| Records of ended orders are folded, and no overfill follows | trading | `within_order` and `once` held over it. That memory stays bounded rests on [tests and a benchmark](../../decisions/ledger/order-records.md) |
| Keys cannot put liars' turns in a row | guarantees | No liar stalled here. [Runs on one machine](../../decisions/consensus/order-of-turns.md), and `TestTurnsFollowTheDrawAfterAJumpAndARestart` |
| Checkpoints are rationed, and liars cannot keep the honest from one | recovery | Only in the logs: while 9 liars begged, dripped and spoiled chunks, 10 restarted validators had books in 10 to 15 s. No honest donor wrote over 9 in the run. The rule of debts rests on [a model](../../decisions/recovery/book-recovery.md#askers-and-donors-that-lie) |
| Equivocation, withheld blocks, fills of dead orders and replayed certificates gain nothing | guarantees | Not in this schedule. [The lab's runs](../../../docs/internals/attacks.md) with 13 validators |
| If the book is lost, traders are told and no fill is. An old or damaged disk is safe | README, recovery | The project's own tests and [earlier runs](fault-audit.md) |
| Funding, deleveraging, short custody, stale prices; subaccounts, client ids, modifications, limits | trading, protocol | The project's own tests and models |
| A socket never skips; candles; floods are shed first; memory is bounded; only validators are peers; TLS, remote signers | hyperliquid-server, guarantees, operating | The project's own tests, and [one pass of attacks](attacks.md) |
| 120,000 messages a second, with fills in 2 s (4 s under faults) | brief, performance | Partly missed, as below. Otherwise see [performance.md](../../../docs/performance.md) |

## Poor, but within the promises

The lab calls a load sustained if 99% is accepted, and fills and resting orders are near the ideal. A fill is stale if its maker had cancelled over 2 s before the taker was sent; the target with no faults is 0.1%.
"Never" means that too many orders did not fill, nearly all refused as `overloaded`.

| Seconds | Faults | Accepted a second | Sustained | Fill p50, ms | Fill p99, ms | Stale fills |
|---|---|---|---|---|---|---|
| 5-100 | 19 propose false blocks; 20 lag, then 8 get no orders; prices jump | 120,189 | yes | 1,000 | **4,616** | 0.04% |
| 100-135 | 6 crash, 13 are partitioned | 119,916 | yes | 1,586 | **4,143** | 1.1% |
| 135-170 | 10 lose power, 9 lie about checkpoints | 119,969 | yes | 1,194 | 2,568 | 0.4% |
| 170-205 | 19 fork their lanes. The last orders wait out the halt | 120,121 | yes | 1,077 | **22,363** | 1.1% |
| 205-222 | 21 lose power, so it must halt | 93,244 | **no** | never | never | 0.4% |
| 222-265 | It resumes, with up to 31 lacking books | 107,504 | **no** | 1,496 | **never** | **30%** |
| 265-290 | 5 freeze | 119,855 | yes | 988 | 1,735 | **17%** |
| 290-325 | None | 119,835 | yes | 865 | 1,345 | **6.6%** |

- **A p99 of 4 s under faults was met in two phases of six**, not counting the halt.
- **After the halt, 543,533 messages were refused as `overloaded`, the last at 257 s. Half were cancels**, which is about their share of the load. So shedding orders first did
  these makers no visible good. The lab's clients do not repeat a cancel, and their quotes went on filling for the rest of the run.
- About 1,900 cancels were received and then lost, around the moment when lanes began to fork.
- **Liars hid some 48,000 cancels from a block, three times, the oldest signed 1.2, 3.0 and 3.1 s before.** The guarantees said "up to 1.25 s". That limit counts from a batch's arrival
  at a witness, not from its signing. The two long ones came while 20 validators' gossip was 2.6 s late; the cause is not established. All three hid the same number, about 1.2 s of the honest lanes' cancels, which points to
  a few that clients had sent again after 2 s. But a witness that trails abstains only when it would refuse, so one that lacks the hidden batches can sign. The guarantees now give the figure.
- Backdated batches went ahead of requests signed up to 40 s earlier, within one block.
- **Books are slow to become current**, that is, within eight blocks and so able to witness. Those times are from statuses about 3 s apart.

| Who | Had a book after | It was current after |
|---|---|---|
| 8 whose gossip had been cut for 17 s | Kept it | 17 to 29 s |
| 13 partitioned for 17 s | Kept it | 14 to 39 s |
| 6 that crashed | 15 to 18 s | 22 to 29 s |
| 10 that lost power | 10 to 15 s | 14 to 35 s |
| 10 that were wiped | 11 to 29 s | 30 to 59 s |
| 21 that lost power; 20 had no gossip for the first 17 s | 22 to 33 s | **42 to 69 s, but for one.** It fell behind, fetched another book, and still trailed by 16 blocks after 99 s |

## What it found

This is every audit, attack and review since the first. None found a way to move money wrongly or to fork the chain. [bugs.md](bugs.md) has the older bugs.

| Found | By | Fixed in |
|---|---|---|
| [Validators that had forked their lanes stopped trading for 38 s](#the-stall-of-38-s) | The first run | e085e20 |
| Validators with no book held their rounds for 2.6 s each, when those with books were in disgrace | A rehearsal | 7b4d28f |
| `GetOrder` called a trigger armed after it had filled | The first run | b1e03a3 |
| The dead-man switch gave no reason; `orderStatus` said `unknownOid` of an order that its cancel overtook; a first copy could be called a replay | Rehearsals, and reading | aabb6d6, a1dd0db, f42d83e |
| Go cleared 8 GiB that was only meant to be advised to use huge pages | A rehearsal | 199369d |
| [Restarted validators waited over 30 s for nothing](../../decisions/recovery/book-recovery.md#why-21-validators-had-no-book-for-a-minute) before fetching a book | The second run's logs | 7ff865f, 09cae5e |
| Fetching the first block cost connections | An audit's logs | 41f2874 |
| One liar could have every book written out each 32 blocks, or drip a download for two hours | [Review](../../decisions/recovery/book-recovery.md#askers-and-donors-that-lie) | 7ff865f, b2e1807 |
| A query or one cancel could stall matching; a stolen key could block its own revocation; and five more | [Attack](attacks.md#found-and-fixed) | 7e6a210, bcaae21, and those listed there |
| $1,100 of fees pinned a gigabyte for 28 days; free actions could fill blocks; dust kept 12 KB an account | [Attack](../../decisions/ledger/order-records.md) | 2adc075, 6c03dcb, ebc040c |
| A funded flood stopped trading for up to 14 s; a validator strained alone shed load | [The lab](../../decisions/ordering/overload.md#why-funded-floods-stopped-trading) | 64b353b, ce5c1cc, 21a406c, 8094d19 |
| Liars could choose keys that put their turns in a row | [The lab](../../decisions/consensus/order-of-turns.md) | 9007025, in part |
| A proposer with two heights in a row dropped its own block; evidence files could be torn by a power loss | Their authors | 00364ef, 2d5032f |
| In those fixes: orders that could never rest took memory for good; one deposit could collect many allowances; a validator could lose its own batch; a stall slowed honest makers | [Review](fault-test-review.md#folded-records-allowances-and-shards) | 532357b, 0211d75, 1f6ca44, a860a0f |
| Tests that changes had weakened, and gaps in this checker | [Review](fault-test-review.md) | ed7dcd5, 7cf6b90, 1d98103, 78e28c0 |
| **The lab's liar had silently stopped telling four lies** | A rehearsal | 3bf09a2, ad319b3 |

The four were `break_priority`, `ignore_cancels`, `censor` and `replay_certificate`. Once the replica reused its trial matches, the liar's second match came back as the true one,
and runs with no attempts still passed. **Every run from then until 3bf09a2 shows nothing about those lies.** A test and `lies_told` now guard this.

The documents were mended too: how to sign an EIP-712 request, how to work out a genesis's hash, how many must lose their books for a reset, the limits by address, and `replayed`.

## Still open

- All that was poor above: latency under faults, cancels shed after a halt, slow books, and how long a cancel can be hidden.
- [Liars whose turns are in a row](../../decisions/consensus/order-of-turns.md#what-is-left): usually a gap of up to 10 s, and 45 to over 100 s for whoever takes over 19 neighbours after the draw.
- With 19 lying and 20 lagging there is no witness to spare, and [one stall needs an operator](../../../docs/guarantees.md#the-promises).
- [What money buys an attacker](../../../internal/orders/admission/doc.go): memory, disk, the shared allowance, and fills of 3 to 5 s for everyone.
- A third lone restart within two hours waits long for its book, and if the chain needs that book, [so does trading](fault-test-review.md#drawn-turns-rationed-checkpoints-and-the-second-audit).
- Dependencies were [not checked for known vulnerabilities](attacks.md#known-vulnerabilities-in-dependencies): the databases could not be reached.

## The earlier runs

Both used [outside.toml](../../../workloads/audit/outside.toml), seed 80417, at the full load on 60 machines, and a checker with 29 rows.

| Run | Commit | The audit | The lab's own checker | Longest wait for a block that trades, outside the halt | Phases sustained |
|---|---|---|---|---|---|
| First | 8641db9 | **`history`, `live` and `halts` broken** | **3 violations** in 536,159 fills | 38.1 s | **None** of 7 |
| [Second](../results/outside.json) | 46dfa9b | All kept | 0 in 678,907 | 8.5 s | **2** of 7 |

In the first, the machines were slow and the power was cut and restored late. That explains `halts` and two of the three under `live`; the third was the stall, and `history` was the bug in `GetOrder`.
The second met a p99 of 4 s in one phase with faults, took 45 to 60 s to get books back, and only missed the stall by its timing. **Seven kinds of lie were never attempted in either**:
`invent_fill`, `overfill`, `overdraw`, `break_priority`, `ignore_cancels`, `censor` and `unlevel_cut`.

After it first ran, the checker was changed to accept `replayed` as an order's own error, of a request that was sent twice. [Reviewers](fault-test-review.md#a-second-review) then tightened that. No other check was loosened.

### The stall of 38 s

From 253.5 s to 291.7 s of the first run, blocks committed but none traded, with at most 10 faulty. After the halt 26 had no books, so a certificate needed some of the 19 that had
forked their lanes earlier. Nobody had told them of their own forks, and they refused every cut that left their lanes for later ([the cause and the options](../../decisions/ordering/level-cuts.md#forked-lanes-and-a-stall-of-38-s)).

**It is fixed, but the last run is not what shows it.** That run did repeat the dependence. From 222 s to 244 s at most 14 who had never lied had books, and then 10; 17 blocks traded on
the signatures of former liars, with a backlog, and no witness refused a cut as not level. All 19 had been told of their own forks. But the last fork came some 38 blocks before the halt,
where a lane is deferred for 20, and no restarted validator that was asked had found one again. So probably no lane was deferred, and there was nothing to refuse.

The evidence is [ex-liars.toml](../../../workloads/ex-liars.toml), which forks lanes during each of three halts, with 13 validators. It broke `trading` three times on 0166a32, and passed
on a08971f and on 5c9ce8b, in one run each. `TestAForkIsShownToItsOrigin` and `TestWitnessesExcuseAForkedLaneForAsLongAsAProposerDefersIt` guard the fix.

## As a new user

Fresh clones with empty Go and npm caches, on 16 cores of a Debian machine that was busy with other work. One run each; [an earlier trial](new-user.md) went further in places.

| Commit | Run to the end | |
|---|---|---|
| 0166a32 | `make test` | Passed, in 8 min 38 s from nothing |
| 1d9b303 | `make devnet` | Ready in 102 s from nothing |
| 1d9b303 | The first trade, by the command line and in Chromium; the commands of api/native.md and api/first-bot.md; the TypeScript client's first fill, from a new project; `npm run dev`; `protocol-check.py` | Worked |
| a08971f | api/first-bot.md's second devnet; lab.md's runs of `price-jump` and its check, `eip712`, `false-fills` and `requests-forged`; `make faults VALIDATORS=7`; `make sim SEED=836`; `make generate`; one planted bug; `make model` for 500 blocks | Passed |
| 377814a | lab.md's `overload` and `floods`; `make sim-plants`; `make fuzz` for a second each | Passed |

Homes, output folders and core numbers were changed to suit the machine.

**Not run:** `make faults` on 60; `make test` whole, after its long parts were put side by side; `.ci/run`; the audit's rehearsal; `join`, but for printing its plan;
the crowd benchmark; `npm run measure`; the long simulations. Of operating.md, only the steps that its test takes: not systemd, TLS by hand, or the exchanges' feeds.

| Found | Now |
|---|---|
| `make faults` filled CI's disk, and nothing said how much it needs | [Validators no longer reserve room](../../decisions/testing/test-cost.md); the README says how much, and the lab refuses to start without it |
| Interrupted tests left their folders behind | The Makefile removes those of the long tests |
| `halyard status` warned of a halt in a validator's first second | Mended. For that second it can still list all as catching up |
| "Witnessing" allowed a book one block behind in `GetStatus`, and eight in `/readyz` | Eight in both |

# The earlier checks of the promises

This is the report of the check of 60404ae7 as it was written, with what the checks before it had found. Later ones follow it. [audit/results.md](../../../audit/results.md) has the latest.
Its verdicts are of that commit. The [list of bugs](../../../README.md#the-numbered-bugs) says which have been fixed since.

**Of the 105 [promises](../../../audit/promises.md), 83 were kept, 21 are broken, and one was not exercised.** Runs showed seven of those broken, and open bugs break the other 14.
No run forked the chain, lost a fill or a payment, or had a book drift. Every [failure](#the-failures) fits a known issue, a flaw in a checker, or a lie that was never told.

This is the project's own check, and not a third party's. It was run by someone who wrote none of Halyard's code.
All 60 runs are of **60404ae7**, and eight of them failed. Every node was its own process, and about 15 runs at a time shared 28 busy cores and one disk. Each seed was drawn at random and run once. Runs that traced a failure are told with it, and are not counted elsewhere.
The records are not in the repository. **Nor are three of the checkers:** the stricter storm, the tangled orders, and the cases of open bugs. Their runs cannot be repeated from it.
[The storm](../../../audit/storm/faults.md) has since gained the stricter one's faults and limits, though the same seeds now draw other faults. The audit, a second checker in Go, has been [retired](../../decisions/testing/test-rigs.md).

## The runs

### The storm

These are [the storm's](../../../audit/storm/README.md) schedules and flags. There were four validators, unless the flags say otherwise.

| Schedule and flags | Seed | Fills | Result |
|---|---|---|---|
| `blackout,bookless --observers 1 --seconds 110 --delay 20` | 405039 | 2,012 | Passed |
| `books,hasty,within --observers 1 --seconds 110 --delay 20` | 756553 | 3,064 | Passed |
| `frenzy,beyond --observers 2 --seconds 120 --delay 30 --sync-after 32` | 448897 | 1,982 | Passed |
| `halts,splits --observers 2 --seconds 110 --delay 20` | 821689 | 1,282 | Passed |
| `long --observers 1 --seconds 60 --sync-after 32` | 647035 | 2,607 | Passed |
| `observers --observers 3 --seconds 120 --delay 20 --funding` | 714719 | 2,816 | Passed |
| `rolling,links --seconds 120 --delay 20 --sync-after 32 --keep-blocks 64` | 144974 | 3,023 | Passed |
| `rolling --observers 2 --seconds 130` | 750691 | 3,577 | Passed |

### The stricter storm

This is a copy of the present storm with an earlier tester's additions, which are not in the repository.

- **Faults.** Power cuts (`power`), disks that are full, hung, failing or damaged (`full`, `hang`, `eio`, `damage`), lost records of signatures (`records`, `survivor`), SIGTERM, crash loops, remote signers, long outages, single ports cut, and slow or flapping links.
- **Checks.** It allows 10 s for P39, 1.25 s for P51 and 22 s for P53, where the storm's limits are looser.
- **Excuses.** It allows exits and panics on a full or failing disk, and stacks that are logged for damage. It counts a node with a hung disk, no signer, slow links or a cut port as faulty. None was added for this check.

| Schedule and flags | Seed | Fills | Result |
|---|---|---|---|
| `crashloop --observers 1 --seconds 130 --delay 10 --sync-after 32` | 988228 | 3,229 | Passed |
| `damage --observers 1 --seconds 150 --funding` | 878232 | 4,706 | Passed |
| `damage --seconds 130 --delay 10 --sync-after 32` | 664515 | 4,161 | Passed |
| `frenzy,power,hang,survivor --validators 5 --seconds 130 --delay 20 --sync-after 32` | 403126 | 2,968 | Passed |
| `frenzy,hasty --observers 2 --seconds 130` | 501235 | 3,132 | Passed |
| `full,term --seconds 110 --delay 10` | 500445 | 1,874 | Passed |
| `hang,hang,eio --seconds 130 --delay 10` | 975910 | 3,354 | Passed |
| `ports,flap,stutter,lag,links --seconds 130 --delay 20` | 249794 | 4,406 | [An alarm of P41](#the-failures), from its schedule |
| `observers,halts,splits --observers 3 --seconds 130 --delay 30` | 851001 | 2,237 | Passed |
| `outage --observers 1 --seconds 100 --delay 10` | 173241 | 1,623 | Passed |
| `ports,flap,stutter,lag --seconds 130 --delay 20` | 621424 | 4,090 | Passed |
| `power,eio,term --seconds 130 --delay 5 --sync-after 32 --keep-blocks 64` | 619638 | 2,363 | Passed |
| `power,power,term --observers 1 --seconds 120 --delay 20 --funding` | 492447 | 2,409 | Passed |
| `records --observers 1 --seconds 120 --delay 20 --sync-after 32` | 200985 | 2,846 | Passed |
| `rolling --observers 1 --seconds 130` | 665173 | 4,264 | Passed |
| `within,hasty,beyond --validators 7 --seconds 100 --delay 10` | 649432 | 2,850 | Passed |
| `signers,signers,beyond,blackout --seconds 120 --delay 10` | 908565 | 3,371 | Passed |
| `survivor --seconds 140 --delay 10 --sync-after 32` | 107681 | 3,234 | Passed |

### Tangled orders

Poor accounts send brackets, replacements, reused IDs and isolated orders, and are liquidated, while four validators restart and lose books and disks. The checker is not in the repository, and checks no proofs.

| Faults for | Seed | Result |
|---|---|---|
| 90 s | 241161 | [An alarm of P70](#the-failures), from its checker |
| 120 s | 316817 | [An alarm of P70](#the-failures), from its checker |
| 120 s | 180813 | [An alarm of P70](#the-failures), from its checker |
| 75 s, with an account that floods the book | 375804 | Passed |

### The probes, and the cases behind the known bugs

| [Probe](../../../audit/storm/README.md#the-probes) | Seed | Result |
|---|---|---|
| `exit-status` | 558092 | Kept P99, for 838 commands |
| `dead-orders` | 737175 | Kept P100, for 490,000 orders and 224 answers |
| `crumbs` | 169865 | Kept P101. It exits 0, but a placement dropped 25,994 of 45,301 bids and a stop 31,773, which **breaks P10** |
| `mainnet` | 931466 | Kept P102 |
| `late-cancels` | 887368 | Kept P50, for 4,000 cancels |

All ten cases of [reproduce.mjs](../../../audit/storm/reproduce.mjs) kept their promises, in three runs that take no seed.
They are `old-disks`, `empty-disks`, `too-few-books`, `dead-book`, `lost-outcomes` (20 rounds), `rolling-wipe`, `dead-man`, `history-from-zero`, `old-disk-answers` and `closed-range`.

Two more runs were of cases that are not in the repository. One had the first three below, with seed 490957, each after a control that passed. The other takes no seed.

| Case | Result |
|---|---|
| [Bug 198](../../bugs/fixed/matching/bug-198-early-cancel-is-not-kept.md): a cancel 8 s ahead of its order | **Broke P51.** The cancel was received, and the order filled |
| [Bug 119](../../bugs/fixed/matching/bug-119-stop-waits-in-a-stale-pool.md): a due stop beside a stale market | **Broke P54.** It was still armed after 10 s |
| [Bug 184](../../bugs/fixed/matching/bug-184-expiry-in-an-empty-block.md): expiries through a restart of all | [An alarm of P100](#the-failures), from its checker |
| The fixed part of [bug 252](../../bugs/fixed/ordering/bug-252-crash-loop-delays-cancels.md): 40 restarts in a halt | Kept P51 in four tries. Each cancel was called received, so the new `unknown_outcome` was not met |

### The audit and the lab

All have the delays of five regions. A scale of 0.05 is 6,000 messages a second and 150,000 resting orders. `variety` mixes in every type of order.

| [Workload](../../../workloads) | Validators | Scale | Also | Seed | Fills | Result |
|---|---|---|---|---|---|---|
| `audit/observers` | 10 | 0.01 | variety 2, with the audit | 913785 | 10,226 | Passed |
| `audit/one-machine` | 13 | 0.005 | variety 2, with the audit | 179957 | 8,276 | Passed |
| `audit/all-crash` | 7 | 0.005 |  | 708489 | 1,522 | Passed |
| `lies/always-on` | 10 | 0.005 |  | 718220 | 1,727 | Passed |
| `audit/restarts-beside-one-down` | 7 | 0.005 |  | 678092 | 869 | Passed |
| `audit/crash-after-reset` | 4 | 0.01 |  | 544103 | 1,487 | Passed |
| `crash-day` | 4 | 0.02 | variety 4 | 335382 | 34,408 | Passed |
| `audit/disks-and-liars` | 13 | 0.005 |  | 358075 | 1,370 | No violation, but a lie was never told |
| `lies/false-blocks` | 13 | 0.005 |  | 789912 | 587 | Passed |
| `lies/false-fills` | 13 | 0.005 |  | 979900 | 522 | Passed |
| `lies/false-order` | 13 | 0.005 |  | 929501 | 471 | Passed |
| `floods` | 4 | 0.025 | all on one core | 281613 | 979 | [**Broke P39, P40 and P49**](#the-failures) |
| `audit/lying-and-lagging` | 13 | 0.005 |  | 679678 | 370 | [Trading stalled](#the-failures), and two lies were never told |
| `faults-in-brief` | 25 | 0.003 |  | 912618 | 739 | Passed |
| `audit/one-book-left` | 4 | 0.01 |  | 966511 | 2,609 | Passed |
| `overload` | 4 | 0.025 | all on one core | 187183 | 1,672 | Passed |
| `price-jump` | 4 | 0.04 | variety 4 | 135992 | 42,483 | Passed |
| `lies/requests-forged` | 13 | 0.005 |  | 634679 | 547 | Passed |
| `disasters/restored-quorum` | 4 | 0.01 |  | 621792 | 486 | Passed |
| `lies/wasted-turns` | 7 | 0.01 |  | 949362 | 3,812 | Passed |

## The failures

- **P39, P40 and P49, in `floods`.** Four validators shared one core with each other and with other runs, and each got about a fifth of it. No block came for 13.7 s, and no order could fill for 52 s. Every row of safety was kept.
  To trace it, that seed was run once more on this commit and once on 4b0581d1, side by side. Both failed too, with about 0.14 of a core each: their longest waits for a block were 14.2 and 17.9 s.
  So it is not new since then, and it fits [bug 127](../../bugs/open/bug-127-starved-hosts.md), though these hosts had more than the tenth of a core at which that was seen.
- **P46, [bug 118](../../bugs/fixed/ordering/bug-118-laggards-are-waited-for.md).** In `lying-and-lagging`, four of 13 lied while five others got their gossip late or not at all. Clients saw no fill for 30 s, and once no block had a cut for 15 s. The checker demands no pace with so many faults. Trading resumed by itself.
- **P10, P51 and P54** were broken by the probe and the two cases above, as bugs 116, 198 and 119 say.
- **Two checkers are older than the fix of the stream of depth** in [bug 184](../../bugs/fixed/matching/bug-184-expiry-in-an-empty-block.md), and raised false alarms.
  That bug's case saw 31 changes for 30 orders. Thirty came at their expiry heights, and one level was listed again in the next block, as the fix intends.
  The checker of tangled orders keeps an order until its outcome. With seeds 241161 and 316817, orders expired in empty blocks and rightly left the depth there.
  Those alarms went once the same records were judged with orders gone at their expiry, as the storm's judge has it. Nobody else has checked that change. The late outcome is the part of that bug which is still open.
  It also ignores `incomplete`. With seeds 316817 and 180813, a validator that had lost its disk left out the changes of empty blocks, and the records do not show whether it said so.
  Ten more runs recorded the field. Four short ones left nothing out. Six that wiped a disk at height 270 did, and every page that lacked a change said `incomplete`.
- **An alarm of P41** with seed 249794 came from the stricter storm's `flap`. It records two validators as paused while only their links to the other two come and go. All four were running, and blocks committed between the cuts.
- **A lie that was never told** fails a run, since it then shows nothing about that lie. It breaks no promise.

Some runs missed [the lab's targets](../../../lab/judge/report.md#targets), which are not promises. In `one-machine` and `audit/observers`, 347 and 710 useful cancels were answered `unknown_outcome` and never called received.
In one phase of `overload`, 12% of the fills were stale, though its checker found no violation. In `all-crash` and `crash-after-reset`, 471 and 696 useful cancels were refused, and seven runs missed the target that their last phase be normal. None of this was traced further.

## The promises

A promise that an open or partly fixed bug breaks is **broken**, whatever the runs showed. Unless its verdict names a run, it is broken by reading the known issues, and no run here showed it.
Six such bugs are not in the table. No promise of the list speaks of the funding premium ([bug 145](../../bugs/fixed/ledger/bug-145-premium-held-at-the-cap.md)), or of the order of an account's envelopes ([bug 242](../../bugs/fixed/clients/bug-242-resent-out-of-order.md), [bug 253](../../bugs/fixed/ordering/bug-253-held-envelope-is-overtaken.md) and [bug 257](../../bugs/fixed/api/bug-257-order-overtakes-after-a-quick-restart.md)).
[Bug 233](../../bugs/fixed/ordering/bug-233-flood-looks-like-starvation.md) takes away a defence of P40, which is broken already. [Bug 83](../../bugs/fixed/testing/bug-83-weak-checks.md) is in a check.

The fourth column is summed over both storms, the tangled orders, the probes and the cases of open bugs. The last gives the nearest rows of the audit and [the lab's checker](../../../lab/judge/README.md),
summed over their runs. Such a row may count more than that one promise.

| | In short | Verdict | Cases | Other rows, and their cases |
|---|---|---|---|---|
| P1 | A fill has a commit | Kept | 225,489 | `committed` 69,648 |
| P2 | One block and one list of fills at a height | Kept | 136,669 | `same_fills` 17,261 |
| P3 | What was served is served again | Kept | 157 | `same_chain` 311,877 |
| P4 | No fork | Kept | 14,506 | `no_fork` 35,691 |
| P5 | No second signature | Kept | 131 | `no_double_sign` 47,454 |
| P6 | Fills are of signed orders | Kept | 154,960 | `signed` 224,937 |
| P7 | Within size and limit | Kept | 189,595 | `within_order` 223,143 |
| P8 | No fill after a cancel | **Broken** by [bug 228](../../bugs/fixed/matching/bug-228-another-noop-voids-a-late-modification.md) | 189,599 | `no_dead_fill` 204,669 |
| P9 | No fill after expiry | Kept | 189,595 | `expiry` 13,016 |
| P10 | Price-time priority | **Broken** by [bug 116](../../bugs/open/bug-116-crumbs-are-dropped.md), as `crumbs` shows | 94,283 | `priority` 430,018 |
| P11 | No negative collateral | Kept | 181,283 | `solvent` 253,693 |
| P12 | Balances follow from the chain | Kept | 187,272 | `balances` 29,611 |
| P13 | Money adds up | Kept | 6,150 | `conserved` 245,390 |
| P14 | Books do not drift | Kept | 29,844 | `same_book` 31,165 |
| P15 | Losses are bounded | Kept | 11,919 | `no_idle_loss` 18,304, `isolated` 63,275 |
| P16 | Revoked keys and trading keys | Kept | 395 | `keys` 2,491 |
| P17 | Forgeries have no effect | Kept | 460,778 | `signed` 224,937 |
| P18 | Post-only, IOC, FOK and reduce-only | Kept | 259,716 | `within_order` 223,143 |
| P19 | An order ends once | Kept | 921,078 | `outcomes` 3,823,675 |
| P20 | The same outcomes everywhere | Kept | 88,852 | `same_outcomes` 12,520 |
| P21 | A committed refusal is final | Kept | 97,814 |  |
| P22 | A refusal at `Submit` is final | Kept | 24,035 | `refusals` 32,605 |
| P23 | `placements_shed` | Kept | 736 | `refusals` 32,605 |
| P24 | `replayed` | Kept | 325,686 |  |
| P25 | A node that is behind gives no final refusal | Kept | 302,457 |  |
| P26 | The window of IDs | Kept | 259,673 |  |
| P27 | Nothing from before a reset | Kept | 3,644 | `once` 71,767 |
| P28 | Every action has an outcome | Kept | 36,844 | `outcomes` 3,823,675 |
| P29 | A resting order stays | Kept | 14,467 |  |
| P30 | A reset needs over two thirds of the books lost | **Broken** by [bug 117](../../bugs/open/bug-117-liars-and-two-lost-disks.md) | 2 | `book_kept` 810 |
| P31 | Fingerprints | Kept | 236,044 | `fingerprints` 27,176 |
| P32 | The clients report truly | Kept. The command line only, and so the Go client | 7,541 |  |
| P33 | An order is placed once | Kept | 250,099 | `once` 71,767 |
| P34 | A transfer moves money once | Kept | 16,216 |  |
| P35 | A withdrawal has one receipt | Kept | 13,758 | `receipts` 588 |
| P36 | Receipts are kept | Kept | 34,744 |  |
| P37 | A deposit is credited once | Kept | 3,615 |  |
| P38 | A payment's fate can be learnt | Kept outside a devnet | 21,850 |  |
| P39 | Blocks go on with f faulty | **Broken** by [bug 127](../../bugs/open/bug-127-starved-hosts.md) and [bug 129](../../bugs/fixed/ledger/bug-129-passes-over-all-accounts.md), as `floods` shows | 257 | `live` 13,583 |
| P40 | Trading goes on with f faulty | **Broken** by [bug 127](../../bugs/open/bug-127-starved-hosts.md), [bug 130](../../bugs/open/bug-130-liars-put-off-a-reset.md) and [bug 136](../../bugs/fixed/consensus/bug-136-second-height-in-doubt.md), as `floods` shows | 257 | `trading` 13,251 |
| P41 | A halt ends by itself | **Broken** by [bug 166](../../bugs/fixed/consensus/bug-166-recorded-precommit-kept-back.md) | 52 | `halts` 18 |
| P42 | Trading resumes within 60 s | **Broken** by [bug 61](../../bugs/fixed/ordering/bug-61-stays-slow.md) | 231 | `recovers` 125 |
| P43 | A validator comes back on any disk | **Broken** by [bug 136](../../bugs/fixed/consensus/bug-136-second-height-in-doubt.md) and [bug 166](../../bugs/fixed/consensus/bug-166-recorded-precommit-kept-back.md) | 794 | `recovers` 125 |
| P44 | It signs nothing at a decided height | Kept | 125 |  |
| P45 | No exit, panic or hang | Kept | 883 |  |
| P46 | Validating without the orders | **Broken** by [bug 118](../../bugs/fixed/ordering/bug-118-laggards-are-waited-for.md), as `lying-and-lagging` shows | None | `laggards` 76 |
| P47 | False blocks do not commit | **Broken** by [bug 61](../../bugs/fixed/ordering/bug-61-stays-slow.md) | None | `recovers` 125, `lies_fail` 4 |
| P48 | A node fetches what it jumped over | Kept | 131 |  |
| P49 | Bounds hold under any load | **Broken** by [bug 127](../../bugs/open/bug-127-starved-hosts.md), as `floods` shows | None |  |
| P50 | Cancels are not refused for load | **Broken** by [bug 135](../../bugs/fixed/ordering/bug-135-late-cancels.md) | 5,100 | `cancels_pass` 619 |
| P51 | A received cancel is not passed over | **Broken** by [bug 67](../../bugs/open/bug-67-kept-cut.md), [bug 131](../../bugs/fixed/ordering/bug-131-late-witness.md), [bug 147](../../bugs/fixed/ordering/bug-147-cancel-shelved-in-a-halt.md), [bug 198](../../bugs/fixed/matching/bug-198-early-cancel-is-not-kept.md) and [bug 252](../../bugs/fixed/ordering/bug-252-crash-loop-delays-cancels.md), as the case of 198 shows | 67,784 | `no_stale_fill` 108,346 |
| P52 | Cancel-only blocks follow a halt | **Broken** by [bug 67](../../bugs/open/bug-67-kept-cut.md), [bug 134](../../bugs/fixed/ordering/bug-134-one-lanes-backlog.md), [bug 147](../../bugs/fixed/ordering/bug-147-cancel-shelved-in-a-halt.md) and [bug 252](../../bugs/fixed/ordering/bug-252-crash-loop-delays-cancels.md) | 80 | `no_stale_fill` 108,346, `cancel_only` 1,097 |
| P53 | Cancel-only blocks are bounded | **Broken** by [bug 127](../../bugs/open/bug-127-starved-hosts.md) | 472 | `cancel_only` 1,097 |
| P54 | Stops fire on time | **Broken** by [bug 119](../../bugs/fixed/matching/bug-119-stop-waits-in-a-stale-pool.md), as its case shows | 196,972 | `triggers` 28,723 |
| P55 | Stops are not ended by a pause | **Broken** by [bug 146](../../bugs/fixed/matching/bug-146-stop-after-a-short-halt.md) | 1,860 |  |
| P56 | Exits | Kept | 92,528 | `exits` 115,226 |
| P57 | TWAPs | Kept | 4,326 |  |
| P58 | Replacements | Kept | 21,332 | `replacements` 1,939 |
| P59 | Dead-man switches | Kept | 511 |  |
| P60 | Wide cancels and late orders | Kept | 2,061,661 |  |
| P61 | No old answer about the present | Kept | 69,442 | `current` 32,929 |
| P62 | No answer before catching up | Kept | 4,049 |  |
| P63 | Readiness | Kept | 5,901 |  |
| P64 | An answer is the state at its height | Kept | 10,230 |  |
| P65 | No false "does not exist" | Kept | 38,270 |  |
| P66 | Streams skip no height | Kept | 42,359 |  |
| P67 | Cursors resume anywhere | Kept | 41,888 |  |
| P68 | Sessions cover every height | Kept | 52,973 |  |
| P69 | Sessions' receipts | Kept | 3,108 |  |
| P70 | Copies of the depth | Kept, but for the gaps that `incomplete` states | 35,066 |  |
| P71 | Outcomes are kept | Kept | 12,275 |  |
| P72 | Pages of fills | Kept | 41,842 | `history` 3,749 |
| P73 | Pages of orders | Kept | 23,451 |  |
| P74 | Candles | Kept | 11,523 |  |
| P75 | Pages of payments | Kept | 28,193 |  |
| P76 | `GetOrder` | Kept | 5,888 |  |
| P77 | Pages continue anywhere | Kept | 12,951 |  |
| P78 | Details of fills | Kept | 914,496 |  |
| P79 | Observers serve only what committed | Kept | 37,649 |  |
| P80 | An observer's "received" | Kept | 7,451 |  |
| P81 | One healthy upstream is enough | **Broken** by [bug 254](../../bugs/fixed/clients/bug-254-order-resent-without-its-cancel.md) | 6,354 |  |
| P82 | Observers catch up | Kept | 45 |  |
| P83 | Hyperliquid's replies | Kept | 49,101 | `hyperliquid` 9,959 |
| P84 | Its errors are final | Kept | 6,695 |  |
| P85 | Its repeats | Kept | 6,697 |  |
| P86 | Its cancels | Kept | 17,879 |  |
| P87 | Its sockets | Kept | 5,609 |  |
| P88 | Its lists are whole | Kept | 34,780 |  |
| P89 | Its queries of orders | Kept | 13,355 | `order_status` 237 |
| P90 | It is not stale | Kept | 40,026 |  |
| P91 | No allowance for an old answer | Kept | Those of P61 | `current` 32,929 |
| P92 | A restart keeps the book | **Broken** by [bug 117](../../bugs/open/bug-117-liars-and-two-lost-disks.md) and [bug 246](../../bugs/fixed/recovery/bug-246-copy-of-the-book-needs-transactions.md) | 2 | `book_kept` 810 |
| P93 | The book outlives f liars and one lost disk | Kept, but with only half of f lying | Only `disks-and-liars` |  |
| P94 | A switch outlives a reset | Kept | Those of P59, and the case `dead-man` |  |
| P95 | Receipts outlive pruning | Kept | Those of P36, in the runs that pruned |  |
| P96 | A validator fetches all that it missed | **Broken** by [bug 222](../../bugs/fixed/recovery/bug-222-finished-orders-need-a-third.md) | Those of P48 |  |
| P97 | Lost records do not fork the chain | Kept | `old-disks`, `empty-disks`, `records` and `survivor` |  |
| P98 | An observer keeps cancels through a halt | Kept | Not counted apart from P81 |  |
| P99 | The command's exit status | Kept | 1,676 |  |
| P100 | Dead orders are not shown | **Broken** by [bug 184](../../bugs/fixed/matching/bug-184-expiry-in-an-empty-block.md) | 85,553 |  |
| P101 | Crumbs | Kept | 33,435 |  |
| P102 | Mainnet's signatures are refused | Kept | 40 |  |
| P103 | Only fills are written | Kept | None | `only_fills` 148,141 |
| P104 | A cancel race is settled alike | Kept | None | `cancels_first` 1,616,805 |
| P105 | The peak on 60 validators | Not exercised | None |  |

### The audit's rows

These are summed over its two runs. All were kept.

| Row | Promise | Cases |
|---|---|---|
| `committed` | A fill, outcome or receipt is proved by over 2/3 of the signatures, from its block alone | 4,427 |
| `no_fork` | There is one block and one ledger at each height, each the child of the last | 28,325 |
| `same_fills` | Every honest validator reports the same fills at the same height and sequence, and none is reverted | 17,261 |
| `same_outcomes` | They report the same outcomes | 12,520 |
| `same_book` | Books do not drift | 11,566 |
| `recovers` | Every honest validator comes back, on any disk, and gives all its fills again | 16 |
| `current` | One that is behind says so, and does not answer as if it were current | 32,929 |
| `no_slander` | No honest validator is caught lying, so none signs twice after losing its disk | 222 |
| `book_kept` | The book is reset only once over two thirds have lost theirs | 810 |
| `live` | With at most f faulty, no wait for a block lasts 15 s | 1,630 |
| `trading` | Nor does a wait for a guest's fill | 607 |
| `halts` | With no quorum in touch, the chain halts | 18 |
| `laggards` | One whose gossip is late or cut keeps up with the blocks | 76 |
| `only_fills` | A block carries the signed orders behind its fills, and no other order or cancel | 1,185 |
| `signed` | Nothing takes effect unless the account signed it for this chain. An API key moves no money | 33,908 |
| `within_order` | No fill exceeds the signed size or price, or breaks post-only or reduce-only | 18,474 |
| `cancels` | No fill follows a committed cancel, and a cancel beats every fill of its block | 15,941 |
| `cancels_pass` | A native cancel of an open order is not shed, even in a halt | 619 |
| `refusals` | A refused envelope has no effect, and nor have the placements of a shed one | 5,816 |
| `cancel_only` | The first block after a halt is cancel-only. Nothing in such a block takes liquidity, and they stay within their bounds | 1,097 |
| `reasons` | A cancelled order says what ended it | 3,625 |
| `expiry` | No fill follows the expiry. An order expires at the end of its last block | 13,016 |
| `once` | Each ID is taken once, within the nonce window and not from before a reset. An order ends once | 71,767 |
| `fingerprints` | An action's first outcome names its envelope | 27,176 |
| `outcomes` | Outcomes agree with the fills, and every block has them unless every book was lost | 80,174 |
| `priority` | Price-time priority holds, at the maker's price, and the book is never crossed | 9,864 |
| `fair_drops` | An order is dropped only by the rule that it names | 5,430 |
| `keys` | No order of a revoked or expired key fills | 495 |
| `triggers` | A trigger fires in the first ordinary block whose index reaches it, and not before | 6,454 |
| `exits` | An exit waits for its entry, and outlives neither its position nor its sibling | 5,812 |
| `solvent` | No fill makes collateral negative or breaks the margin rule. No more leaves than is free | 23,369 |
| `isolated` | An isolated pool draws, keeps and returns exactly its margin | 1,897 |
| `fees` | Fees are as published, to the millionth | 12,316 |
| `balances` | Balances, collateral and what may be transferred are exactly what fills and payments give | 29,611 |
| `receipts` | A withdrawal is paid in full, with one numbered receipt, and never during a pause | 588 |
| `markets` | All give the same index, open interest and funds at a height | 13,134 |
| `open_orders` | Depth and open orders are the committed book | 1,645 |
| `history` | A page of history is true, and whole but for the gaps that it admits | 3,749 |
| `hyperliquid` | `/exchange` and `/info` agree with the chain | 9,959 |
| `order_status` | `unknownOid` is not said of an order that a block has had | 237 |
| `evidence` | Evidence of a lie is signed by the accused | 65 |
| `lies_told` | Every lie of the schedule is told (the lab's word) | 8 |
| `lies_fail` | No false block commits (the same) | 4 |

## What was not exercised

- **P105.** No run had over 25 validators, and none lasted ten minutes. So nothing here bears on 60 validators, on the peak, or on what is kept for hours or days.
- **P49** had no check of its own, but for blocks and memory in `overload` and `floods`. **P27, P30 and P92** met few resets, and **P93** only half of f liars. **P98** met only short halts.
- **Liars** were only in the lab and the audit, and no observer lied. So parts F to J were mostly checked against crashes, pauses, partitions and bad disks.
- **Wrong clocks, the TypeScript client and the trading screen.** Nor were the storm's negative controls run, or the adversary, `make model` or `make thief`, or the scripts with which testers showed other bugs.
- **The exact attacks of the known issues,** but for those of bugs 116, 118, 119, 127 and 198. Only their own tests make the rest.

[The storm's page](../../../audit/storm/README.md#what-it-cannot-see) lists what else it cannot see. Testers have often found with aimed cases what these loads did not meet, so "kept" speaks only for these runs.

## What the earlier runs found

The check before this one, of 4b0581d1, had 75 runs, and counted 84 promises kept, 20 broken and one not exercised.
It found [bug 252](../../bugs/fixed/ordering/bug-252-crash-loop-delays-cancels.md), and left one run with round trips of 1 s, whose nodes were never seen ready, not fully traced.

That of f2e2ebf had 74 runs. In one (`lying-and-lagging`, seed 304379), blocks came back too slowly after lies. That broke P47, is still unexplained, and is listed under [bug 61](../../bugs/fixed/ordering/bug-61-stays-slow.md).

That of 91aba95 found [bug 150](../../bugs/fixed/recovery/bug-150-damage-during-a-replay.md), [bug 157](../../bugs/fixed/clients/bug-157-stale-refusal.md) and [bug 178](../../bugs/fixed/api/bug-178-short-lists.md). That of 84727e8 and e57637a found [bug 135](../../bugs/fixed/ordering/bug-135-late-cancels.md).
That of 54bd73f and 893c097 found [bug 110](../../bugs/fixed/storage/bug-110-outcomes-pruned-with-blocks.md) and [bug 111](../../bugs/fixed/storage/bug-111-history-outlasts-blocks.md), and its starved runs showed [bug 113](../../bugs/fixed/ordering/bug-113-slow-blocks-never-trade.md) and [bug 127](../../bugs/open/bug-127-starved-hosts.md).
That of a5cdf8c and d22986e found [bug 91](../../bugs/fixed/recovery/bug-91-outcomes-lost-with-every-book.md) and [bug 92](../../bugs/fixed/api/bug-92-stale-book-on-a-socket.md), and led to [bug 103](../../bugs/fixed/api/bug-103-cancels-behind-a-halted-observer.md).
The journal has [that of bf98cf0 and fadff42](fault-audit.md#the-check-of-bf98cf0-and-fadff42), and [the rehearsals on 80ba154](fault-audit.md#the-rehearsals-on-80ba154).

Before those, the audit found that a due stop stayed armed when a *trigger* had filled its entry (seeds 60202 and 60303). The matcher listed the due triggers once a block, and now makes further passes.
The history of `audit/results.md` has the runs and alarms of all these checks but that of 4b0581d1.

## The check of 268dfa33 to ad0b7635

**No run forked the chain, lost a fill or a payment, gave a wrong answer or had a book drift.** Eight of the 60 runs failed. One of them lost resting orders, on a devnet that
pruned. One missed a promise of time on starved cores, and one showed two promises in conflict. Five more come from the rigs or their judges, though one of those shows a real exposure. Three open bugs break promises too, and some promises were not exercised.

This is the project's own check, by someone who wrote none of the code that was checked. It is not a third party's. Each seed was drawn at random and run once; a run that traced a failure is told with it.
Seven runs at a time shared 14 cores and one disk with other work, and a validator got about a third of a core. The records are not in the repository.
The code moved during the check, so each run names its commit: A 268dfa33, B d443be26, C ad2862cd, D 63e557d9, E f69f4f88, F 31d9715f, G ecbf01da, H ad0b7635. Later commits are not checked here.

### The runs

**[The storm](../../../audit/storm/README.md):** `make storm ARGS='--schedule … --seed SEED'`. These runs had 92,216 fills and 87 power cuts, each of one validator or more.

| Schedule and flags | Seed | Commit | Result |
|---|---|---|---|
| `rollback,snapshot,reboot --volumes --seconds 110 --delay 10` | 975327 | A | Passed |
| `damage,eio,hang --seconds 110 --delay 5 --sync-after 32` | 198889 | A | Passed |
| `frenzy,power,beyond --observers 1 --seconds 110 --delay 20 --sync-after 32` | 543445 | A | Passed |
| `lies,power --seconds 110 --delay 10` | 546658 | A | Failure 1 |
| `power,power,term --observers 1 --seconds 110 --delay 10 --funding` | 293577 | A | Passed |
| `flicker,power,within --round-trip 2ms --seconds 100` | 983958 | B | Passed |
| `rolling,survivor,records --seconds 110 --delay 10 --sync-after 32 --keep-blocks 64` | 367599 | B | Failure 2 |
| `flicker --local-blocks 64 --observers 1 --seconds 120 --delay 5` | 197623 | B | Failure 3 |
| `rolling,damage,power,within --local-blocks 64 --seconds 130 --delay 10 --sync-after 32` | 306575 | B | Passed |
| `observers,halts,splits --observers 3 --seconds 110 --delay 20` | 865954 | B | Passed |
| `forgeries --seconds 60 --delay 10` | 235971 | C | Passed |
| `blackout,bookless,books --observers 1 --seconds 110 --delay 10` | 133778 | C | Passed |
| `full,crashloop,signers --seconds 110 --delay 10` | 927370 | C | Passed |
| `ports,flap,stutter,lag,links --seconds 110 --delay 20` | 139064 | C | Failure 4 |
| `rollback,snapshot --seconds 100 --delay 10` | 250235 | C | Passed |
| `store --local-blocks 64 --seconds 130 --delay 10 --sync-after 32` | 761383 | C | Passed |
| `lies,rollback,flicker --validators 7 --seconds 110 --delay 10` | 734057 | C | Passed |
| `hasty,within,long --observers 1 --seconds 100 --delay 20 --sync-after 32` | 946717 | C | Passed |
| `decrees,power,within --observers 1 --seconds 130 --delay 10 --sync-after 32` | 427770 | E | Passed |
| `power,hang,eio,frenzy --round-trip 2ms --local-blocks 64 --seconds 120 --funding` | 720600 | E | Passed |
| `lies,hasty,rolling --validators 7 --observers 1 --seconds 120 --delay 20 --sync-after 32` | 175404 | E | Passed |
| `damage,store,full --local-blocks 64 --seconds 120 --delay 5` | 258566 | E | Passed |
| `power,rollback,survivor --observers 1 --seconds 120 --delay 30 --sync-after 32` | 280747 | E | Passed |
| `forgeries,power --validators 7 --seconds 70 --delay 10` | 677169 | E | Passed |
| `power,power,beyond,rolling --observers 1 --seconds 130 --delay 10 --sync-after 32` | 599304 | F | Passed |
| `damage,eio,crashloop,lies --seconds 130 --delay 10 --keep-blocks 64` | 265646 | F | Passed |
| `power,survivor,halts --round-trip 2ms --seconds 120 --local-blocks 64` | 193876 | F | Failure 5 |
| `rollback,reboot,records,decrees --volumes --seconds 120 --delay 20` | 535977 | F | Passed |
| `power,rollback,store --local-blocks 64 --seconds 120 --delay 10` | 919682 | G | Passed |
| `power,frenzy,books,lies --observers 1 --seconds 120 --delay 20 --sync-after 32` | 425059 | G | Passed |
| `survivor,hasty,power --validators 7 --seconds 110 --delay 10 --sync-after 32` | 451471 | H | Passed |
| `power,store,rolling,damage --local-blocks 64 --seconds 120 --delay 10` | 482672 | H | Passed |
| `power,rollback,lies,beyond --observers 1 --seconds 120 --delay 20` | 267813 | H | Failure 8 |

**[The lab](../../../lab/README.md):** `halyard-lab run workloads/NAME.toml --validators N --scale S --variety V --seed SEED --out DIR`.

| Workload | N | S | V | Seed | Commit | Result |
|---|---|---|---|---|---|---|
| `crash-day` | 4 | 0.02 | 4 | 278441 | A | Passed |
| `audit/all-crash` | 7 | 0.005 | 2 | 362268 | B | Passed |
| `audit/drawn-4` | 4 | 0.02 | 2 | 480160 | B | Passed |
| `lies/wasted-turns` | 7 | 0.005 | 2 | 717824 | C | Passed |
| `observer-faults` | 4 | 0.01 | 2 | 821995 | C | Passed |
| `lies/false-fills` | 7 | 0.004 | 1 | 908686 | D | Passed |
| `price-jump` | 4 | 0.03 | 4 | 476630 | D | Passed |
| `audit/restarts-in-a-crash` | 4 | 1 | 2 | 208132 | D | Failure 6 |
| `changing-network` | 7 | 0.01 | 2 | 599739 | E | Passed |
| `disasters/restored-quorum` | 4 | 0.01 | 2 | 219177 | F | Failure 7 |
| `lies/false-order` | 7 | 0.004 | 1 | 184160 | F | Passed |
| `audit/drawn-7` | 7 | 0.005 | 2 | 315634 | F | Passed |
| `audit/one-book-left` | 4 | 0.01 | 0 | 402211 | G | Passed |

**The others** all passed.

| Command | Seeds | Commit |
|---|---|---|
| `make upgrade ARGS='-trials …'`, from db3998e8's own binary: `killed,stopped`; `killed,founded`; `stopped,killed` | None | A; D; F |
| `make tree ARGS='-observers 16 -hubs 3 -kill 0.25 -seed SEED'` | 199931 | D |
| `node audit/storm/probe.mjs CASE SEED`: `overtaken`, `held-stops`, `requotes`, `exit-status` | 16112, 164090, 15531, 856747 | D |
| The same: `dead-orders`, `mainnet`, `late-cancels`, `crumbs` | 996381, 582362, 595395, 66203 | G |
| `node audit/storm/reproduce.mjs CASE`: `too-few-books`, `old-disks` | None | D |

### The failures

No check was loosened for any of these, so the same seeds may fail again.

1. **P43: a liar did not come back.** A power cut emptied the file in which the lab's liar keeps its plot. It now syncs that file, and the same seed passed.
2. **P92, P39 and P40, on a devnet that keeps 64 blocks.** Twice, three validators of four lost everything. The fourth had the book, but had pruned the blocks since its anchor, so it could make no copy and **the book was reset**.
   No block came for 12 s, and no fill for 18 s. The same seed passed without `--keep-blocks`. Any other network must keep a day of blocks, and a devnet keeps all by default. [It is not fixed](../../../docs/internals/recovery.md#a-lost-book).
3. **P53: blocks were cancel-only for over 24 s.** All validators lost power five times in 23 s. P52 requires cancel-only blocks after each halt, so both cannot hold through halts in a row. No block had a trade.
4. **P51: a TWAP's slice took a quote 1.8 s after its cancel was received.** The network was split two and two at that moment, and the validator's gossip still trailed when the block was made, 1.4 s after the links were back.
   P51 assumes that it stays connected, but the judge counts only one side of such a split as faulty. The exposure is real: a split of under 5 s is no halt, so no cancel-only block follows it.
5. **P51: a cancel took 14 blocks,** where the judge allows 12. Those were blocks of 50 ms, so it took 0.7 s, and all were cancel-only. The judge's count does not follow the pace.
6. **P40: no trading for 20 s with at most f faulty.** All four validators were killed in a liquidation of 24,700 pools. On about a third of a core each they took that long to open their stores, match those blocks again and make one of 33,068 fills.
   Every row of safety was kept, but 74% of the last phase's fills were stale by the lab's target. The same seed passed on cores of its own, with at most 6.5 s between fills, outages included.
   That fits [bug 127](../../bugs/open/bug-127-starved-hosts.md) and [bug 445](../../bugs/fixed/ledger/bug-445-mass-bankruptcy-stops-trading.md).
7. **No violation,** but the lab fails a run in which some kind of its variety never occurs, and this one lasts 30 s.
8. **P81: three cancels that an observer had received were lost.** Its only upstream was the liar, which was dropping orders. P81 assumes a healthy one, but the judge only waits for the lie to end.

Three starts of the lab gave no verdict: two for slips in a new workload, and one for lack of disk. Some runs of the lab missed [its targets](../../../lab/judge/report.md#targets), which are not promises, and were not traced. `drawn-4` had 0.24% stale fills in one phase, `all-crash` refused 1,396 useful cancels, and several ended with a p99 of 2 to 4 s.

**Found by reading, and fixed:**

- [Bug 485](../../bugs/fixed/matching/bug-485-sweep-misses-a-moving-reference.md): a sweep could delete a volume of outcomes that was still in use.
- Without `--volumes`, the storm's snapshots no longer took back the record of signatures, which is now written in place. So it passed the validator of `make storm-undone` (seed 428719). It now finds that fork (seed 659723).

### The promises

"Kept" speaks only for these runs. A bound that [the list](../../../audit/promises.md) states is part of its promise. Several were added since db3998e8, and each makes its promise narrower than it was.

| Promises | Verdict | Seen |
|---|---|---|
| P1 to P18: the chain and its fills | Kept | 44,158 checks for forks, 184,432 sides of fills, 234,693 balances and 26,329 books. The lab judged 224,546 more sides |
| P19 to P29, P31 to P38: outcomes, refusals, exactly once | Kept | 1,027,141 outcomes, and the lab's 3,401,451 |
| P30, P92: the book is kept | **Broken on a devnet that prunes** (failure 2). Otherwise kept | Through every power cut. Only 4 resets were judged |
| P39, P40, P49, P53: progress | **Broken** on slow hosts by bugs 127 and [320](../../bugs/fixed/consensus/bug-320-rounds-fail-in-a-row.md), and in a mass bankruptcy by bug 445. See failures 2, 3 and 6 | Kept in the storm's other runs. No run was of an overload |
| P41 to P45, P47, P48, P96, P97, P118 to P121: coming back | Kept | 670 returns, on intact, old, damaged, full and empty disks |
| P50, P51, P52, P54 to P60, P114 to P117: cancels and stops | Kept, but see failures 4 and 5 | 84,176 cancels, and the probes |
| P61 to P78, P91, P95: answers, streams and history | Kept | 77,227 answers about the present, and 45,514 pages of fills |
| P79 to P82, P155: observers | Kept, but see failure 8. None lied | 23,494 answers, and a tree of 16 |
| P83 to P90: Hyperliquid's API | Kept | 55,202 replies |
| P99 to P104 | Kept | The probes, and the lab's `only_fills` and `cancels_first` |
| P106 to P108, P110: the upgrade | Kept, as far as `make upgrade` checks | Five upgrades under load |
| P111, P112, P160 to P166: decrees | Kept, as far as the two rigs check | `decrees` twice, and `changing-network` |
| P145: a mass liquidation | Kept | 11,030 pools due at once, through restarts |
| P150 to P152, P182: a cold store, and blocks of 50 ms | Kept | The runs with `--local-blocks` and `--round-trip`. The store was a folder |
| P46, P93, P94, P98, P122 to P125, P130, P146, P180, P181 | Met in passing or not at all, with no count of their own | |
| P105, P109, P113, P131, P153, P154, P170 to P173, P183 to P187 | **Not exercised.** Only the project's other tests check them | |

No run had over seven validators, over 3,700 messages a second, or lasted ten minutes. So nothing here bears on 60 validators or on the peak. Nor were there wrong clocks, the bridge, a bucket, the TypeScript client
of this release or the trading screen. [The storm's page](../../../audit/storm/README.md#what-it-cannot-see) lists what else it cannot see.

## The runs before the check of ee92d890

These came while the code still moved, on an overloaded machine, and while the storm and the lab were learning [a market maker's actions](../../decisions/testing/checking-desks.md). A seed comes again only after a fix of the system or the rig.
A lab's three numbers are its validators, scale and variety.

| Commit | Run | Seed | Result |
|---|---|---|---|
| 4bd6a67d | `storm --schedule seats,power,rolling --observers 1 --seconds 130 --delay 10 --sync-after 32` | 491330 | No verdict: the storm could not move keys into a volume |
| 4bd6a67d | `storm --schedule fees --seconds 30` | 453875 | P8: [the new check's own mistake](../../decisions/testing/checking-desks.md#what-went-wrong) |
| 4bd6a67d | `storm --schedule flicker,damage,frenzy,crashloop --seconds 130 --delay 10 --sync-after 32` | 873327 | Passed |
| 4bd6a67d | `storm --schedule fees,frenzy,bookless,rolling --seconds 130 --delay 10 --sync-after 32 --funding` | 966147 | Passed |
| 4bd6a67d | `storm --schedule seats,fees,power,within --observers 1 --seconds 130 --delay 10 --sync-after 32` | 939709 | P43: a power cut tore the storm's unsynced edit of a config. The node said so, and did not start |
| 4bd6a67d | `storm --schedule seats,fees,power,within --observers 1 --seconds 130 --delay 10 --sync-after 32` | 939709 | No verdict: the rig was half edited |
| 4bd6a67d | `storm --schedule seats,survivor,bookless,rollback --seconds 150 --delay 10 --sync-after 32` | 855262 | No verdict: the rig was half edited |
| 4bd6a67d | `lab audit/desks 4 0.01 2` | 563328 | Passed |
| 4bd6a67d | `storm --schedule boundaries --observers 2 --seconds 150 --delay 10 --sync-after 32` | 640325 | No verdict: the rig was half edited |
| 5d591f57 | `lab audit/restarts-in-a-settlement 4 1 2` | 531025 | No verdict: the rig was half edited |
| 5d591f57 | `storm --schedule boundaries --observers 2 --seconds 150 --delay 10 --sync-after 32` | 640325 | No verdict: the rig was half edited |
| 5d591f57 | `storm --schedule seats,survivor,bookless,rollback --seconds 150 --delay 10 --sync-after 32` | 855262 | No verdict: the rig was half edited |
| 5d591f57 | `storm --schedule seats,fees,power,within --observers 1 --seconds 130 --delay 10 --sync-after 32` | 939709 | No verdict: the rig was half edited |
| 5d591f57 | `storm --schedule boundaries,lies,fees --validators 7 --seconds 130 --delay 10` | 612632 | No verdict: the rig was half edited |
| 5d591f57 | `storm --schedule flicker,power,boundaries --round-trip 2ms --seconds 120` | 680840 | No verdict: the rig was half edited |
| a50cd718 | `storm --schedule seats,fees,power,within --observers 1 --seconds 130 --delay 10 --sync-after 32` | 939709 | Passed |
| a50cd718 | `storm --schedule seats,survivor,bookless,rollback --seconds 150 --delay 10 --sync-after 32` | 855262 | **[Bug 632](../../bugs/fixed/consensus/bug-632-certificates-of-the-founders.md)** |
| a50cd718 | `lab audit/restarts-in-a-settlement 4 1 2` | 935578 | Passed |
| a50cd718 | `storm --schedule boundaries --observers 2 --seconds 150 --delay 10 --sync-after 32` | 640325 | P160: the new schedule had not set the notice that the judge reads |
| a50cd718 | `storm --schedule flicker,power,boundaries --round-trip 2ms --seconds 120` | 621386 | The same. And a cancel took 15 cancel-only blocks of 50 ms, where the judge [allowed 12](../../tests/changed-tests.md) |
| a50cd718 | `storm --schedule boundaries,lies,fees --validators 7 --seconds 130 --delay 10` | 768798 | Passed |
| c9b0e365 | `storm --schedule seats,survivor,bookless,rollback --seconds 150 --delay 10 --sync-after 32` | 855262 | Passed |
| c9b0e365 | `storm --schedule boundaries --observers 2 --seconds 150 --delay 10 --sync-after 32` | 538169 | Passed |
| c9b0e365 | `storm --schedule seats,damage,store,records --local-blocks 64 --seconds 150 --delay 10 --sync-after 32` | 693497 | **[Bug 633](../../bugs/fixed/ordering/bug-633-slices-passed-cancels.md)** |
| c9b0e365 | `storm --schedule seats,seats,observers,rolling --observers 3 --seconds 150 --delay 10 --sync-after 32` | 652412 | Passed |
| c9b0e365 | `storm --schedule seats,seats,survivor --seconds 170 --delay 10 --sync-after 32` | 969823 | Passed |
| c9b0e365 | `storm --schedule seats,forgeries,crashloop --validators 7 --seconds 130 --delay 10` | 105706 | Passed |
| c9b0e365 | `storm --schedule seats,signers,frenzy --seconds 130 --delay 10` | 849001 | P43: the storm gave the newcomer no signer. It now refuses that pair of schedules |
| c9b0e365 | `storm --schedule seats,seats,rolling,books,term --keep-blocks 64 --seconds 150 --delay 10 --sync-after 32` | 424749 | Passed |
| c9b0e365 | `storm --schedule boundaries,decrees,halts,full --observers 1 --seconds 150 --delay 20` | 774657 | Passed |
| 5487d8fa | `storm --schedule calm --seconds 40` | 889883 | Passed |
| 5487d8fa | `lab audit/desks 7 0.004 2` | 473704 | Passed |
| 5487d8fa | `storm --schedule flicker,power,boundaries --round-trip 2ms --seconds 120` | 425929 | P53, through halts in a row. And P45: a power cut tore the storm's unsynced copy of an old disk |
| 5487d8fa | `storm --schedule boundaries,boundaries,bookless,lies --observers 1 --seconds 150 --delay 20 --sync-after 32` | 379446 | Passed |
| 5487d8fa | `storm --schedule boundaries --validators 7 --seconds 140 --delay 30` | 386871 | Passed |
| 5487d8fa | `storm --schedule hang,eio,power,snapshot,fees --seconds 150 --delay 10 --funding` | 204038 | Passed |
| 5487d8fa | `storm --schedule ports,flap,stutter,lag,links,seats --seconds 150 --delay 20` | 411057 | **Bug 633** |
| add470a7 | `lab lies/wasted-turns 7 0.004 2` | 363536 | Passed |
| add470a7 | `storm --schedule flicker,power,boundaries --round-trip 2ms --seconds 120` | 425929 | P53, through halts in a row |
| add470a7 | `make adversary SEEDS=24 ARGS='-extra=seats -first SEED'` | 602113 | Passed |
| add470a7 | `lab crash-day 4 0.02 4` | 131126 | Passed |
| 97a4f508 | `storm --schedule flap,frenzy,hasty --observers 1 --seconds 150 --delay 20` | 487870 | No verdict: a slip in the storm |
| 97a4f508 | `storm --schedule seats,damage,store,records --local-blocks 64 --seconds 150 --delay 10 --sync-after 32` | 693497 | Passed |
| 97a4f508 | `storm --schedule flap,records,flap,splits --seconds 150 --delay 20` | 205941 | **Bug 633**, past its first fix |
| 97a4f508 | `storm --schedule ports,flap,stutter,lag,links,seats --seconds 150 --delay 20` | 411057 | Passed |
| 3968a0d4 and the fix of ee92d890 | `storm --schedule flap,records,flap,splits --seconds 150 --delay 20` | 205941 | Passed |
| 3968a0d4 and the fix of ee92d890 | `storm --schedule flap,frenzy,hasty --observers 1 --seconds 150 --delay 20` | 487870 | Passed |
| 3968a0d4 and the fix of ee92d890 | `storm --schedule flap --seconds 150 --delay 20` | 340568 | Passed |

## The runs before the last check

These looked for combinations and promises that the check of ee92d890 had left out. They ran two or three at a time on a busy machine, while the code still moved. Each seed was drawn at random and run once.
Seven more seeds never started, because the copy of the rig was incomplete. Meanwhile the storm gained the schedule `resize`, `l4Book`, the streams of the index and of an account, and receipts that are verified from the genesis.

| Commit | Run | Seed | Result |
|---|---|---|---|
| bcc6ed08 | `storm --schedule boundaries,store,power,observers --observers 2 --local-blocks 64 --seconds 140 --delay 10 --sync-after 32` | 868165 | Passed |
| bcc6ed08 | `storm --schedule calm --seconds 40`, and its 70 controls | 316011 | Passed |
| bcc6ed08 | `storm --schedule resize --observers 1 --seconds 140 --delay 10 --sync-after 32` | 780813 | P265: the new check took an empty list for prices. The same record passes the mended check |
| bcc6ed08 | `storm --schedule seats,decrees,snapshot,eio --funding --observers 1 --seconds 150 --delay 10 --sync-after 32` | 336976 | The same |
| bcc6ed08 | `storm --schedule boundaries,survivor,damage,store --local-blocks 64 --round-trip 2ms --seconds 130 --sync-after 32` | 718544 | **P96:** see below |
| bcc6ed08 | `lab overload-and-halt 4 0.02 2` | 424519 | Passed |
| bcc6ed08 | `lab audit/observers 4 0.005 2` | 671864 | Passed, and missed the target on refused cancels |
| bcc6ed08 | `lab lies/checkpoints 7 0.004 2` | 757490 | Failed, since `drip_chunks` was never told |
| bcc6ed08 | `lab floods 4 0.01 1` | 260881 | Passed |
| bcc6ed08 | `lab disasters/wiped-quorum 4 0.01 0` | 369280 | Passed |
| bcc6ed08 | `lab eip712 4 0.01 2` | 256966 | Passed |
| 4224a6e3 | `storm --schedule resize,lies,rollback --validators 7 --seconds 130 --delay 10 --sync-after 32` | 964077 | Passed |
| 4224a6e3 | `storm --schedule resize,outage,fees,hang --observers 2 --seconds 130 --delay 10 --sync-after 32` | 548538 | P88: the storm did not know [flat candles](../../tests/changed-tests-since-db3998e8.md#that-reviewers-own-changes). The same record passes the mended check. The outage left no time for a decree |
| 4224a6e3 | `make upgrade ARGS='-trials killed,stopped'` | | Passed |
| The same | The Go tests of `make test-bridge`, with `-seed` | 871472 | Passed |
| The same | `make adversary SEEDS=2`, with `-extra=framing` and `-extra=starved` | 266750, 541716 | Passed |
| The same | `lab eip712 4 0.01 2`, a tree of 16 observers, and the probe `mainnet` | 746230, 330183, 992198 | Passed |
| 542da465 | `storm --schedule seats,seats,rolling,resize --keep-blocks 64 --observers 1 --seconds 150 --delay 10 --sync-after 32` | 605435 | Passed |
| 542da465 | `storm --schedule boundaries,boundaries,survivor,observers,store --observers 2 --local-blocks 64 --seconds 150 --delay 10` | 824187 | **P3, P36, P48, P96, P121 and P279:** see below. It also showed **[bug 680](../../bugs/fixed/consensus/bug-680-waiting-for-a-retired-seat.md)** |
| 542da465 | `storm --schedule resize,resize,bookless,rollback --observers 1 --seconds 150 --delay 10` | 983623 | Passed |
| 542da465, then b5aa1d16 | `storm --schedule flicker,halts,decrees,power --observers 1 --seconds 130 --delay 10` | 868728 | Passed, by the narrowed P53. The binary was replaced as it ran |
| b5aa1d16 | `lab crash-day 4 0.02 4` | 411289 | Passed |
| b5aa1d16 | `storm --schedule seats,seats,boundaries,decrees,frenzy --observers 2 --seconds 150 --delay 10` | 888629 | Passed |
| b5aa1d16 | `lab audit/restarts-in-a-crash 4 0.03 2` | 467390 | Passed, and its last phase was not normal |
| b5aa1d16 | `lab changing-network 7 0.006 2` | 997342 | Passed |
| b5aa1d16 | `storm --schedule flap,records,splits,lag --seconds 110 --delay 20` | 340196 | Passed |
| 4139910c | `storm --schedule resize,fees --observers 1 --seconds 130 --delay 10 --sync-after 32` | 693159 | Passed |
| e4d0cb90 | `storm --schedule rolling,hasty,long --seconds 100 --delay 10 --sync-after 32 --keep-blocks 64` | 170363 | Passed |

**Two runs lost part of the past, and neither cause was fixed then.** ([Both are now](../../decisions/recovery/rescuing-the-past.md).) In both, `survivor` wiped three validators just after the fourth had jumped over blocks, and before it had fetched all that it missed. No answer was wrong, and the gaps were stated.

- In 718544, a flipped bit in the survivor's consensus log had set its archive aside too, 8 s earlier. It had all the blocks and receipts again, but the others never got the finished orders of the first 119 s.
- In 824187, the survivor had jumped 2.6 s earlier. No validator had blocks 22 to 272, or their receipts. One observer still served every block, and validators do not ask observers.

The storm deals its next fault once every node votes, and does not wait for `Whole past: yes`. It was left so, and [the limitations](../../../docs/limitations.md) now name the case. P3 asks for more, since it stands whenever any copy of a block survives.
To keep it, a validator would have to fetch from its observers, from its own data that is set aside, and from others' volumes in a store. Seed 824187 passed after the fix of bug 680, but that only moved the jump.

The reviewer also read the seats, the saved book's deltas, the order feed, statements, fee tiers, wallets' slots and the links to old blocks, and found no wrong answer.

## The check of ee92d890

**No run forked the chain, lost a fill, a payment or a book that it owed, gave a wrong answer or had a book drift.** Two of the 49 runs failed. One broke P53, in a way that the limitations list. In the other, a lie was never told.
`git show 13b2f093:audit/results.md` has its verdict on each promise.

This is the project's own check, and not a third party's. Its author wrote none of the product but the fixes of bugs 630 to 633, which [the runs before these](#the-runs-before-the-check-of-ee92d890) and trials by hand had found.
All runs are of **ee92d890**, but for two storms of 79fbdd14. Later commits are not checked here. Each seed was drawn at random and run once. Ten runs at a time shared 20 cores and one disk with other work. The records are not in the repository.

### The runs

**[The storm](../../../audit/storm/README.md):** `make storm ARGS='--schedule … --seed SEED'`. A seed fixes the faults, and not the load. The counts on this page are of the first 20, which had 72,444 fills, 39 power cuts and 24 changes of seats.

| Schedule and flags | Seed | Result |
|---|---|---|
| `damage,eio,hang --seconds 110 --delay 5 --sync-after 32` | 974738 | Passed |
| `rollback,snapshot,reboot --volumes --seconds 110 --delay 10` | 635035 | Passed |
| `frenzy,power,beyond --observers 1 --seconds 110 --delay 20 --sync-after 32` | 949532 | Passed |
| `flap,records,splits --seconds 130 --delay 20` | 696476 | Passed |
| `seats,bookless,survivor,fees --observers 1 --seconds 150 --delay 10 --sync-after 32` | 913115 | Passed |
| `lies,power,fees --seconds 120 --delay 10` | 458211 | Passed |
| `power,within,seats --round-trip 2ms --seconds 100` | 294321 | Passed |
| `power,term,fees --observers 1 --seconds 110 --delay 10 --funding` | 310491 | Passed |
| `boundaries --observers 2 --seconds 140 --delay 10 --sync-after 32` | 946038 | Passed |
| `rolling,damage,power,store --local-blocks 64 --seconds 130 --delay 10 --sync-after 32` | 161190 | Passed |
| `forgeries --seconds 60 --delay 10` | 286052 | Passed |
| `observers,halts,splits --observers 3 --seconds 110 --delay 20` | 392932 | Passed |
| `full,crashloop,signers --seconds 110 --delay 10` | 848898 | Passed |
| `blackout,bookless,books --observers 1 --seconds 110 --delay 10` | 210838 | Passed |
| `ports,flap,stutter,lag,links --seconds 110 --delay 20` | 878668 | Passed |
| `boundaries,lies,rollback --validators 7 --seconds 130 --delay 10` | 308490 | Passed |
| `hasty,within,long --observers 1 --seconds 100 --delay 20 --sync-after 32` | 302864 | Passed |
| `rolling,records,seats --seconds 110 --delay 10 --sync-after 32 --keep-blocks 64` | 896499 | Passed |
| `boundaries,power,bookless --seconds 140 --delay 20` | 594367 | Passed |
| `decrees,power,flicker --observers 1 --seconds 130 --delay 10 --sync-after 32` | 900781 | Failure 1 |
| `boundaries,crashloop,fees --observers 1 --seconds 100 --delay 10 --sync-after 32` | 357979 | Passed, on 79fbdd14 |
| `seats,power,flap --seconds 100 --delay 20` | 731426 | Passed, on 79fbdd14 |

**[The lab](../../../lab/README.md):** `bin/halyard-lab run workloads/NAME.toml --validators N --scale S --variety V --seed SEED --out DIR`.

| Workload | N | S | V | Seed | Result |
|---|---|---|---|---|---|
| `audit/restarts-in-a-settlement` | 4 | 1 | 2 | 317999 | Passed |
| `audit/desks` | 4 | 0.03 | 2 | 378083 | Passed |
| `crash-day` | 4 | 0.02 | 4 | 402297 | Passed |
| `audit/all-crash` | 7 | 0.005 | 2 | 335907 | Passed |
| `lies/wasted-turns` | 7 | 0.005 | 2 | 775082 | Passed |
| `audit/drawn-4` | 4 | 0.02 | 2 | 894475 | Passed |
| `lies/false-fills` | 7 | 0.004 | 1 | 235346 | Passed |
| `changing-network` | 7 | 0.006 | 2 | 510785 | Passed |
| `observer-faults` | 4 | 0.01 | 2 | 890230 | Passed |
| `disasters/restored-quorum` | 4 | 0.01 | 0 | 908168 | Passed |
| `lies/false-order` | 7 | 0.004 | 1 | 298106 | Passed |
| `audit/one-book-left` | 4 | 0.01 | 0 | 595310 | Passed |
| `audit/halts` | 4 | 0.01 | 2 | 255665 | Passed |
| `price-jump` | 4 | 0.03 | 4 | 184083 | Passed |
| `faults-in-brief` | 13 | 0.02 | 2 | 498072 | Passed |
| `audit/desks` | 4 | 0.25 | 2 | 740071 | Failure 2 |

**The others** all passed.

| Command | Seeds |
|---|---|
| `make upgrade ARGS='-trials killed,stopped'`, from db3998e8's own binary | None |
| `make tree ARGS='-observers 16 -hubs 3 -kill 0.25 -seed SEED'` | 521431 |
| `make adversary SEEDS=12 ARGS='-extra=seats -first SEED'` | 853523 |
| `node audit/storm/probe.mjs CASE SEED`: `exit-status`, `overtaken`, `held-stops`, `requotes` | 326340, 105985, 226108, 609341 |
| The same: `mainnet`, `late-cancels`, `dead-orders`, `crumbs` | 273027, 157645, 186208, 158497 |

**The checks can fail.** Shortly before, the storm noticed all 64 of its spoiled records, and the lab all six bugs that `make planted` puts in a market maker's actions.

### The failures

No check was loosened for these, so the same seeds may fail again.

1. **P53: blocks were cancel-only for over 23 s.** All validators lost power five times in 23 s. P52 requires cancel-only blocks after each halt, so both cannot hold through halts in a row. None of those blocks had a trade.
2. **No violation in 82,342 fills at 30,000 messages a second,** but the lab fails a run in which a lie is never told. The liar found no chance to ignore a cancel in its 20 s.

Five runs of the lab missed one of [its targets](../../../lab/judge/report.md#targets), which are not promises. `desks` (twice) and `all-crash`, which kill every validator, had useful cancels refused.
The last phase was not normal in `halts`, where it begins as a split ends, nor in `restarts-in-a-settlement`, where traders lack margin after its moves.

## The check of 13b2f093

**No run forked the chain, lost a fill, a payment or a book that it owed, gave a wrong answer or had a book drift.** Two of the 52 runs failed.
In one, a validator panicked as seats changed, which broke P45. In the other, a script of the workload never took effect. `git show e69c93bc:audit/results.md` has its verdict on each promise.

This is the project's own check, and not a third party's. Those who designed and judged it wrote none of the product. Each seed was drawn at random and run once. Ten runs at a time shared 32 cores and one disk.

### The runs

**[The storm](../../../audit/storm/README.md):** `make storm ARGS='--schedule … --seed SEED'`. A seed fixes the faults, and not the load. Together these had 69,751 fills, 45 power cuts and 17 changes of seats.

| Schedule and flags | Seed | Result |
|---|---|---|
| `blackout,bookless,books --observers 1 --seconds 110 --delay 10` | 294923 | Passed |
| `boundaries,store,power,observers --observers 2 --local-blocks 64 --seconds 130 --delay 10 --sync-after 32` | 650315 | Passed |
| `seats,bookless,survivor,decrees --observers 1 --seconds 140 --delay 10 --sync-after 32` | 733817 | Passed |
| `decrees,power,flicker --observers 1 --seconds 130 --delay 10 --sync-after 32` | 473857 | Passed |
| `resize,fees --observers 1 --seconds 130 --delay 10 --sync-after 32` | 164557 | Passed |
| `calm --seconds 25` | 613488 | Passed |
| `damage,eio,hang --seconds 110 --delay 5 --sync-after 32` | 268700 | Passed |
| `rollback,snapshot,reboot --volumes --seconds 110 --delay 10` | 362418 | Passed |
| `frenzy,power,beyond --observers 1 --seconds 110 --delay 20 --sync-after 32` | 622731 | Passed |
| `boundaries,lies,rollback --validators 7 --seconds 120 --delay 10` | 729109 | Passed |
| `flap,records,splits --seconds 120 --delay 20` | 856677 | Passed |
| `lies,power,fees --seconds 110 --delay 10` | 392616 | Passed |
| `power,within,seats --round-trip 2ms --seconds 100` | 461541 | Passed |
| `power,term,fees --observers 1 --seconds 110 --delay 10 --funding` | 546116 | Passed |
| `rolling,damage,store --local-blocks 64 --seconds 120 --delay 10 --sync-after 32` | 123802 | Passed |
| `observers,halts,flicker --observers 3 --seconds 110 --delay 20` | 390184 | Passed |
| `full,crashloop,signers --seconds 110 --delay 10` | 818444 | Passed |
| `ports,flap,stutter,lag,links --seconds 110 --delay 20` | 849894 | Passed |
| `rolling,hasty,long --seconds 100 --delay 10 --sync-after 32 --keep-blocks 64` | 541176 | Passed |
| `forgeries --seconds 60 --delay 10` | 860129 | Passed |

**[The lab](../../../lab/README.md):** `bin/halyard-lab run workloads/NAME.toml --validators N --scale S --variety V --seed SEED --out DIR`.

| Workload | N | S | V | Seed | Result |
|---|---|---|---|---|---|
| `audit/restarts-in-a-settlement` | 4 | 1 | 2 | 495873 | Passed |
| `price-jump` | 4 | 0.03 | 4 | 252148 | Passed |
| `audit/observers` | 4 | 0.005 | 2 | 762280 | Passed |
| `audit/drawn-4` | 4 | 0.02 | 2 | 673750 | Passed |
| `audit/desks` | 4 | 0.03 | 2 | 943851 | Failure 2 |
| `crash-day` | 4 | 0.02 | 4 | 386832 | Passed |
| `audit/all-crash` | 7 | 0.005 | 2 | 908626 | Passed |
| `faults-in-brief` | 13 | 0.02 | 2 | 942761 | Passed |
| `overload-and-halt` | 4 | 0.02 | 2 | 784878 | Passed |
| `changing-network` | 7 | 0.006 | 2 | 604771 | Passed |
| `lies/wasted-turns` | 7 | 0.005 | 2 | 212721 | Passed |
| `eip712` | 4 | 0.01 | 2 | 506444 | Passed |
| `floods` | 4 | 0.01 | 1 | 262397 | Passed |
| `lies/false-fills` | 7 | 0.004 | 1 | 690031 | Passed |
| `lies/false-order` | 7 | 0.004 | 1 | 725627 | Passed |
| `audit/one-book-left` | 4 | 0.01 | 0 | 356204 | Passed |
| `disasters/restored-quorum` | 4 | 0.01 | 0 | 870043 | Passed |

**The others.**

| Command | Seeds | Result |
|---|---|---|
| `make upgrade ARGS='-trials killed,stopped'`, from db3998e8's own binary | None | Passed |
| The Go tests of `make test-bridge ARGS='-seed SEED'` | 514009 | Passed |
| `make tree ARGS='-observers 16 -hubs 3 -kill 0.25 -seed SEED'` | 261879 | Passed |
| `make adversary SEEDS=14 ARGS='-first SEED'` | 427209 | Passed |
| `make adversary SEEDS=8 ARGS='-extra=seats -first SEED'` | 364657 | Failure 1 |
| `make adversary SEEDS=4 ARGS='-extra=framing -first SEED'` | 786077 | Passed |
| `make adversary SEEDS=2 ARGS='-extra=starved -validators 15 -first SEED'` | 392849 | Passed |
| `node audit/storm/probe.mjs CASE SEED`: `exit-status`, `overtaken`, `held-stops`, `requotes` | 633653, 706269, 773342, 382310 | Passed |
| The same: `mainnet`, `late-cancels`, `dead-orders`, `crumbs` | 753834, 914036, 889482, 797004 | Passed |

**The checks can fail.** The storm noticed all 72 spoiled copies of its `calm` record.

### The failures

No check was loosened for these.

1. **P45: a panic, in one of eight seeds (364662).** A proposer chose its cut on a block that added a seat, before its gossip had that seat's lane. This is [bug 681](../../bugs/fixed/ordering/bug-681-early-cut-with-a-new-lane.md).
   The seed was replayed for its stack. The fix is 28054da8, and its author saw that seed pass with it.
2. **No violation in 15,636 fills,** but the lab fails a run in which no account is stripped as dust. Both accounts that were to become dust sent their first two sells to a liar, and those had no outcome.
   Their script reads no outcomes and bought more, so its next sells were dropped for want of margin. That is a defect of the workload, and is not fixed.

Five runs of the lab missed some of [its targets](../../../lab/judge/report.md#targets), which are not promises. `desks`, `all-crash` and `observers`, which kill every validator, had useful cancels refused.
In `drawn-4`, 0.25% of a phase's fills were stale, against 0.1%. No validator that stayed in service had received those cancels. The last phase was not normal in `restarts-in-a-settlement`, `all-crash` and `observers`, where some takers found no quote. In the first of those, traders also lacked margin, and in the second 1.3% of messages were not accepted.

## The check of 52946c9e

Of 52 runs, 51 passed, and one failed by a mistake in a check. `git show d0952aca:audit/results.md` has its verdict on each promise.

### The runs

**[The storm](../../../audit/storm/README.md):** `make storm ARGS='--schedule … --seed SEED'`. A seed fixes the faults, and not the load. Together these had 69,025 fills, 47 power cuts and 15 changes of seats.

| Schedule and flags | Seed | Result |
|---|---|---|
| `blackout,bookless,books --observers 1 --seconds 110 --delay 10` | 709627 | Passed |
| `boundaries,store,power,observers --observers 2 --local-blocks 64 --seconds 130 --delay 10 --sync-after 32` | 797138 | Passed |
| `seats,bookless,survivor,decrees --observers 1 --seconds 140 --delay 10 --sync-after 32` | 533948 | Passed |
| `decrees,power,flicker --observers 1 --seconds 130 --delay 10 --sync-after 32` | 837689 | Passed |
| `resize,fees --observers 1 --seconds 130 --delay 10 --sync-after 32` | 949893 | Failure 1 |
| `calm --seconds 25` | 631317 | Passed |
| `damage,eio,hang --seconds 110 --delay 5 --sync-after 32` | 953731 | Passed |
| `rollback,snapshot,reboot --volumes --seconds 110 --delay 10` | 597305 | Passed |
| `frenzy,power,beyond --observers 1 --seconds 110 --delay 20 --sync-after 32` | 568539 | Passed |
| `boundaries,lies,rollback --validators 7 --seconds 120 --delay 10` | 535704 | Passed |
| `flap,records,splits --seconds 120 --delay 20` | 742933 | Passed |
| `lies,power,fees --seconds 110 --delay 10` | 955781 | Passed |
| `power,within,seats --round-trip 2ms --seconds 100` | 647538 | Passed |
| `power,term,fees --observers 1 --seconds 110 --delay 10 --funding` | 360449 | Passed |
| `rolling,damage,store --local-blocks 64 --seconds 120 --delay 10 --sync-after 32` | 998391 | Passed |
| `observers,halts,flicker --observers 3 --seconds 110 --delay 20` | 546049 | Passed |
| `full,crashloop,signers --seconds 110 --delay 10` | 804530 | Passed |
| `ports,flap,stutter,lag,links --seconds 110 --delay 20` | 627815 | Passed |
| `rolling,hasty,long --seconds 100 --delay 10 --sync-after 32 --keep-blocks 64` | 269568 | Passed |
| `forgeries --seconds 60 --delay 10` | 886679 | Passed |

**[The lab](../../../lab/README.md):** `bin/halyard-lab run workloads/NAME.toml --validators N --scale S --variety V --seed SEED --out DIR`.

| Workload | N | S | V | Seed | Result |
|---|---|---|---|---|---|
| `audit/restarts-in-a-settlement` | 4 | 1 | 2 | 117479 | Passed |
| `price-jump` | 4 | 0.03 | 4 | 604531 | Passed |
| `audit/observers` | 4 | 0.005 | 2 | 825640 | Passed |
| `audit/drawn-4` | 4 | 0.02 | 2 | 935372 | Passed |
| `audit/desks` | 4 | 0.03 | 2 | 108988 | Passed |
| `crash-day` | 4 | 0.02 | 4 | 356634 | Passed |
| `audit/all-crash` | 7 | 0.005 | 2 | 111329 | Passed |
| `faults-in-brief` | 13 | 0.02 | 2 | 375559 | Passed |
| `overload-and-halt` | 4 | 0.02 | 2 | 793804 | Passed |
| `changing-network` | 7 | 0.006 | 2 | 656942 | Passed |
| `lies/wasted-turns` | 7 | 0.005 | 2 | 285096 | Passed |
| `eip712` | 4 | 0.01 | 2 | 645765 | Passed |
| `floods` | 4 | 0.01 | 1 | 116983 | Passed |
| `lies/false-fills` | 7 | 0.004 | 1 | 331381 | Passed |
| `lies/false-order` | 7 | 0.004 | 1 | 728522 | Passed |
| `audit/one-book-left` | 4 | 0.01 | 0 | 895125 | Passed |
| `disasters/restored-quorum` | 4 | 0.01 | 0 | 946440 | Passed |

**The others.**

| Command | Seeds | Result |
|---|---|---|
| `make upgrade ARGS='-trials killed,stopped'`, from db3998e8's own binary | None | Passed |
| The Go tests of `make test-bridge ARGS='-seed SEED'` | 540242 | Passed |
| `make tree ARGS='-observers 16 -hubs 3 -kill 0.25 -seed SEED'` | 689307 | Passed |
| `make adversary SEEDS=14 ARGS='-first SEED'` | 903658 | Passed |
| `make adversary SEEDS=8 ARGS='-extra=seats -first SEED'` | 572472 | Passed |
| `make adversary SEEDS=4 ARGS='-extra=framing -first SEED'` | 466679 | Passed |
| `make adversary SEEDS=2 ARGS='-extra=starved -validators 15 -first SEED'` | 882497 | Passed |
| `node audit/storm/probe.mjs CASE SEED`: `exit-status`, `overtaken`, `held-stops`, `requotes` | 102683, 237030, 455625, 334378 | Passed |
| The same: `mainnet`, `late-cancels`, `dead-orders`, `crumbs` | 624453, 956679, 465906, 440203 | Passed |

**The checks can fail.** The storm noticed all 76 spoiled copies of its `calm` record.

### The failures

No check was loosened, and no run was repeated.

1. **P87: the storm called a socket's snapshot "not the latest", and was wrong.** The snapshot had the latest 100 ledger updates, which began with the last 12 of one block's 13.
   The storm sorts a block's updates in an order of its own, and allows for that only in the oldest 10. The check has been mended since.

Five runs of the lab missed one of [its targets](../../../lab/judge/report.md#targets), which are not promises. `desks`, `all-crash` and `observers`, which kill every validator, had useful cancels refused.
In `drawn-4`, 0.13% of a phase's fills were stale, against 0.1%. In the last phase of `restarts-in-a-settlement`, 86.7% of messages were accepted, and over 1% of takers never filled.

## The runs after the check of 52946c9e

These shared five cores of a busy machine, three at a time. Every run is listed. Those with seed 1 or 2 were made while the checks were written.

| Commit | Run | Seed | Result |
|---|---|---|---|
| d0952aca to d858e83f | `make storm`, 16 times, once on one core | 1 | Passed |
| d0952aca | `calm`, and its controls | | Passed, with 94 of 94 |
| d0952aca | `founders`, twice | 1 | **P232, P233:** [bug 682](../../bugs/fixed/ordering/bug-682-a-forged-detour.md), in both clients. In the first, the storm also gave its observers a folder with no format marker |
| d0952aca | The same, with nodes that take no height for outlived | 2 | All three forgeries of P280 were noticed, as was bug 682 |
| d0952aca | `boundaries --observers 1 --keep-blocks 64 --seconds 60` | 1 | Bug 682 |
| d0952aca | `founders,store --local-blocks 64 --observers 1 --seconds 60` | 578588 | Bug 682 |
| d0952aca | `rollout,founders --observers 2 --seconds 60 --delay 10 --sync-after 32` | 727156 | Bug 682. The storm also started its new observers on the old release, which is mended. It passed on d858e83f |
| d0952aca | `founders --keep-blocks 64 --observers 1` | 641023 | The storm asked for a pruned block, and ended |
| d0952aca | `rollout --observers 1`; `rollout,power --validators 7 --seconds 60` | 1; 273927 | Passed |
| d0952aca | `rollout --round-trip 2ms --observers 1 --sync-after 32` | 613712 | **P51:** a cancel took 0.7 s, which [was over 12 blocks](../../tests/changed-tests-since-db3998e8.md#the-rigs-own-mistakes) |
| d0952aca | The lab's `audit/desks`, with the mended script | 943851 | Passed |
| 1f560224 | `founders`; with `--keep-blocks 64 --observers 1` | 1; 299499 | Passed |
| 1f560224 | `survivor,damage,rolling --observers 1 --seconds 100 --delay 10 --sync-after 32` | 439560 | Passed |
| 1f560224 | `crashloop,halts,flicker --seconds 90 --delay 10`; `calm`, with a pause as receipts were fetched | 730399 | Passed |
| 2796d810 | `founders --observers 1 --delay 10`; `resize,fees` | 964365; 520948 | The storm read a new lock file as handovers, and ended. Once that was mended, both passed |
| 2796d810 | `rollout --observers 1 --delay 10 --sync-after 32`; `seats,bookless,survivor,decrees` | 385741; 669715 | Passed |
| d858e83f | `founders,lies --validators 7`; `boundaries,bookless,books`; `survivor,observers,damage` | 928936; 952136; 936769 | Passed |
| d0952aca, 2796d810 | The probes `newcomer` (5 times), `settlement` (3), `unsafe-decrees`, `custodians` and `move` (2 each), and `mainnet` | New | Passed |

## The check of a1a8fd77

This is its report as it last stood.

**No run forked the chain, lost a fill, a payment or a book that it owed, gave a wrong answer or had a book drift.** Of 59 runs, 57 passed and two failed. One that passed had no fill for 16 s.
Known bugs break other promises, and some promises were not exercised.

This is the project's own check. Its author wrote none of the product.
All runs are of **a1a8fd77**. Each seed was drawn at random and run once. Ten runs at a time shared 32 cores and one disk. The records are not in the repository.

### What else breaks promises

- **Open bugs:** [the known issues](../../../README.md#known-issues) list them. These runs reached none of the forks and losses that [the changelog](../../../CHANGELOG.md#fixed) says were fixed since, so they do not show that the present code has none.
- **P47:** one run on a busy machine [broke `recovers`](../../bugs/fixed/ordering/bug-741-a-lagging-cut-prolongs-a-halt.md#other-checks-one-of-which-failed). The journal has [what is known of its cause](../measurements/failing-runs.md#k61-one-height-of-59-s-after-the-faults).
- **P51, as the storm judges it:** with blocks of 50 ms, cancels took 0.6 s and 0.7 s in two runs. That is over its 12 blocks, but within the promise.

**P39 and P53 were narrowed after runs had broken them, and the system was not changed.** A validator in doubt counts as faulty while another is, and each halt begins the 20 s of cancel-only blocks again.
By the old rules, these records would also fail: 538980 (P53). The journal says [why those bounds stay](../../decisions/testing/storm-excuses.md#what-cannot-be-given-back).

### The runs

**[The storm](../../../audit/storm/README.md):** `make storm ARGS='--schedule … --seed SEED'`. A seed fixes the faults, and not the load. These had 78,020 fills, 47 power cuts and 21 changes of seats.

| Schedule and flags | Seed | Result |
|---|---|---|
| `founders --observers 1 --seconds 1 --delay 10` | 780181 | Passed |
| `boundaries,store,power,observers --observers 2 --local-blocks 64 --seconds 130 --delay 10 --sync-after 32` | 117752 | Passed |
| `blackout,bookless,books --observers 1 --seconds 110 --delay 10` | 478958 | Passed |
| `decrees,power,flicker --observers 1 --seconds 130 --delay 10 --sync-after 32` | 538980 | Passed |
| `seats,bookless,survivor,decrees --observers 1 --seconds 140 --delay 10 --sync-after 32` | 386827 | **Failure 1** |
| `resize,fees --observers 1 --seconds 130 --delay 10 --sync-after 32` | 891741 | Passed |
| `calm --seconds 25` | 180521 | Passed |
| `damage,eio,hang --seconds 110 --delay 5 --sync-after 32` | 642018 | Passed |
| `rollback,snapshot,reboot --volumes --seconds 110 --delay 10` | 995338 | Passed |
| `frenzy,power,beyond --observers 1 --seconds 110 --delay 20 --sync-after 32` | 928760 | Passed |
| `boundaries,lies,rollback --validators 7 --seconds 120 --delay 10` | 430694 | Passed |
| `flap,records,splits --seconds 120 --delay 20` | 140230 | Passed |
| `lies,power,fees --seconds 110 --delay 10` | 356029 | Passed |
| `power,within,seats --round-trip 2ms --seconds 100` | 287661 | Passed |
| `power,term,fees --observers 1 --seconds 110 --delay 10 --funding` | 405122 | Passed |
| `rolling,damage,store --local-blocks 64 --seconds 120 --delay 10 --sync-after 32` | 424277 | Passed |
| `observers,halts,flicker --observers 3 --seconds 110 --delay 20` | 726476 | Passed |
| `rollout --observers 1 --seconds 1 --delay 10 --sync-after 32` | 917205 | Passed |
| `full,crashloop,signers --seconds 110 --delay 10` | 357807 | Passed |
| `ports,flap,stutter,lag,links --seconds 110 --delay 20` | 538323 | Passed |
| `forgeries --seconds 60 --delay 10` | 214679 | Passed |
| `rolling,hasty,long --seconds 100 --delay 10 --sync-after 32 --keep-blocks 64` | 155488 | Passed |

**[The lab](../../../lab/README.md):** `bin/halyard-lab run workloads/NAME.toml --validators N --scale S --variety V --seed SEED --out DIR`.

| Workload | N | S | V | Seed | Result |
|---|---|---|---|---|---|
| `price-jump` | 4 | 0.03 | 4 | 645844 | Passed |
| `audit/observers` | 4 | 0.005 | 2 | 798575 | Passed |
| `audit/restarts-in-a-settlement` | 4 | 1 | 2 | 420258 | Passed |
| `audit/drawn-4` | 4 | 0.02 | 2 | 633498 | Passed |
| `audit/desks` | 4 | 0.03 | 2 | 209532 | **Failure 2** |
| `crash-day` | 4 | 0.02 | 4 | 179380 | Passed |
| `audit/all-crash` | 7 | 0.005 | 2 | 749712 | Passed |
| `faults-in-brief` | 13 | 0.02 | 2 | 601394 | Passed |
| `overload-and-halt` | 4 | 0.02 | 2 | 114336 | Passed |
| `changing-network` | 7 | 0.006 | 2 | 740411 | Passed |
| `lies/wasted-turns` | 7 | 0.005 | 2 | 356428 | Passed |
| `eip712` | 4 | 0.01 | 2 | 827876 | Passed |
| `lies/false-fills` | 7 | 0.004 | 1 | 413961 | Passed |
| `audit/one-book-left` | 4 | 0.01 | 0 | 521976 | Passed |
| `lies/false-order` | 7 | 0.004 | 1 | 845207 | Passed |
| `disasters/restored-quorum` | 4 | 0.01 | 0 | 312764 | Passed |
| `floods` | 4 | 0.01 | 1 | 192013 | Passed |

**The others** all passed.

| Command | Seeds |
|---|---|
| `make upgrade ARGS='-trials killed,stopped'`, from db3998e8's own binary | None |
| The Go tests of `make test-bridge ARGS='-seed SEED'` | 776583 |
| `make tree ARGS='-observers 16 -hubs 3 -kill 0.25 -seed SEED'` | 571572 |
| `make adversary SEEDS=14 ARGS='-first SEED'` | 117245 |
| The same: 8 of `-extra=seats`, 4 of `-extra=framing`, 2 of `-extra=starved -validators 15` | 775318, 977295, 392942 |
| `node audit/storm/probe.mjs CASE SEED`: `exit-status`, `overtaken`, `held-stops`, `requotes` | 479052, 701815, 330139, 647898 |
| `mainnet`, `late-cancels`, `dead-orders`, `crumbs` | 131498, 919867, 967522, 430169 |
| `custodians`, `move`, `newcomer`, `unsafe-decrees`, `settlement` | 176704, 941630, 393359, 661626, 503717 |

**The checks can fail.** The storm noticed all 94 spoiled copies of its `calm` record.

### The failures

Both count as failed, and no run was repeated.

1. **P194: six quotes rested in the last 0.6 s of a protection's pause.** Every validator had lost its book meanwhile, and [a reset ends protection](../../../docs/trading/quotes.md). The storm wrongly kept the pause. Its rule was corrected after the run and [reviewed](../../tests/changed-tests-since-db3998e8.md#a-protections-pause-ends-at-a-reset), and the same record now passes.
2. **`lie_never_told`:** the liar found no chance for `break_priority`. No promise broke, but the run showed less than it should.

**`faults-in-brief` had no fill for 16.4 s** while four of 13 were down and five lagged, and an earlier run for 20.6 s. Fills came back only after those faults. That leaves just f with timely gossip, so the checker allowed it. It is [bug 925](../../bugs/fixed/ordering/bug-925-laggards-stop-fills.md), and what is left is [bug 1251](../../bugs/fixed/ordering/bug-1251-crash-as-a-cut-off-ends.md).

Five runs of the lab missed one of [its targets](../../../lab/judge/report.md#targets), which are not promises. `desks`, `all-crash` and `observers` had useful cancels refused.
In `drawn-4`, 0.14% of a phase's fills were stale, against 0.1%. The last phase of `restarts-in-a-settlement` accepted 87.7% of messages, and over 1% of takers never filled.

### The promises

"Kept" speaks only for these runs. A bound that [the list](../../../audit/promises.md) states is part of its promise. Counts are the storm's, unless a row names another run.

| Promises | Verdict | Seen |
|---|---|---|
| P1 to P18: the chain and its fills | Kept | 25,862 checks for forks, 156,040 sides of fills and 20,766 books |
| P19 to P29, P31 to P38: outcomes, refusals, exactly once | Kept | 900,215 checks of outcomes |
| P30, P92: the book is kept | Kept. A devnet with a very small `keep_blocks` broke them if one disk alone survived, which was not run. That was [bug 906](../../bugs/fixed/recovery/bug-906-small-keep-blocks-drops-the-book.md) | Every power cut, and 3 resets |
| P39, P40: progress | Kept here. **Narrowed, and broken elsewhere** | At most 6.5 s without a block, and 9.1 s without a fill |
| P45: no node panics | Kept | Every run |
| P41 to P44, P48, P96, P97, P118 to P121: coming back | Kept here. Seed 718544 **failed** P96, which was [bug 901](../../bugs/fixed/recovery/bug-901-finished-orders-come-last.md) | 441 returns, on intact, old, damaged, full and empty disks |
| P46, P47, P131: laggards and liars | Kept here | The lab and the adversary. The storms refused one false block and 59 forged pages |
| P50 to P52, P54 to P60, P114 to P117: cancels and stops | Kept | 60,645 checks of cancels, and the probes |
| P53: cancel-only blocks end | Kept here. **Narrowed, and broken elsewhere** | 507 checks |
| P61 to P78, P91, P95: answers, streams and history | Kept | 73,510 answers about the present |
| P79 to P82, P155: observers | Kept. None lied | 20,401 checks, and a tree of 16 |
| P83 to P90: Hyperliquid's API | Kept | 37,981 checks of replies |
| P99 to P104 | Kept | The probes, and the lab's `only_fills` and `price-jump` |
| P106 to P108, P110: the upgrade | Kept, as far as `make upgrade` checks | Two upgrades under load |
| P111, P112, P160 to P166: decrees | Kept | `decrees`, `fees`, `changing-network` and three probes |
| P145, P210: mass liquidation and bankruptcy | Kept | `restarts-in-a-settlement` |
| P150 to P152, P182: a cold store, and blocks of 50 ms | Kept | Two runs with a folder as the store, and one with such blocks |
| P170 to P173, P234: the bridge | Kept, and P172 only as far as its Go tests audit it | Those tests. Only their 10,000 payments had a new seed |
| P190 to P195, P261, P262: a market maker's actions | Kept, P194 by the corrected rule (failure 1) | 1,172 orders filled after a shrink, 326 protections and 1,012 switches |
| P220 to P224, P235: changes of seats | Kept | Six storms and three probes. In `changing-network` all seven founders went, and cuts paused for at most 1.2 s, or 23 s when all were killed |
| P230, P231, P279: handovers and old blocks | Kept | 3,127 checks of handovers, and 14,298 of ties |
| P240, P263: the order feed | Kept, also on `l4Book` | 340,406 checks of copies |
| P242, P264: statements | Kept | 3,726 checks. 176 exports failed, and wrote nothing |
| P250 to P252, P260: fees and adopted stops | Kept | 20,158 checks of tiers, 2,771 of the withdrawal fee, and 447 stops |
| P265: the streams of the index and of an account | Kept, for what they delivered | 24,107 checks |
| P266 to P268 | Kept | The lab's `only_due`, `index`, `allowance` and `dust` |
| P49: overload | In part | `floods` and `overload-and-halt`, at a small scale. Memory is not judged |
| P232, P233, P278: receipts and retired keys | Kept | 15,581 checks of receipts, and 840 of forgeries in files and from mock nodes |
| P113, P280: a rollout, and forgeries to nodes | In part | A protocol that changes no rule; false blocks and receipts, to observers only |
| P269, P282: remote signers, and wallets' slots | In part | `signers`, for the first half; `eip712`, with one wallet an account |
| P93, P94, P98, P122 to P125, P130, P146, P180, P181, P288 | Met in passing or not at all, with no count of their own | |
| P105, P109, P153, P154, P183 to P187, P241, P243, P255, P274, P285, P289, N1 to N113 | **Not exercised.** The project's other tests check them, or some part of them | |

No run had over 15 validators, and the longest lasted 11 minutes. So nothing here bears on 60 validators or the peak. Nor were there wrong clocks on real nodes, a bucket,
trading by this release's TypeScript client, or the trading screen. [The storm's page](../../../audit/storm/README.md#what-it-cannot-see) lists what else it cannot see.

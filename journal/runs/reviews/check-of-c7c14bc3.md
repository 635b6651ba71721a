# The check of the promises on c7c14bc3

This is that check's report as it was written. [audit/results.md](../../../audit/results.md) has the latest.

**Of the 311 [promises](../../../audit/promises.md), 125 held, 109 held in part, 25 are broken and 52 were not checked.**
No run showed a fork, a lost fill or payment, or a book that drifted. [Five runs failed](#the-failures). Two of them broke P39 and P51, and [open bugs](../../../README.md#known-issues) break those and the rest.

This is the project's own check. Its author wrote none of the product. The runs are of **c7c14bc3**, and each seed was drawn at random and run once.
They shared 32 cores and one disk with each other and with a run of CI, at a load average of about 90. The records are not in the repository. The journal has [the earlier checks](earlier-checks-of-promises.md).

## The runs

**[The storm](../../../audit/storm/README.md):** `make storm ARGS='--schedule … --seed SEED'`. A seed fixes the faults, and not the load. These had 38,975 fills.

| Schedule and flags | Seed | Result |
|---|---|---|
| `lies --seconds 45` | 884652 | **Failure 1** |
| `seats,bookless,survivor,decrees --observers 1 --seconds 140 --delay 10 --sync-after 32` | 503693 | **Failure 2** |
| `boundaries,store,power,observers --observers 2 --local-blocks 64 --seconds 130 --delay 10 --sync-after 32` | 777927 | **Failure 3** |
| `boundaries,power,observers --observers 2 --seconds 75 --delay 10 --sync-after 32`, added after failure 3 | 997123 | Passed |
| `lies,power,fees --seconds 110 --delay 10` | 316737 | Passed |
| `blackout,bookless,books --observers 1 --seconds 110 --delay 10` | 153242 | Passed |
| `rolling,damage,store --local-blocks 64 --seconds 120 --delay 10 --sync-after 32` | 108820 | Passed |
| `observers,halts,flicker --observers 3 --seconds 110 --delay 20` | 923871 | Passed |
| `rollback,snapshot,reboot --volumes --seconds 110 --delay 10` | 439720 | Passed |
| `full,crashloop,signers --seconds 110 --delay 10` | 344718 | Passed |
| `founders --observers 1 --seconds 1` | 59121 | Passed |
| `rollback,records,survivor,damage,reboot,store --local-blocks 64 --observers 1 --sync-after 32 --seconds 110` | 669124 | Passed |
| `fees,decrees,within,splits,blackout,bookless --observers 1 --seconds 110` | 356360 | Passed |
| `records,signers,rolling --keep-blocks 64 --sync-after 32 --seconds 50` | 356361 | Passed |
| `lies --seconds 20` | 356362 | Passed |

| Other commands | Seeds | Result |
|---|---|---|
| `make adversary SEEDS=20 ARGS='-first SEED'` | 253059 | All 20 passed |
| `node audit/storm/probe.mjs CASE SEED`: `overtaken` | 690237 | **Failure 4** |
| `move`, `requotes`, `held-stops`, `unsafe-decrees` | 70537, 123374, 522615, 715624 | Passed |
| `mainnet`, `custodians`, `unsafe-decrees`, `settlement`, `late-cancels`, `crumbs`, `exit-status` | 356360 | Passed |

**Four more checks ran on real processes. Their scripts are not in the repository,** so they cannot be repeated from it. Each also repeats cases that had shown bugs since fixed, and none of those bugs showed.

| The check of | Covers | Seeds | Result |
|---|---|---|---|
| The core | An upgrade from 0.2.0, go-aheads, restores and damaged stores | 456162, 471242, 69353, 622258, 211305 | Passed |
| The operator's tools | Backups, buckets, full disks, signers, observers and history | 914376 to 914383 | Passed |
| The clients | Hyperliquid's API, the command, the TypeScript client, the bridge, statements and the screen | 264672, 39244, 62184, 802287, 927848, 584200 | Passed |
| Clients' requests | A second recorder and checker, also with blocks of 50 ms, and single cases | 356360, 356363 | **Failure 5.** The rest passed |

Two scripts of the core's check waited for every validator to say `all_in_doubt`. Since the fixes of bugs [1630](../../bugs/fixed/recovery/bug-1630-refusers-sign-after-a-kept-lock.md) and [1631](../../bugs/fixed/recovery/bug-1631-a-refusal-is-told-to-nobody.md), peers name those that would refuse a go-ahead instead.
The scripts now require exactly those names, and `search_fails` at just those validators. They give the same go-aheads, and judge as before. Both were tried once on 04b1b4d0, and passed.

## The failures

All five count as failed. The known issues of c7c14bc3 describe neither of the first two.

1. **P51, by the product: a TWAP's slice traded ahead of two received cancels.** Of four validators one was lying, and another had just been cut off. For 3 s blocks read no orders, most likely because their honest proposers waited for a third validator to hold them.
   The slice came 1.38 and 1.44 s after the receipts of the two healthy validators, where 1.25 s is allowed. Another came 2.7 s after. Neither filled those quotes, and the cancels committed five blocks after the first.
   Slices wait for unread cancels only after a gap of over 1.5 s between blocks, and the longest was 1.07 s. That is [bug 1710](../../bugs/fixed/ordering/bug-1710-slices-in-blocks-that-read-nothing.md), which is open, and was already in a337579a.
2. **P39, by the product on a busy machine: no block for 20.5 s,** after three of four validators had lost all but their keys. Catching up took 11.6 s, and the go-aheads 4 s. The survivor then wasted 3.6 s on a cut that nobody could witness, which is [bug 1711](../../bugs/fixed/consensus/bug-1711-a-lone-book-offers-a-cut.md), and is not new.
   The wait would have been too long without that bug, and [a part of it was not traced](../../bugs/open-leads.md). No fill came for 29.4 s. The storm allows 15 s under P40, though the promise allows 30 s after such a fault.
   The storm also called P51 broken, by its own fault: an observer answered 5 of 45 cancels with `unknown_outcome`. Its only upstream was about to retire, and [refused orders, as it should](../../../docs/operating/decrees.md#retire-a-validator). The storm excuses that refusal, but not the doubt that an observer must make of it.
3. **The network never began, by the storm's fault.** Its copies to volumes put every validator in doubt, beside a cold store that had never been used. That [takes `--give-up-store`](../../../docs/operating/runbook.md#a-halted-chain), which the storm did not give.
   A run that was stopped after 15 s (758275) showed that status. The storm now gives it, and that seed then passed on the same product, in its one full run.
4. **The probe gave up waiting for a receipt, most likely by its own fault.** It keeps sending an order that it dated before a halt, and such an order [is refused once it is old](../../../docs/trading/overload.md). That run did not log the refusal.
   A copy that does log it ran nine times with new seeds. Three passed. Six that shared two cores gave up at the same place, each on that refusal.
5. **The case of P274 failed, most likely by its own fault.** It paused a validator for most of 9 s, and expected it to take an order 0.7 s later. The validator said `slow` and `catching_up`, as it must if it is still behind.
   In that run the case of P98 had nothing to judge, since the observer called no cancel received.

## The promises

"Held" means that a check had cases of it in these runs, and none against. A bound that [the list](../../../audit/promises.md) states is part of its promise.
Most runs had four validators, none had over 13, and none lasted ten minutes. So nothing here bears on 60 validators or the peak. The lab was not run.

### Broken

An open bug breaks a promise whatever the runs say. A † marks this check's own reading, where the list names no bug.

| Promises | Of | Bugs |
|---|---|---|
| P51 | A received cancel goes before later takers | [67](../../bugs/open/bug-67-kept-cut.md), [131](../../bugs/fixed/ordering/bug-131-late-witness.md), [1673](../../bugs/fixed/ordering/bug-1673-holders-give-up.md), [1710](../../bugs/fixed/ordering/bug-1710-slices-in-blocks-that-read-nothing.md) |
| P39, P40 | Blocks and fills go on | [127](../../bugs/open/bug-127-starved-hosts.md), [130](../../bugs/open/bug-130-liars-put-off-a-reset.md), [136](../../bugs/fixed/consensus/bug-136-second-height-in-doubt.md), [742](../../bugs/open/bug-742-liars-that-stop-voting.md), [933](../../bugs/fixed/ordering/bug-933-liars-lane-among-laggards.md), [936](../../bugs/fixed/ledger/bug-936-planning-stops-trading.md), [937](../../bugs/fixed/ordering/bug-937-one-incarnation-a-block.md), [1251](../../bugs/fixed/ordering/bug-1251-crash-as-a-cut-off-ends.md), and for P39 [1711](../../bugs/fixed/consensus/bug-1711-a-lone-book-offers-a-cut.md) |
| P42 | Trading resumes within 60 s | [130](../../bugs/open/bug-130-liars-put-off-a-reset.md) |
| P2 | Nodes serve the same past | [916](../../bugs/fixed/recovery/bug-916-a-copys-past-on-commits-alone.md) |
| P10 | Priority | [116](../../bugs/open/bug-116-crumbs-are-dropped.md) |
| P30, P92 | The book is kept | [117](../../bugs/open/bug-117-liars-and-two-lost-disks.md), [1012](../../bugs/fixed/recovery/bug-1012-last-copy-that-a-leaver-signed.md) |
| P49, P53 | Overload, and the end of cancel-only blocks | [127](../../bugs/open/bug-127-starved-hosts.md) |
| P50 | No cancel is refused for load | [135](../../bugs/fixed/ordering/bug-135-late-cancels.md) |
| P57 | A TWAP goes on | [940](../../bugs/fixed/matching/bug-940-slices-wait.md) |
| P43, P48, P96, P150, N22 | A new disk gets the past, and votes | [1656](../../bugs/fixed/storage/bug-1656-large-blocks-from-a-slow-store.md) |
| N11 | `--wait ready` waits for all that can be had | [1655](../../bugs/fixed/storage/bug-1655-lost-files-are-not-fetched.md), which a run also showed |
| N28 | A go-ahead is refused beside later blocks | [1600](../../bugs/open/bug-1600-an-older-copy-of-the-store.md) |
| N67 | A deposit to an API wallet is refunded | [828](../../bugs/fixed/bridge/bug-828-deposit-to-an-unused-api-wallet.md) |
| N80 | Envelopes keep their order | [253](../../bugs/fixed/ordering/bug-253-held-envelope-is-overtaken.md) |
| N99 | Hyperliquid's clients work | [1464](../../bugs/fixed/api/bug-1464-steps-that-stock-clients-cannot-learn.md) |
| P79, P182 | Other promises hold at observers, and at each block interval | They include promises above † |

### Held

| Promises | Of |
|---|---|
| P1, P3, P4, P6 to P9, P11 to P14, P16, P18 | The chain and its fills: 12,063 checks for forks, and 77,950 sides of fills |
| P19 to P29, P31, P33 to P38, P95, P103 | Outcomes, refusals, payments and receipts |
| P41, P44, P45 | Halts, old disks, and no exit or panic |
| P52, P54 to P56, P58 to P60, P94, P101, P114 to P117, P124 | Cancels, stops, dust and closing a position |
| P61 to P78, P91, P146, P152 | Fresh answers, streams and history |
| P80 to P82, P121 | Observers |
| P83 to P90, P243 | Hyperliquid's API |
| P99 | The command's exit status |
| P111, P161, P163 to P166, P250 to P252, P260 | Decrees and fees |
| P190 to P195, P261 | A market maker's actions |
| P230 to P233, P235, P278, P279 | Handovers, retired keys and a move |
| P240, P242, P263 to P265 | Feeds and statements |
| N6, N9, N16, N23, N24, N31, N32, N35, N36, N48, N52 | The operator's guides |

### Held in part

| Promises | What was checked |
|---|---|
| P5, P15, P17, P32 | Double votes as `ListLies` gives them; no debt without a position; each outcome is of a signed action; the command and the TypeScript client |
| P47 | Three storms with one liar, and the adversary |
| P97, P118 to P120 | Storms with lost records, and with old, full and damaged disks. Only P97 has a count of its own |
| P100, P102, P104, P185, P186, P210 | At a small scale, or at honest nodes only |
| P113, P220 to P222, P224, P280 | One rollout from 0.2.0, a few changes of seats, and forgeries to observers only |
| P151, P153, P155 | A bad store gave no wrong answer, and nothing in it was deleted; no observer lied |
| P160, P162, P255, P262, P266 to P269, P282 | Some of each one's clauses |
| P170 to P173, N57 to N63, N65, N66 | The bridge and custody under kills and moves, with one false batch |
| N7, N8, N10, N12 to N15, N17, N26, N27, N30, N33, N34, N37, N40 to N42, N44 to N47, N50, N51, N53, N54, N56 | The operator's guides: some clauses, often by one case |
| N68 to N70, N72 to N74, N76, N78, N79, N82 to N84 | The clients and statements, likewise |
| N85, N87 to N89, N91 to N98 | The screen, likewise |
| N100 to N111, N113 | Hyperliquid's API, likewise |

### Not checked

P46, P93, P98, P105 to P110, P112, P122, P123, P125, P130, P131, P145, P154, P180, P181, P183, P184, P187, P223, P234, P241, P274, P285, P288, P289, N1 to N5, N18 to N21, N29, N38, N39, N43, N49, N55, N64, N71, N75, N77, N81, N86, N90, N112.

The project's other tests check many of these, or a part of them. [The storm's page](../../../audit/storm/README.md#what-it-cannot-see) lists what it cannot see.

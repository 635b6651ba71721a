# Promises given back

Status: current.

At 4c3007b0, a reading of the documents found 31 promises that said less than the first release, the brief or the owner (W1 to W31), and 15 places where pages disagreed (C1 to C15).
This is the project's own review of each, after the fixes since then. It rests on reading the code, the tests and the journal. Only C10 was run on real processes.

A promise is **back** if it holds again. It is **bounded** if an entry shows that more cannot be had, or records the loss as the price of a fix. Otherwise it is **open**: it stands in full, and the README lists the bug.

## Weaker promises

| | Promise | Verdict | Why |
|---|---|---|---|
| W1 | A halt ends by itself once a quorum is back (P41) | Bounded, and more than before | A reboot looks like a rollback ([bug 270](../../bugs/fixed/recovery/bug-270-rolled-back-volumes.md)). Over 21 of 60 in doubt now take go-aheads until 39 are intact, and [bug 1205](../../bugs/fixed/consensus/bug-1205-liars-pass-for-witnesses.md) proves that no smaller number is safe |
| W2 | The usual pace after lies (P47) | Back | It is three quarters if the liars have left, since each block then waits for the most distant vote ([bug 83](../../bugs/fixed/testing/bug-83-weak-checks.md)). The adversary holds it, and the lab still allows real hosts a quarter. "Restart as fast as before" is back too, with the margin that [its check](../testing/lab-recovers.md#what-as-fast-as-before-is) allows stated beside it |
| W3 | Who counts as faulty (P39, P40) | Back in part | A newcomer with a true record no longer does. One with a lost record [still must](../testing/storm-excuses.md#what-cannot-be-given-back), and [bug 136](../../bugs/fixed/consensus/bug-136-second-height-in-doubt.md) is open. One with no book is lagging, which the brief counts among the f |
| W4 | 20 s of cancel-only blocks (P53) | Bounded | [P52 owes each halt its own](../testing/storm-excuses.md#what-cannot-be-given-back) |
| W5 | Envelopes keep their order (N80) | Open | [Bug 253](../../bugs/fixed/ordering/bug-253-held-envelope-is-overtaken.md) has two more attempts |
| W6 | Best price first (P10) | Open | The bound for tiny orders is gone: [bug 116](../../bugs/open/bug-116-crumbs-are-dropped.md) |
| W7 | A reset takes two thirds of the books (P30) | Open | The bound for f liars and two lost disks is gone: [bug 117](../../bugs/open/bug-117-liars-and-two-lost-disks.md) |
| W8 | Trading resumes within 60 s (P42) | Open | Liars now put off a reset by 2 minutes and one download, and not by 22 and three. The bound is gone: [bug 130](../../bugs/open/bug-130-liars-put-off-a-reset.md) |
| W9 | A quorum that runs is back (P41) | Back in part | [Bug 166](../../bugs/fixed/consensus/bug-166-recorded-precommit-kept-back.md) is fixed, by keeping the commit beside the record. The bound stays for a commit that nobody has. That file [is now synced](../../bugs/fixed/consensus/bug-1602-last-commit-not-kept.md) |
| W10 | A laggard validates without stalling (P46) | Bounded | It needs f+2 with timely gossip: [bug 118](../../bugs/fixed/ordering/bug-118-laggards-are-waited-for.md), judged below. That fills stopped altogether was [bug 925](../../bugs/fixed/ordering/bug-925-laggards-stop-fills.md), which is fixed |
| W11 | No cancel is refused for load (P50) | Open | The bound for old cancels is gone: [bug 135](../../bugs/fixed/ordering/bug-135-late-cancels.md) |
| W12 | No taker passes a cancel (P51) | Open | The bound for liars is gone: bugs [67](../../bugs/open/bug-67-kept-cut.md) and [131](../../bugs/fixed/ordering/bug-131-late-witness.md) |
| W13 | No received cancel is passed after a halt (P52) | Back | A validator calls received only what its lane can drain, so the bound of 10 s touches no such cancel: [bug 134](../../bugs/fixed/ordering/bug-134-one-lanes-backlog.md) |
| W14 | A stop fires in its first block (P54) | Bounded | The 5 s near the index are the price of [bug 146](../../bugs/fixed/matching/bug-146-stop-after-a-short-halt.md), which measured it. For stale pools see [bug 119](../../bugs/fixed/matching/bug-119-stop-waits-in-a-stale-pool.md), judged below |
| W15 | An observer loses nothing that it received (P81) | Bounded | The price of [bug 254](../../bugs/fixed/clients/bug-254-order-resent-without-its-cancel.md): a crowded observer gives an order up rather than send it without its cancel. The brief lets an order be lost |
| W16 | `unknownOid` is true (P89) | Bounded | The price of [bug 301](../../bugs/fixed/matching/bug-301-cancel-of-nothing.md): no node can tell an overtaken order from one that never was, so `inForce` says what is true of both |
| W17 | An answered cancel is final (P83, P86) | Never lost | It holds on every URL of the first release. `/early-all` was added [so that `/early` could keep it](../api/hyperliquid-documents.md) |
| W18 | The missed past comes back (P96) | Back in part | Data that a peer has set aside counts again (P288). Protocol 1's finished orders cannot be taken on one word: [bug 222](../../bugs/fixed/recovery/bug-222-finished-orders-need-a-third.md). A history index has no proofs, so the same argument keeps one peer's out. To take it on a third's word, as candles are, has not been weighed |
| W19 | An expiry has its outcome in its block | Bounded | An empty block has no header to prove one. No answer shows the order meanwhile: [bug 184](../../bugs/fixed/matching/bug-184-expiry-in-an-empty-block.md) |
| W20 | Stock clients can pay and withdraw (P186) | Bounded | The price of [bug 305](../../bugs/fixed/ledger/bug-305-testnet-signatures.md), in which a testnet's signature moved real money |
| W21 | A block lists 65,536 due pools (P145) | Bounded | The price of [short blocks in a crash](../ledger/million-accounts.md): 100,000 pools take 23 blocks of at most 0.17 s, and not 12 of 0.74 s. No numbered promise had that figure |
| W22 | A validator catches up before it votes | Back, with a bound | It is the new P289. It votes sooner only if the chain needs it or nothing more comes: [bug 902](../../bugs/fixed/recovery/bug-902-vote-before-the-past.md). The lost finished orders were [bug 901](../../bugs/fixed/recovery/bug-901-finished-orders-come-last.md). Nothing outlives its every copy |
| W23 | Old disks fork nothing (P3 to P5, P44, P62, P118) | Back in part | A rollback of all now waits ([bug 904](../../bugs/fixed/recovery/bug-904-rollback-of-all.md), [bug 1011](../../bugs/fixed/recovery/bug-1011-young-snapshots-of-all.md)). No rule can see [a snapshot with memory](../consensus/who-sits.md), or a vote that only liars kept ([bug 4](../../bugs/fixed/consensus/bug-04-wiped-validator-signs-twice.md)) |
| W24 | No fill is ever reverted | Bounded | The first release had the same conditions. Without a go-ahead the chain waits, and reverts nothing ([bug 1205](../../bugs/fixed/consensus/bug-1205-liars-pass-for-witnesses.md)). One is now refused while an observer, a copy or a cold store shows a later block ([bug 1201](../../bugs/fixed/recovery/bug-1201-go-ahead-beside-later-blocks.md)) |
| W25 | Trading must continue | Open, and bounded | The README has each stall that is left. The f+2 with gossip are bug 118. The f+1 books and the clocks were conditions in the first release too. A cancel-only block after a halt is what P52 costs |
| W26 | Price-time priority within a block | Bounded | The price of [bug 72](../../bugs/fixed/ordering/bug-72-backdated-stamps.md): nobody can check a stamp more closely than a block. The first release said the same |
| W27 | Collateral is never negative | Never lost | P11 holds equity after each fill to 0 or more, which is the brief's promise. A pool that a price has bankrupted shows its debt in `equity` |
| W28 | Outcomes come only from blocks | Never lost | An early answer is asked for by its URL, has no `height`, and says that it is no outcome: [bug 34](../../bugs/fixed/api/bug-34-smaller-false-answers.md) |
| W29 | Outcomes are kept (P28, P38) | Back in part | The notes were out of date: since [bug 91](../../bugs/fixed/recovery/bug-91-outcomes-lost-with-every-book.md) a witness saves outcomes before it signs, so they go only with their every copy. The hour is a setting. A reset has no book from which to list what it ends, so its header is their outcome (P27) |
| W30 | Scale (P105) | Stands, and not measured again | P105 names no hardware, and the brief lets orders be shed. Separate machines could not be used, so each page marks those figures as older than the fixes. Bugs [127](../../bugs/open/bug-127-starved-hosts.md), [936](../../bugs/fixed/ledger/bug-936-planning-stops-trading.md) and [952](../../bugs/open/bug-952-longer-blocks-in-a-crash.md) are open |
| W31 | No stale answer (P61, P65, P90) | Back | The notes were out of date since [bug 22](../../bugs/fixed/api/bug-22-stale-answers.md). P91 allows no time. The 4 s are left for a state that a socket pushes, and for an observer whose upstreams all lie |

Of the open bugs, the list names all but 919, 923, 924, 928, 934 and 952. Those stay within the numbered promises.

## Limits that might be bugs

A limit is an open bug unless it breaks nothing that the brief, the owner or the documents promise.

| Limit | Verdict | Why |
|---|---|---|
| [Bug 118](../../bugs/fixed/ordering/bug-118-laggards-are-waited-for.md): with under f+2 timely validators, a block waits for a laggard | A limit | The brief's worst case, 19 faulty and 20 lagging of 60, leaves 21 and does not wait (`TestALaggardVotesWithoutTheOrders`). Beyond it, [no rule can keep both P46 and P93](../../bugs/fixed/recovery/bug-14-liars-and-a-lost-disk.md#what-is-impossible). Among 3f+1, f down and a third lagging do wait, but that is over f faults by the brief's own count |
| [Bug 119](../../bugs/fixed/matching/bug-119-stop-waits-in-a-stale-pool.md): a stop waits in a pool with a stale market | A limit | The brief promises no stop. A worse fill must be paid for by the counterparty, the fund or the maker, and each breaks a promise about money. Three other rules were built, and each let a friend take a stranger's money |
| [Bug 134](../../bugs/fixed/ordering/bug-134-one-lanes-backlog.md): one lane's backlog is waited for only 10 s | Fixed | Such a cancel is answered `unknown_outcome`, so nothing was promised of it |
| A cancel waits for its own validator if all its holders are killed | Fixed, as [bug 1470](../../bugs/fixed/ordering/bug-1470-cancel-only-on-its-origins-disk.md) | A holder counts only once it has saved the cancel |
| Money that reached the treasury's address under protocol 2 | A limit | The payment was made once, as signed, and that account still has it (P12, P13, P34). No page of 4c3007b0 said that the treasury could be paid. It is like any address whose key nobody has. New payments are [bug 829](../../bugs/fixed/ledger/bug-829-treasury-address.md), which is fixed |
| Over 359 equal founders can pass no decree | Since fixed, as [bug 1471](../../bugs/fixed/operations/bug-1471-too-many-founders-for-a-decree.md) | Founding accepts them, and the manual promises decrees to every network |

## Pages that disagreed

| | What is true | Where that is seen | Mended in |
|---|---|---|---|
| C1 | Bots need no restart at the first upgrade, but some need the changelog's steps. "No change" cannot be kept, because of bugs 305 and 306 | `hlapi/replay_test.go` | first-upgrade.md |
| C2 | A devnet takes testnet signatures. Another network takes none, unless a flag at founding admits testnet's or mainnet's too | `internal/cli/genesis.go` | README.md, first-bot.md, hyperliquid.md |
| C3 | After kills, 41 are enough. After reboots it may take more, or go-aheads | `Guard.hasWitnesses` | alerts.md, reboots.md |
| C4 | Peers give back all but keys, while one has it. An observer or a copy can be the last holder | P288's tests | operating/README.md, observers.md |
| C5 | The README's known issues are the one list. The lost history was bug 901, and the breach of P47 is among [the failing runs](../../runs/measurements/failing-runs.md) | `known_issues_test.go` | audit/results.md |
| C6 | The 20 s stand, and begin again at each halt. Longer spells on starved hosts are bug 127 | Its expected failure | guarantees.md, overload.md |
| C7 | A node that is catching up passes on cancels, through both APIs | `TestAValidatorThatCannotAnswerTakesOnlyCancels` | hyperliquid-data.md |
| C8 | One node key moves no money. Where validators are the custodians, a threshold of them can | `charter.RetiredCustodian`, and P234's test | founding.md |
| C9 | Keys that a decree seats get in too, and evidence is checked against them | `internal/node/peers.go` | install.md, native.md |
| C10 | Marks belong to a user, so by the guide a new network did not begin | [Bug 1472](../../bugs/fixed/operations/bug-1472-enrolled-as-root.md), fixed | founding.md, install.md |
| C11 | The record is also removed in a restore, and to give up blocks | Those steps | restore.md |
| C12 | Outcomes outlive every book, but not every copy of them | `TestACommittedTransferHasAnOutcomeAfterEverySavedBookIsLost` | guarantees.md, streams.md, P28, P38 |
| C13 | Both. A block requires a day from itself, and the command drafts a day after the expiry. The time is in what operators sign | `MarginChanges.checkNotice`, `internal/cli/trader/decree.go` | changing-markets.md, P162 |
| C14 | No page has the quoted words | A search | P3, P40, P80 and P89 lose those notes |
| C15 | Both were measured: 16 GB a day in the soak, and 18 in `BenchmarkPeak` | disk-and-restarts.md, and [0.21 MB/s](../storage/history-index.md#options-for-the-index) | install.md and history.md say 16 to 18 |

## The promises that the list had left out

N1 to N113 are now in [the list](../../../audit/promises.md), under those numbers. These were reworded:

| | Change |
|---|---|
| N12, N37, N74 | Stronger, as today's pages are |
| N11 | `--wait ready` ends once nothing more can be had, and `Whole past` then stays `no` |
| N20, N21 | As C8 and C2 |
| N28, N30, N31 | A go-ahead waits for a search of copies and stores, and `--give-up` overrules those. Many lost records now need go-aheads, which is the price of [bug 1205](../../bugs/fixed/consensus/bug-1205-liars-pass-for-witnesses.md) |
| N40 | It adds that a quorum's signatures are enough, which bug 1471 breaks |
| N46, N56 | They repeated P151 and P79, and now only add to them |
| N65 | A program that starts late locks in half of the time that is left ([bug 917](../../bugs/fixed/bridge/bug-917-guard-fails-to-lock.md)). A failed reading counts as the one before it |
| N69 | A client allows over 2 s for a large block on a slow link, which is the price of [bug 866](../../bugs/fixed/api/bug-866-large-block-stops-a-slow-link.md) |
| N73 | More cases give status 4 |
| N80 | It has the first release's promise again, which bug 253 breaks |

# Leads that nobody has followed

The project's own testers left these. None has a number yet. [Later ones](leads-after-0-3-0.md) are listed apart.

| From | Lead | Seen |
|---|---|---|
| The check of the record | A second, smaller shrink has the first one's claim to priority, so an overload may hold it back for 4 s | By reading |
| The test of protocol 3 | 4 of about 3,600 received envelopes never committed, in runs with restarts and resets. [Bug 2665](fixed/ordering/bug-2665-received-payments-are-dropped.md) may be the cause | Not traced |
| The fix of the clients | A saturated TypeScript client takes 9 to 17 s to recover from an outage. The Go client's retries are not paced | Three runs; by reading |
| The fix of receipts | The busiest lane at the peak is beyond its quota, and may often answer cancels with `unknown_outcome`. One run of `audit/desks` on a busy machine had 406 | Once |
| The measure of costs | Among 60 validators on one disk, [the fill's p99 was 1.8 s and more](../runs/measurements/cost-of-the-fixes.md), where 0.2.0 gave 0.7 to 1.1 s. The syncs of bugs 1470 and 1602 may make a busy host hurt more. Time both under the same load on the disk | Two runs of six, those with the busiest host. The other four gave 0.8 to 0.9 s |
| | A receipt's median p99 at the peak [rose from 0.6 s to over 0.8 s](../runs/measurements/cost-of-the-fixes.md) after 944255f9. Which fix did it is not known | In two series, one on a quiet host |
| [The last check of the promises](fixed/consensus/bug-1711-a-lone-book-offers-a-cut.md) | The storm's `mayDoubt` excuses a leaver's `catching_up`, but not the `unknown_outcome` that its observer must make of it. With that excused too, the record of seed 503693 passes P51. The storm is unchanged, so `seats` with an observer can fail so again. It also holds P40 to 15 s where the promise allows 30 | Once, traced |
| The second test of the operator's tools | After a halt of 40 days, `ListOrders` took over 4 s | Once |
| | An observer's or a killed node's `archive/seats` can be ahead of its ledger, as in bug 1204. | By reading |
| The second check of the record | Takers passed ten received cancels in a split of two validators from two. That fits bug 1164 | Once, not traced |
| | In an overload 28 received envelopes had no outcome. One may have been a move | Not traced |
| The second test of the fixes to signing | After a restore from a torn copy, nodes logged that no peer gave the outcomes of the last blocks | Not queried |
| | Under protocol 3, the eight hashed heights before a change of seats are not scaled for fast blocks | By reading |
| The fixes to the past | A validator on a restored archive neither serves nor vouches for a receipt that it cannot trace | By reading |
| | A lone validator's first block after a kill takes 2.2 s, and a new client's first `Send` fails meanwhile with `unreachable`. `TestAReceiptOutlastsItsHeadersAndItsSigners` now waits for new blocks first, so [it no longer shows that](../tests/changed-tests-since-4c3007b0.md#the-review-since-d50411d3). The last release was not tried | Ten runs of ten |
| The fixes to the bridge | A refund that a forged batch left out while no program ran is found only while validators keep that history | By reading. It is now [a stated bound](../impossible.md) |
| | A restart in the last 3 s before 100 payments fall due may still lock | By calculation |
| The fix of [bug 1611](fixed/bridge/bug-1611-batch-before-a-reading.md) | A program that starts after a thief's batch, and can never read the ledger's total, neither claims nor locks. Only the batch's signers guard that payment, for as long as one of them runs | By reading. It is now [a stated bound](../impossible.md) |
| The third test of the bridge's fixes | After damage to the index, 8 of 24 Hyperliquid lists were still refused 16 s after a cold store had returned | Once, not traced |
| The review of changed tests | Beside f+1 validators that lack a received cancel, one holder that lies, or that has missed the other holders' adverts, lets a taker pass it as in bug 1164. That is over f faults | By reading |
| The review of changed tests | Three rules in CI excuse lateness only if the test's own thread stalled, and may fail by chance: a `catching_up` in `wallet.spec.ts`, and the storm's first try of a receipt and its doubted cancels | By reading |
| The fourth test of the clients | A validator stayed unready for 90 s after a halt of 6 s, on busy cores. The logs were lost, and 60 more halts did not repeat it | Once |
| The fixes to cancels | Of 56 restarts of all with a `halt_gap_us` of 0, two stopped trading for 8.9 and 12.7 s, and the rest for at most 6.6 s | Not traced |
| The fixes to stalls | `deserted` still waits up to 12.8 s of the 15 allowed | Seen |
| | A liar that leaves no evidence is still counted on to save a cut. Liars in a row that send sketches to all, and their block to a few, were not tried | By reading |
| | `TestLiarsWithTurnsInARowDoNotStopTradingForLong` failed on a machine with a load of 130, where even its control's blocks took 5 to 20 s | Once, not traced |
| New seeds of the adversary | Beside three liars, restarted validators' saved floors cost a height three rounds, and [one was not back in 10 s](../runs/reviews/first-check-of-protocol-4.md#new-seeds-of-the-adversary-on-4bc97414) | Seed 410192. It passes now, but the code has changed its course, and the floors' rounds were not traced |
| The one snapshot | After a crash of all at the peak, [blocks were cancel-only for 16 s](../decisions/recovery/one-snapshot.md#coming-back), while they read cancels that had been sent again | One run on 13 machines |
| The measure of protocol 4 | Among 60 on one machine, [the restarts, the lies and the calm were still slower than a55afadd](../decisions/ordering/brief-claims.md#on-60-real-validators) | Three runs, before two of the causes were mended |
| [The release's runs](../runs/measurements/release-0.3.0.md) | `half-a-million.toml` was not sustained for 140 s, where an earlier build accepted 97% for 30 s. The collector could not keep up with that record, so the cause is not known | One run |
| | Beside spam, 1.0% of the crowd's fills are stale, where 0.2 to 0.3% were before copies of cancels were held. After a crash of all, 3% are | Two runs; one |
| The same | In another big crash 324 of 8.4 million useful cancels were answered `unknown_outcome` and never had an outcome, and the clients of 311 never saw their orders end. They are probably visitors whose orders ended while they were away, which the report now counts as `unwatched`. In a run of `crowd-and-whale`, of 214 such cancels none left a watched order open: 109 orders ended without them, and 105 were unwatched. No path was found by which a validator drops the cancel of an open order | Two runs |
| [An overload](../decisions/ordering/trouble-that-feeds-itself.md#what-it-gains) | With `overload-and-halt.toml` at scale 0.3, on four validators that share four cores, 1 to 2.5% of fills are stale, and up to 19% just after. Some cancels take over 7 s, probably in their senders' streams | Three runs of three |
| [The flat book](../decisions/matching/flat-book.md) | The block in which a million switches fire takes 398 ms, where it took 249 | Three runs |
| [The attack on bug 924's proof](../impossible.md) | A stranger who first sees a fresh API wallet in its gossiped approval can spoil it, and a wait on opening transfers would prevent that | By argument |
| The fix of [bug 2667](fixed/recovery/bug-2667-the-empty-book-goes-first.md) | A lane counts as having a book once a snapshot has been read, though its replay may fail. It then takes orders that a reset may void, and does not refuse them | By reading, after a run in which validators with no book took payments |
| [The last check of vaults](../runs/reviews/last-check-of-vaults-and-pay.md#tried-and-left-as-it-is) | After all have lost their data and run `--forget`, and one has a backup, `halyard recover` on the others advises a go-ahead from block 0 until they hear of that one. The runbook says to wait for the backup's height. Whether a quorum that does not wait restarts from genesis was not tried | Twice in two tries, in the first 2 s |
| The same | Small withdrawals, one to a block, can keep a backstop from selling if its leader has every withdrawal close its share | Once, for under 3 s |
| [An operator's day](../runs/reviews/an-operators-day.md) | After a power cut of all, `halyard recover` on a newcomer whose seat is pending calls the running validators not heard, and offers a go-ahead that it does not need | Once |
| The same | A restore by root that is killed while it moves the stores can leave a folder that the node's user cannot enter, until `chown -R` | By reading |
| [The review of the release](../tests/review-of-the-release.md) | A retry that is held no longer counts among the cancels that come late. That may be why an overload [now makes fewer blocks cancel-only, and no fewer fills stale](../decisions/ordering/trouble-that-feeds-itself.md#what-it-gains) | By reading |
| The same | An old snapshot still [puts off a reset by 25 s](fixed/recovery/bug-2781-an-old-snapshot-puts-off-a-reset.md) while any validator is silent | One run of a test |
| The same | All strangers share one turn at an enquiry, and one that never asks holds it for 15 s. It can so keep a newcomer from learning that its seat was given up | By reading |
| [The tests of floors on a55afadd](../tests/floors-tests-on-a55afadd.md#why-the-test-of-937-passed) | Under protocol 3, after dozens of restarts in one halt, the first fill takes 16 s, where a55afadd took 1.1 | One test, not traced |

A check of a record against the promises, on 0e38b63b, gave verdicts on 143 and did not reach 167, most N promises among them. Its eleven runs had no fork, lost fill or false proof. It found bugs 1282, 1283 and 1305 to 1309.
A later one, on d50411d3, had ten runs with 114 faults, and its checker caught all 39 planted ones. It found P51, P52 and P117 broken (bugs 1440 to 1442), and did not reach 291 promises.
These held, some only in part: P2 to P4, P6 to P9, P12, P14, P18 to P20, P22, P31, P33 to P35, P39, P40, P53, P56, P58 to P60, P72, P73, P76, P91, P92, P100, P116, P160, P190, P191, P193, P195 and P231.
[The latest](../../audit/results.md) is of release 0.3.0.
No tester has yet run another maker's signer, systemd or a lying observer.

One lead proved to be no bug. `candleSnapshot` gives the latest 5,000 even with a `startTime`, as Hyperliquid does, and ccxt counts on that when it sends a `startTime` of 0.

Nor is it one that an idle network refuses orders for up to 10 s after a go-ahead. Blocks are [cancel-only](../../docs/trading/overload.md#cancel-only-blocks) for a quarter of any halt, since no validator can know what cancels are on their way. The refusal now says so.

Nor is it a bug that a cancel which names an order over 10 s ahead gets its whole envelope refused. The guide to cancels says so, the refusal names the action, and the SDKs keep their own such cancels apart (bug 1462).

# Review of the changed tests of ordering and recovery

A model that wrote none of the changes read the diff since a55afadd: the node, gossip, witnesses, consensus, catching up, storage, the lab and the audit. It is the project's own review.
It did not undo the fixes again, except where it says so.

## Weaker, and stays so

None of the brief's five promises is narrowed. Bug 1600, in which a go-ahead reverts blocks, was open before and still is.

| What | How it is weaker | Proof |
|---|---|---|
| The wait for one lane's backlog after a halt | It was up to 10 s, as long as the backlog lasted. It is now a quarter of the gap, so 1.25 s after a halt of 5 s. A cancel that was answered `unknown_outcome` may then be passed. Its four tests run only under protocol 3 | None for the shorter time. Bug 134 proves only that some bound is needed |
| A quick restart of all | It used to force cancel-only blocks, and no longer does. Its test is of protocol 3 alone. The test of a power cut of all now keeps the power off for 5 s, which is a change of timing | Floors cover received cancels, as the adversary's `siege` checks. Other cancels lose that pause |
| P95, P96, P288 | Below blocks that all have lost, one holder is no longer enough: it takes a third, or an import | Bug 916 shows that commits alone prove nothing there. It is not among [the impossible](../impossible.md) |
| N25, bug 808 | A plain copy of a running node may lose every resting order. The log's twin is no longer written, so `TestACopyWhoseBookIsOlderThanItsBlocksKeepsEveryOrder` now shows only that an old twin is read. Today's node would lose the orders in that case | Only for a copy that lacks the batches everywhere. `halyard backup` is the answer to the rest |
| P10, P30, P42, P50, N80; bugs 116, 117, 130, 135, 136, 253 | An open bug became a bound, and its expected failure was deleted. The system did not get better, but for 253 | [Yes](../impossible.md). That of N80 holds only for today's envelopes |
| P26 | A request's order has 300 s more, and three checkers allow that | None. It is a choice, for the Rust SDK |
| "Trading goes on" | It now also needs a quorum's clocks not to be 15 s ahead | It is the price of bug 1944's fix |
| P51 | Tighter in time and in crashes, but only from protocol 4. The storm no longer holds a healthy node to its receipt once over f have lied or lost their disks | The promise never covered that |
| Bugs 131, 933, 937, 1251, 1673, 1710, 1012 | Closed in protocol 4 only. A network that has not had the decree keeps them, with no expected failure | |
| The simulator, the adversary and the storm | They now run protocol 4. CI has protocol 3 among liars only in `-extra=forgotten`, which had protocol 2 | Run once by hand, the adversary's 14 seeds pass with `-protocol=3` |
| `2-clogged-lane`, `9-spent-credit` | `make adversary-undone` no longer runs them | With `-protocol=3` the second is found at seed 1. The first was not run |
| The tests of the store's mark and of marks of keys | A record from 0.2.0 is now doubted, and a replaced store must be adopted | Both old tests required a bug |

**Closed on less than the bug.** The test of 1251 shows the refusal and not the stall, and that of 1673 one case of three. Their entries say so. The test of 937 allows 12 s, and bounds no count of blocks.

**P51 claims more than its design.** [That entry](../decisions/ordering/claims-and-floors.md) names two ways to pass a received cancel: a liar that keeps a run from before a clock was set back, and a decree's notice in which no cut commits.

**A lead, by reading.** After two failed turns a cut is its base alone, but only if that reads anything. After a restart of all no new run has been entered, so the base can be empty, and the cut is an ordinary one that liars' lanes can spoil. Protocol 3's fallback had no such exception. No test covers it.

## Restored

| Tests | They were | Now |
|---|---|---|
| The 100 general tests of `gossip`: relays, pulls, forks, windows, saving, liars | Most were founded with protocol 3, along with the tests of its rules | Founded with the newest, as they were at a55afadd. All pass. One wrote to a ledger that validators were reading, and now makes its own. Only the `protocol3_*` files ask for protocol 3 |
| The fallback after a cut that witnesses cannot read | Of protocol 3 alone | `TestALaterRoundFallsBackToTheFloorsWhenWitnessesCannotReadACut` asks the same of protocol 4 |
| Book sync: junk, consent, and liars that fill the disk | Of protocol 3, though they use no signature | Of the newest |
| Book sync: many liars, a slow honest holder, and a rebuild from its own anchor | Of protocol 3 alone | `recorded_liars_test.go` asks the same of a recorded anchor, with the same limits |

None of these showed a fault. The other tests of book sync's copies still run under protocol 3 only.

## Stands

- The lab's `no_stale_fill` is stricter: 1 s, and one excuse fewer. The adversary gained a rule for receipts, and lost none.
- No workload's load, faults or seed changed, and no run of the adversary left CI.
- Every test that was deleted here has a successor, or is listed with its reason.
- Each bug that was closed here names a test that exists, or a run of the adversary that CI makes.
- The tests of the log of batches, of drafts and of the cold store keep their assertions.
- `extra/forgotten-seats` is still found, at the first seed, now that its scenario begins with protocol 3.

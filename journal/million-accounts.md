# A million accounts

A million accounts nearly tripled a validator's CPU, several steps of a block went through all of them ([bug 129](bug-129-passes-over-all-accounts.md)), and the lab could not start such a run.
[The design](../docs/internals/accounts.md) is described apart.

Unless it says otherwise, a figure is the median of three alternating runs on eight cores of an idle machine, with the range.

## What each change gains

| Change | Benchmark | Before | After |
|---|---|---|---|
| Packed pages in place of the trie and the flat directory | `BenchmarkAccounts`, no positions: bytes for each account | 380 | 197 |
| | One collection | 128 ms (99 to 145) | 12 ms (11 to 12) |
| | A quiet block | 19 ms (19 to 20) | 0.3 ms |
| Alarms in place of a list for moves of 2% | A quiet block, three positions each (with the pages) | 51 ms (48 to 54) | 1.3 ms |
| A tree of alarms without slack | Bytes for each account, with 3 and with 30 positions | 888 and 7,398 | 652 and 5,040 |
| 8,192 due pools a block | `BenchmarkManyPools/due/100000`, worst block (with the pages) | 0.74 s (0.69 to 0.75), in 12 blocks | 0.17 s (0.16 to 0.18), in 23 |
| Ranking only the winners that are needed, in parallel | `bankrupt/100000`, worst block (with the pages) | 0.76 s (0.72 to 1.17) | 0.57 s (0.53 to 0.62) |
| The roll of funding | `funding/1000000`, worst block (with the pages) | 1.58 s (1.33 to 2.72), 23 MB of notes | 0.05 s, 3 MB, in 8 blocks |
| Switches that lapse | `BenchmarkMillionAccounts/switches_fire`, worst block | 3.1 s (2.8 to 4.2) | 0.82 s (0.80 to 0.85) |

These were found in profiles of the crash, and were not timed by themselves:

- A book's account had totals for every market up to its highest: 170 MB with only 600,000 orders.
- Each of a block's 800 trials for impact prices copied all 400 markets: 15% of all garbage.
- Each block rated every due pool twice more after the survey, on the serial path, and looked up the listed ones again: a third of the match while pools waited.
- The genesis was hashed about six times in a start, at a second each. A saved book's ledger was built before its orders were read.
- Reviews were sorted and deferred on one goroutine. With a million keys expiring, that block took 3.9 s (3.8 to 4.5).

## Choices

**The accounts.** A radix of 16 was set aside, since just after a split its pages hold two accounts each. Encoded records would be smaller, but a maker with 400 positions is read for every
envelope. The root is still the trie's, so protocol 1 replays bit for bit. The price is that an edit copies about 2 KB, and that ledgers of a crash share few pages: 740 MB were live where one takes 250.

**The index.** One tolerance for each account, kept as a minimum in the tree, fails when one small market moves far. A liquidation price for each position must be worked out again whenever funding is paid or margins change.
Ordering by a lot's worth less its margin makes both of those a move of one number. Classes of size make that true of tiers and the least margin too. It costs 64 bytes a position, so
with 30 positions an account takes 5,040 bytes where it took 3,068, and a collection is no faster than it was. The first version used the book's B-tree, whose half-empty nodes took 140.

**Funding.** A position's own `Funding` nearly tells whether it has traded since the payment, but not if two payments cancel. So an account that is called early gets a mark.
Listing corrections for later fills would need no mark, but would show a trader several entries for one payment.

**Switches.** The earlier entry rejected firing only some, since their orders could fill, and treating them as fired when met, since the depth would show them. Doing both, and marking the orders at once, keeps both promises.

**The lab.** A stream may name 65,536 accounts, as was guessed, but that was not all. The watcher went through every account 50 times a second, and the checker kept 400 positions for each, in 10 GB.

## The whole validator

On the rig, with `big-venue.toml`'s flow and 3 million orders, a million accounts took 2.43 cores (2.41 to 2.68) and 20,000 took 2.37 (2.13 to 2.59). The worst pair differed by 13%.
A checkpoint fell only in the smaller runs, and was 0.03 to 0.09 of their cores.

`big-crash.toml` itself ran on one validator. All 200,000 outcomes a second then come down one stream, which fell over 2 s behind. Clients failed over in a loop, and the lab was 25 s late, so that run says nothing of latency.
A quarter of its flow on four validators is [bug 445](bug-445-mass-bankruptcy-stops-trading.md).

## Not done

- Keys that expire still have their accounts taken up in one block, and their waiting reviews in each later one.
- The history index values every account in one batch, at its first block, after a jump, and every 30 ms for each account.
- A block that deleverages ranks all the opposite positions of its markets anew.

# A million accounts

Status: replaced by [the flat ledger](flat-ledger.md), as to the directory and the alarms. The rule for deadlines is still current.

A million accounts nearly tripled a validator's CPU, several steps of a block went through all of them ([bug 129](../../bugs/fixed/ledger/bug-129-passes-over-all-accounts.md)), and the lab could not start such a run.
[The design](../../../internal/core/ledger/doc.go) is described apart.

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
A quarter of its flow on four validators is [bug 445](../../bugs/fixed/ledger/bug-445-mass-bankruptcy-stops-trading.md).

## One rule for all deadlines

Expired keys and switches for quotes first had rules of their own, by which none was left to lapse. They now lapse as the dead-man switch does, in one queue and one room, which deleted three functions.
With a million keys the slowest block fell from 2.87 s (2.69 to 3.00) to 1.20 (1.02 to 1.26), and with switches for quotes it takes 0.94 s (0.91 to 1.03). Dead-man switches took 1.01 s before (0.91 to 1.12) and 0.86 after (0.75 to 1.22).
These ran side by side, on eight cores each, and the second commit also has other work on the match. Most of what remains is marking a million orders dead.

Firing a deadline whenever its account is taken up would have been simpler still. But the forecast takes accounts up only for speed, so that would have let it change a result.

A lapsed key hid the next one: the book watches only an account's earliest key, so the orders of a second that expired meanwhile would have been shown. A second deadline now stands in while the first waits.

## What a mass liquidation adds to a match

A profile from ten validators on separate machines put over half of a crash's match in liquidation. `BenchmarkBigCrash` repeats those blocks. These are single runs on eight cores of a busy machine, in ms,
so each row compares the one phase of the same blocks that its change touches. Every block's counts of fills stayed the same.

| Change | Phase | Before | After |
|---|---|---|---|
| The shadow uses the matcher's plan | The end of the block that plans 65,000 fills | 662 | 166 |
| The shadow deleverages while the matcher does, from one ranking | The end of a block with 16,384 forced fills | 147 to 303 | 81 to 194 |
| A full list remembers how much the pools that it left out can bear, so the survey is not waited for | The opening, with 60,000 pools due | 63 to 117 | 18 to 28 |
| The planner keeps the accounts that it has, and a plan's parties are read side by side | The opening of that first block | 786 | 410 |
| The ranking is made beside the trading | Liquidating, with 16,384 forced fills | 145 to 333 | 100 to 297 |

The last is within the noise. The slowest block fell from 1.73 s to 0.95.
Writing a plan to the ledger in runs, and not fill by fill, was guessed to save a third of a planning block. The profile gave it 60 ms in three plans, so it was not built.

The gap of 15% takes 175,000 fills, and not the 70,000 that were guessed, because a minute's trading leaves many winners with tiny positions. Its plan takes three blocks, of which two have no trades.
Planning it in one would make that block half as long again as the slowest, and was left alone.

## Not done

- The history index values every account in one batch, at its first block, after a jump, and every 30 ms for each account.
- A block that deleverages ranks all the opposite positions of its markets anew.

# A third review of the rules of money

After [the second review](second-money-review.md), the ledger and the matcher changed a good deal: settlements came to be planned whole, records of
orders moved into pages, placements were checked shard by shard, and a block got room for more trades. This review read the rules in
`internal/core/ledger`, `internal/core/margin` and `internal/core/match`, and the parts of `internal/core/book` that decide priority, as a thief with many accounts
and some lying validators. It is our own review, by someone who had written none of that code. Only a failing test counted as a finding.

It found no way to take money, to overfill an order or to jump the queue. It found three ways to end another's stop or other order, one to show
false depth, and one to have a stranger deleveraged early. All five are fixed. Two more only cost others time, and remain.

## What was found and fixed

The tests are in `internal/core/match`.

| Attack | Before | Now | Test |
|---|---|---|---|
| 1. An account with $100 bids $1,300 at the index, and in the same block $660 at 10% over it | Both rest. A taker of the second leaves too little margin for the first | The first is dropped at the end of the block | The last case of `testdata/rules/backing` |
| 2. A fall leaves an account with one order more than its equity allows. A stranger takes one lot from it | Its newest order is dropped, and that is its stop | Its newest resting order is dropped | `TestAFillOfOneLotCannotEndTheStop…` |
| 3. A thief has 32,768 API wallets sign for the first time, in the block in which the victim's new wallet places a stop. Then it pays that wallet | The stop is armed, and the payment ends it | The stop is refused at once with `block_full`, and can be sent again | `TestACrowdOfNewWallets…` |
| 4. An approved ed25519 key signs its first order by a clock that is behind the approval's. A stranger pays the key | The order is accepted, but does not count as a use, so the payment ends it | It counts | `TestAPaymentDoesNotEndTheOrdersOfAnApprovedNativeKey` |
| 5. Blocks are cancel-only for as long as the grace before deleveraging. Liars can help to bring that about | The first ordinary block finds an empty book, and closes a stranger's position against the due pool | The grace stands still while liquidations wait | `TestCancelOnlyBlocksDoNotUseUpTheGrace…` |

**1** came in with the [pre-trade checks](../../decisions/matching/parallel-placements.md). An order that was not approved is tested in its turn, together with its account's others.
The test bounds what those lose by the best price on the ladder. An approved order whose turn comes later counted with its lots, but was
not on the ladder, so its price did not. Now an account that has had an order approved is tested at the edge of the band, and any doubt is settled at the end
of the block. Counting each side's approved orders would be tighter, but the goroutine that takes the turns would have to touch every account, which the
pre-trade checks exist to avoid. The matcher's model had the same mistake, so comparing the two showed nothing.

**3** was suspected in the second review. These options were weighed, and only the last was built:

| Option | Verdict |
|---|---|
| A higher bound | Any bound that fits a block is within a thief's reach, at $10 for 16 wallets |
| After a full block, let every approval stand | A stranger's approval of an address that has no account would stand too |
| Ignore the envelopes of the wallets that are left out | It would lose their cancels, and tell nobody |
| **Drop their orders, and carry out their cancels** | The trader is told, and no order that was accepted can be ended |

**5** takes no money, since a solvent pool is closed at the index. But the stranger loses a position that the book was given no time to take.
The count still starts at 1 in such a block, because an ordinary block looks for bankruptcies only among accounts that are overdue. The lab's checker follows the new rule.
The ledger's model has no cancel-only or settling blocks, so it does not test this.

## What remains

- **Small orders from large requests delay a stop.** A block has room for 49,152 trades but only for 3 MiB of the EIP-712 requests behind them, and one
  order of $1 can bring a whole request along. In `TestSmallBidsFromLargeRequests…` a stop meets 1,210 such bids in a block, and not 2,048. It stays armed, and fills
  in the next. By arithmetic, about 750 of the largest requests will do, or about 190 once wash trades have used all the room that is not kept for stops.
  The wash trades need the other 560, so the thief's deposit falls only from $10,000 to a few thousand. The same trades keep wallets' orders from taking, for under $1 a block.
  Dropping a maker whose request does not fit would be worse: a thief could then clear the honest bids away from a stop, and buy from it lower down.
  A higher least value for such orders does nothing, since the thief can fill all of an order but one lot itself.
  **So "nobody can delay another's stop" is not true without a price**, and [Full blocks](../../../internal/core/match/doc.go) gives the prices.
- **One message can have all of an account's orders tested for margin.** With 190,001 orders and $1 million, that took 96 to 136 ms a block in four blocks on a busy machine,
  against under 1 ms with no message. The second review suspected it. It is now listed with the other [ways to slow blocks](../../../docs/guarantees.md).

These were seen by reading, and have no test:

- Stops that wait through cancel-only blocks fire in the first ordinary one, when makers have had little time to quote again. An IOC stop that found no bid ended, until [a later fix](../../decisions/matching/reopening.md).
- A thief can still keep a liquidation from the book with small orders, and the grace runs meanwhile. Stopping it then would let the thief keep a pool due until it was bankrupt.
- Giving back surpluses walks a chain of pools once for each pool on it. A long chain that a thief had arranged could make that quadratic, once for each real gap.
  Random webs and 24 rough chains did not show it: the slowest, of 20,000 pools and 47,727 fills, took 0.3 s.

## What held

- **Records of orders.** No ID is covered by a record at or above an account's `unrecorded`, also after it has been closed and opened again. Splitting and
  deleting pages keeps every ID in one page. Folding only takes away the right to fill.
- **Settlements.** A haircut is at most the gain of its lots, an advance is always repaid by the pool's last fill, and the margin of a closed isolated position
  ends up where it began. The search for bankrupt pools is not skipped when it is needed.
- **Priority.** An approved order joins its ladder in its turn, and one that is postponed is linked before anything at its price or beyond is read.
  Forecasts depend on the block alone, and not on the number of cores. Counterparties that are scored on four cores are then sorted in a total order.
- **The higher cap on trades.** A trade lowers the sure room by one at most, so the room kept for stops is there. Liquidations keep their own.
- **TWAPs** were added during the review, and were only read. Their slices come after the stops, and a voter checks each against the order's record.

## The seeded search

Each range is `go test ./lab/sim/thief -run NoGang -blocks 100000 -seed N`, which plays 400 games.

| Rules | The gang | First seeds | Games that failed |
|---|---|---|---|
| Before the fixes (e4819e5) | As it was | 7100000, 7211000, 7322000, 7433000, 7544000, 7655000, 7766000, 7877000, 7988000, 8099000 | None of 4,000 |
| Before the fixes | With ladders of orders | 9000000, 9100000 | 9100124, for false depth. The fixes cure it |
| After the fixes (e1d5e7c) | With ladders of orders | 9100000 | None of 400 |
| After the fixes, with TWAPs (fc06453) | With ladders and short-lived keys | 20100000, 21211000, 22322000, 23433000, 24544000, 25655000, 26766000, 27877000, 28988000, 30099000 | None of 4,000 |

So a million blocks passed on rules that had all five defects. The gang seldom placed two orders on one side at once, and it now has a move for that.
Even so it found the first defect in only one game of 800. It has also learned to rest orders by keys that soon expire. With the code that drops such
orders removed, 9 games of 16 now fail. It still plays no cancel-only block, no crowd of wallets and no TWAP, and no honest trader is at its limit of orders.

**On the rules of the first review** (961dcce), the search's first version still finds all of findings 1 to 5 and 7, in 243, 18, 5, 149, 362 and 214 games of 400.
[thief.md](../../decisions/testing/thief.md#on-the-old-rules) has the commands.

# Bug 184: an order that expires in an empty block is still shown

**Status: fixed.** No question is answered with the order any more. The stream of depth drops it in time. A socket that cannot be told of its end is closed.

## How it showed

A tester suspected it, and another showed it on four real validators, twice in two runs. A bid had the expiry height 20, and the validators' `orders` ports were then cut, so that only empty blocks committed.
At heights 20, 21 and 22, `GetDepth` showed the bid and `GetOpenOrders` listed it. That breaks P100. It went with the first block that was not empty. With no cut, it went at height 20.

Any empty block can do this, such as one whose proposer had no cut in time. Nothing trades in one, and the order cannot fill afterwards, so no money is at stake. An order whose expiry is a time is not affected, since an empty block has no time.

## Cause

An empty block changes only the height, and the matcher does not run for it (`followEmpty` in `internal/orders/replica`). But the height alone takes an order past its expiry. The fix of [bug 99](bug-99-dead-orders-shown.md) marks dead orders only in blocks that are matched.

## What is fixed

In an empty block the matcher notes, beside the book, which orders have reached their expiry (`match/lapse.go`). It does the same when a book is read from the disk or from a peer.
Until the next block that is not empty, a node refuses with `catching_up` the depth of a market that has such an order, the open orders of an account that has one, and a question about that order.
That holds for both APIs. Other markets and accounts are answered as before. No block or digest has changed, and no order fills differently.

The tester's case was run again on four real validators. `GetDepth`, `GetOpenOrders` and `GetOrder` showed the bid up to the height before its expiry, were refused from then on, and were right once the ports were open again.

**The cost is availability.** A busy market has orders that expire at every height, so each empty block costs its depth for as long as that block is the newest. If trading has stopped, that lasts until it resumes.
The Hyperliquid answers that need a best price, such as `allMids`, are refused with it, and its sockets push no such book meanwhile.

## The fix of the stream of depth

The first attempt, which is described below, failed at nodes that have no book. This one lets such a node say so, and makes an empty block's changes safe to miss.

- A book that follows an empty block publishes the levels that its expiries have changed, and `StreamDepth` sends them.
- A node whose book has not followed the block, within 2 s of its commit, sends a page that says `incomplete`. So the stream runs on through a reset, and states its gap.
- The next block that is not empty lists every level in which an order had lapsed, even if it has put as much back. So a copy is right from then on, whichever pages it had.

On four real validators, 60 bids expired at one height each while the `orders` ports were cut. Each validator's stream was then read from the start.
The table counts the heights at which a copy was wrong with no page saying so.

| Then | Before | After |
|---|---|---|
| Nothing else | 7 at each validator | None, and no page was incomplete |
| Three lost their books, and fetched the fourth's | 4 to 8 | None. The three had 7 incomplete pages each, and the fourth none |
| All four lost their books | 9 at each | None. Every stream ran through the reset |

In the second case some streams ended with `not_kept` at the last block before the empty ones, in two of four runs before the fix and one of five after it. Those validators had been killed just as that block was decided.
The storm's judge now counts an order as gone at its expiry height, and excuses only the levels whose changes an incomplete page has left out, until the next block that is not empty. Two storms passed: `bookless,books` with seed 2, and `within` with seed 1 and an observer.

**The cost** is a new field in `DepthPage`. A client that ignores it is as late as before, at such a node. Every match looks for lapsed orders first, which took 125 ms of 560 when a million had lapsed.
An empty block that an older version has followed is served as having no changes, for up to `keep_outcomes` after an upgrade. By reading, an exit that was hidden behind a lapsed sibling enters the depth only with the next match.

## The fix of the sockets

The order's outcome comes with the next block that is not empty, since an outcome is proved by its block's header and an empty block has none. So a list that was kept from a socket's updates had the order until then.
Now each empty block closes the sockets that follow the orders of an account with such an order, as a reset does. The client connects again, and its question about open orders is refused until the outcome has come.
Only native orders expire by height, so an account that uses only Hyperliquid's API never meets this. A native client has its orders' expiry heights and every block's height, and needs no word.

Telling of the end from the book alone was not built. The next block's outcome would then have had to be left out for just those sockets, or the update would come twice.

The expected failure asked for an outcome in the empty block, which cannot be. `TestAnExpiryInAnEmptyBlockClosesTheSocketsThatFollowItsOrder` replaces it.

## What was considered

These were first weighed by reading the code. The second was then built, with changes in the stream to go with it, and failed. The third is the fix of the answers.

- **Mark the orders in the empty block.** Marks are hashed into the book's digest, and an empty block has no header to carry a new one. Undoing, saving and replaying the book also pass over empty blocks.
- **Leave them out of the answers.** The stream of depth has no change for an empty block, and the next block reports only the levels whose sizes it has changed. If that block put as much back at the price,
  a copy that began from such an answer would lack the level until it next changed.
- **Refuse both questions until a block is matched.** A busy book has orders that expire at every height, so each empty block would then cost all such answers. The stream would still show the order.

## What was built, and how it failed

A developer built this in about 170 lines, with no change to blocks, headers or the book's digest. It is not in the code.

- In an empty block, the matcher noted beside the book which orders had reached their expiry, and took them off the depth and the open orders. It did the same on restoring a checkpoint.
- The empty block got changes of depth of its own, and the next block's changes were restated against what had been shown.
- The storm's judge was made to count an order as gone at its expiry height.

The tester's case then passed on four real validators: the bid went at height 20. So did the test of the answers.

**It failed in the stream of depth.** Today a node streams an empty block without a book, since such a block changes nothing. With the fix only a node whose book has followed the block knows its changes.
But empty blocks are what commits while books are missing. Both ways of answering without a book were built, and run on four real validators.
A bid expired at each height from 20 on. Three validators lost their books, the `orders` ports were cut, and the fourth lost its book at height 34. The reset came at 37.

| A node that lacks an empty block's changes | What happened |
|---|---|
| Refuses | No validator could stream up to the reset. Three ended with `not_kept` at height 18, and the fourth at 35, so no reader met `bookReset` without skipping heights. `TestAStreamRunsThroughAResetWithNoBook` failed. |
| Says that there were none, if a reset came next | The streams ran through, but honest nodes disagreed. At each height from 20 to 34, a copy from any of the three had 60 bids, while the fourth's `GetDepth` had given 59 down to 45. That breaks P70, and still breaks P100. |

Without the fix, all four streamed through the reset, and agreed at every height, though on the 60 bids.

Both forms also broke a recovery that needs no reset. Three validators lost their books and fetched the fourth's. Their streams then ended with `not_kept` at an empty block, where without the fix they had no gap.
`TestStreamsResumeFromEveryPointAcrossARestart` failed with both, because its empty block has no record from the book.

One storm passed with each form (`bookless,beyond` with seed 1, and `bookless,books` with seed 2), which shows little. The first one's reader met `not_kept` at two nodes and skipped the reset, as the judge allows.
The second had no reset.

Two parts were found by reading, and not built. The Hyperliquid socket makes a snapshot by undoing later blocks' outcomes, so it would miss an order that an empty block had since taken away.
And `audit/check` expects no change to the book in an empty block.

The form that refuses gave no wrong answer in these runs. It was left out because it is unfinished, and ends the stream at every node before a reset, which P70 says a copy lives through.
A node without a book cannot learn an empty block's changes from its peers, since no header proves them.

## Tests

In `internal/orders/replica`, `TestAnOrderThatExpiresInAnEmptyBlockIsNotShown` and `TestABookThatIsFetchedAtAnEmptyBlockDoesNotShowAnExpiredOrder` fail without the fix.
So do `TestAnOrderThatExpiresInAnEmptyBlockLeavesTheStreamOfDepth`, and the tests in `lapse_test.go` of `internal/core/match` and `internal/serve/api`, for the stream.
`incomplete-depth.test.ts` does the same for the TypeScript client.
`TestAnOrderThatExpiresInAnEmptyBlockHasItsOutcomeThere` is an expected failure.

## Attempts to break the fix

A tester who did not write it ran four real validators for a minute, with random brackets whose exits rest, cancels, takers, and expiries a few blocks ahead.
Validators were killed four times, once with the loss of a book and once among empty blocks, and the `orders` ports were cut three times.
No list had an order at or past its expiry height, and the depth agreed with the lists in 2,350 comparisons. 730 rounds of questions were refused for an expiry. Copies from `StreamDepth` equalled `GetDepth` at the heights at which that was answered.
The Hyperliquid answers were only read: each passes the refusal on. The two tests fail with the fix undone. No new hole was found. That was before the fix of the stream.

### The fix of the stream

Another tester who did not write it ran four real validators and two observers. 240 orders on both sides shared 12 prices, and expired at random heights, while the `orders` ports were cut and opened.
Each node's stream was read as it came and again from the start. Those copies, `GetDepth`, `l2Book` and the TypeScript client's `book` were compared with the orders that were sent.

| Faults among the empty blocks | Empty blocks with an expiry | Wrong answers or copies |
|---|---|---|
| Validators and an observer were killed, and once all four validators together | 16 | None |
| A validator and an observer were paused for 30 s, twice | 24 | None |
| Three nodes lost their books, and then all did | 11 | None |

Copies from the stream were not compared from an incomplete page to the next block that was not empty. Two storms passed with an observer: `bookless,books` with seed 5, and `bookless` with seed 3.
The Go tests of the stream fail with the fix undone.

**There was one hole.** The TypeScript client ignored `incomplete`, and gave its copy as the book of that height. A proxy sent its `GetDepth` to a validator with a book and its stream to one without, as a load balancer may.
The copy then had expired orders at 8 heights in one run, and at 7 in another. Clients that spoke to the nodes directly were never wrong, since a node with no book refuses the snapshot.
The client now gives up its copy at such a page and starts afresh, and the same case gave no wrong book. The cost is that it gives no book meanwhile, unless another validator can.
A third tester ran that case again, with 13 empty blocks, of which 8 had an expiry. No book was wrong. A client that also knew a sound validator gave a right book for all 13.
One that knew only the proxy gave 4 of them, asked for at most 27 snapshots in about 45 s, and was current again once trading resumed. The client's test fails with the fix undone.

The Go client keeps no copy of a book, and the screen polls `GetDepth`. That was only read. Hyperliquid's sockets were tried only by the storms. An upgrade among empty blocks, and a book that a slow disk holds up, were not tried.

## Attempts to break the last fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. If the book has moved on before the feed asks, the next block's outcome reaches the socket, so that race loses nothing. A client that reconnects is closed again in each empty block, until one has contents.

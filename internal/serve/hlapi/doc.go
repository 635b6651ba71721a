// Package hlapi serves Hyperliquid's API, so that a bot written for that venue
// trades here by changing a URL: POST /info, POST /exchange and /ws.
//
// It decides nothing and holds no key. The trader's own signature goes through
// the native API's gate, and what the trader is told comes from committed
// blocks. What no block has said is called unknown, and a validator that is
// behind says so instead of showing an old state.
//
// Three loops follow the blocks, and all sleep while nobody needs them: two
// answer the requests that wait for an outcome, the other feeds the sockets.
// They are apart so that no number of subscribers can delay an answer.
//
// # Answers to actions
//
// order, modify, batchModify, cancel, cancelByCloid, scheduleCancel, updateLeverage, updateIsolatedMargin, usdSend, withdraw3,
// approveAgent and noop are answered once a committed block has decided them. The reply has that block's height. noop uses up
// its nonce. An action with a key that the protocol does not list for its type, such as a TWAP's details, gets bad_request with
// that key's name. A null counts as absent.
//
// Status / Means, at the end of that block:
//
//   - resting: the order is open, though part may have filled; or it is a trigger order, and armed.
//   - filled: it traded and has ended. totalSz is less than its size if the rest was dropped.
//   - waitingForFill, waitingForTrigger: a TP/SL order sent with a grouping is open: it waits for its entry, or is armed. Find
//     its oid in openOrders.
//   - success: the order was cancelled, and can never fill again.
//   - error: the block refused it. code is the refusal, and the text starts with Hyperliquid's, where clients look for one.
//
// A block's refusal gives the rule, this network's limit, and what would work. Where it helps, it ends with the account's or
// the market's own figure, which is that of the newest block:
//
//	too_many_orders: in block 84: an account may keep one order open for each $5 of equity, and 200000 at most; cancel some, or deposit more. The last few orders left of a large EIP-712 request count as one for each 256 bytes of it. This account may now have 40
//
// If a rule ends an order later, orderStatus has the same words as its explanation, and the notification channel sends them.
//
// # Cancels
//
// A cancel or a modification of an oid that the account has never had gets the error "never placed", and places nothing. The
// usual cause is a missing vaultAddress. Its item has inForce: true: if the order was only on its way, as after an early
// acknowledgement, it will not be placed.
//
// A cancelByCloid that finds no open order still has an effect. Its item is Hyperliquid's error, "never placed, already
// canceled, or filled", because the order may have filled. The item also has inForce: true, and explains it: an order with that
// cloid that was signed earlier, and is still on its way, is cancelled when it arrives.
//
// A cancel by cloid reaches only orders with an earlier nonce. If the order's clock was ahead and the order stays open, the
// item's code is nonce_too_old, and its error gives the order's oid. A node that lacks the last blocks' outcomes cannot tell,
// and gives unknown_outcome. So does a cancelByCloid whose nonce was used or is too old, although it still cancels.
//
// A scheduleCancel whose time is its own nonce disarms the switch, as ccxt's cancelAllOrdersAfter(0) means to. An earlier time
// is refused.
//
// # Modifications
//
// A modified order has a new oid, which modify returns too.
//
// A modification can cancel the old order and then fail to place the new one. The status is then ok, and the item has the new
// order's error, with the old one's oid as canceled if that block cancelled it. Another block may have cancelled it, so if
// there is no canceled, look the old order up. Do that after replayed too, since the cancel runs even if the new order's ID was
// used.
//
// A modification by cloid also cancels an order that is still on its way, even a stop, and its new order is then not placed.
// The new order is placed if the old one is in the same block, unless that is in a TP/SL group. So wait for a group's answer
// before you modify a part of it. You need not wait between modifications: of several by one cloid in a block, the last signed
// rests, and the others get order_closed.
//
// # When the exchange is busy
//
// Cancels pass when orders are refused because the chain has halted, the validator's book trails, or too many requests wait. So
// does the cancel in a modification, which is answered unknown_outcome: expect to lose the old order, but any validator could
// still place the new one. A cancel that has no room to wait for its block is sent on, and answered unknown_outcome at once. An
// order that would have traded in a cancel-only block has cancel_only as its code. Each request over HTTP holds one of the
// port's calls, and on HTTP/1.1 a connection, while it waits: a socket is safer for cancels.
//
// # A request that is sent again
//
// A request trades once, however often and wherever it is sent. The answer to a second copy depends on the validator:
//
// A validator that / Answers:
//
//   - has had the request: replayed, at once.
//   - has not had it: replayed in about 1.5 s, once it has found the transfer, or all of the orders, in its history. It makes
//     at most 50 such searches a second. It cannot find other actions there, and calls those unknown.
//   - sees the first copy commit while it waits: perhaps ok, with replayed as the order's error. That order too may have
//     traded.
//
// Before it refuses a request for its age, key, account, margin or rate, a validator always looks for a first copy. If its
// history cannot rule out that one took effect, the answer is unknown_outcome, with the refusal quoted. History can seldom rule
// that out for a modification, or for the actions that it cannot find.
//
// Two different requests with one nonce can share IDs, unless they are from API wallets in different slots. Only the orders
// that lost their IDs are replayed. A cancel or a revocation works whatever shares its ID. An order whose cancel by oid
// committed before it was sent fails with order_closed, or is called unknown in a batch whose other orders are placed.
//
// # TWAP orders
//
// twapOrder and twapCancel are answered with one status: running, success or an error. TWAP orders has the rules.
//
//   - A TWAP that trades and ends in its first block, as when its first slice closes the position, gets an error that says what
//     filled.
//   - A TWAP is in twapStates and twapHistory, and not in the lists of orders. Its fills are in userTwapSliceFills and in
//     userFills, with its twapId as their oid.
//   - Unlike on Hyperliquid, it counts as an open order, scheduleCancel ends it, and it goes on after a slice for which there
//     was no margin.
//   - executedNtl is summed from the account's latest 5,000 slice fills, or 100 in the feed of a block that ends very many
//     TWAPs. It is left out if some of the TWAP's fills are not among those.
//   - A validator that cannot tell whether one of the account's fills was a slice refuses to list slices across it. userEvents
//     has slices only as fills.
//
// # Queries
//
// The table of calls lists the types of query. Any other type, or a bad argument, gets HTTP 422 and {"status": "err",
// "response", "code"}. Every HTTP failure repeats response as msg and as message, where two of the clients look for it.
//
// Every price, size, amount and rate has a decimal point, as in "64277.0". A hash is not that of a transaction: it spells out a
// height and a sequence.
//
// # Accounts and fills
//
//   - withdrawable is the largest withdrawal that would be paid now. It is 0 during a pause, and at most what is left of the
//     hourly limit.
//   - activeAssetData gives the largest order that would fill at the index as a taker. That counts the fee, margin tiers, the
//     cap on open interest, stale prices, and what an isolated position may draw. availableToTrade is its value over the
//     leverage.
//   - cumFunding.allTime is the account's total in that market. A node that has missed a payment of funding, or has yet to read
//     the last one, sets partialFunding on the position. Its total then leaves out what was paid before the account was last
//     emptied, or left with under $1.
//   - A liquidated trader's fill has liquidation, whose method is market for a close into the book and backstop for a takeover
//     or a deleveraging. The other side of a deleveraging has the dir Auto-Deleveraging. Both sides have Halyard's own haircut,
//     which is taken off closedPnl and is not in fee.
//
// # Markets
//
//   - The mark and the oracle price are both the index. impactPxs are the best bid and ask. They and midPx are null if a side
//     is empty; allMids then gives the index. While the validator's history lacks part of the day, the day's figures cover the
//     rest, and partialDay is true.
//   - With nSigFigs, every level that is shown is whole. If a side would need over 20,000 prices, it ends early, and partial is
//     true.
//
// # Orders
//
//   - An order is open, filled, canceled or rejected, with Halyard's reason beside it if a rule dropped it. One that rested,
//     was armed or traded first is canceled. A trigger that fires has no status of its own. timestamp is when the order was
//     signed.
//   - A reduce-only order may be cut to its position. orderUpdates says nothing of it. While it is open, that lowers both sz
//     and origSz, since clients take their difference for what has filled. If it was signed with a size, Halyard's own signedSz
//     then gives that, as origSz does once it has ended.
//   - An order that ends with its position is reduceOnlyCanceled, a TP/SL order whose sibling has filled is
//     siblingFilledCanceled, and one whose entry did not fill is canceled. A TP/SL order of the whole position has a size of 0
//     until it fires. Until it rests, its origSz is then what it has filled.
//   - An open entry's children are the TP/SL orders that wait for it, which are also listed as orders themselves. children is
//     empty in orderUpdates and for an order that has ended. An entry's TP/SL order is open twice in orderUpdates: when it is
//     placed, and when it is armed.
//   - An order whose cancel by oid overtook it is canceled in orderStatus, with nothing filled. No block has its terms, so coin
//     is empty, its price and sizes are 0, and its side and type mean nothing. It cannot be found by its cloid, and
//     historicalOrders and orderUpdates leave it out. If that cancel was answered "never placed", the order may never have
//     existed. Its status is then unknownOid with inForce: true, which is final.
//   - unknownOid means that the order is not open and is in none of the history that is kept, which for an order that never
//     filled is an hour by default. If the validator's history has a gap where the order could be, it says not_kept instead. It
//     also says that for a cloid (client id), if a later order with that cloid could have ended in a gap, or been pruned. So
//     after that hour a filled order is found only by its oid, which the refusal gives.
//   - A modification that came too late, or expired on its way, does not hide an earlier order with its cloid: orderStatus by
//     that cloid gives the earlier one.
//
// # Lists
//
//   - Every list and snapshot is whole as far as history is kept, or fails with 503 and not_kept or catching_up. A node refuses
//     if it missed any part of the time that the reply would cover, until it has fetched what it missed. Ask another. A node
//     never fetches blocks that are older than its keep_blocks. If it has missed such blocks, or its index was damaged, it asks
//     the validators for that part of the list, and believes what over a third of the power signs. That takes up to 2 s. It
//     refuses if too few have that time, or if it has too many such questions at once.
//   - Candles are always the latest 5,000 of their span, so page back by endTime. Any other list has the latest 2,000 entries.
//     One with a startTime has the first 2,000, and then runs to the end of that millisecond. Go on from the time of its last
//     entry, or from the millisecond after. With reversed, it has the latest 2,000 of the span, newest first. An aggregated
//     fill is one entry, and is never cut. A list or snapshot that would have to be made from over 100,000 fills or ended
//     orders fails with not_kept, and the refusal names the times from which to go on.
//   - An endTime that has passed is answered once the node has a later block, so nothing can be added to that span afterwards.
//     One that is over half a second ahead means the present.
//
// # Profit over time
//
// portfolio gives an account's value and profit over a day, a week, a month and all time, in about 200 points at most. The last
// point is the newest block. Profit counts fees, funding and open positions at the index, and leaves out deposits, withdrawals
// and transfers.
//
// Each node values all accounts itself: every 5 s while there are few, and every ten minutes when there are 20,000. It keeps
// all of those for an hour, one in ten minutes for 30 days, and one a day for ever. Nodes take them at the same round times,
// unless one is running behind. Nothing proves them.
//
// A node that has been down, or has lost its disk, fetches the blocks that it missed and adds up their transfers and fills. It
// refuses portfolio with catching_up meanwhile. From then on it gives the same profit and volume as any other node. It has no
// points for the time that it was away.
//
// In two cases a node cannot tell a period's profit. The period then has an empty pnlHistory, no vlm, and the length of the
// absence in missedMs. Ask another node.
//
//   - The period began while the node was away, or before its next valuation that is still kept. For a node that has lost its
//     disk, that is any day, week or month that began before its return.
//   - The node cannot get some of the blocks, because they are older than its keep_blocks or no peer has them. It cannot tell a
//     deposit in that absence from a profit, and counts neither. It also leaves out cumLedger and cumVlm.
//
// # Subscriptions
//
// Type / Sent:
//
//   - l2Book, l2: on subscribing, then every 0.5 s, and without nSigFigs also in each block that changes it. A socket that
//     falls behind gets only the newest.
//   - allMids, fastAssetCtxs: on subscribing, then every 0.5 s.
//   - l4Book: every order on subscribing, then each block's changes.
//   - bbo: on subscribing, then in each block that changes it.
//   - activeAssetCtx: on subscribing, then every second.
//   - assetCtxs, allDexsAssetCtxs, pac: on subscribing, then every 2 s.
//   - clearinghouseState, allDexsClearinghouseState, activeAssetData, openOrders, webData2, webData3: on subscribing, then
//     every 2 s and after each of the account's fills; later, if very many are due.
//   - trades, userFills, userFundings, userNonFundingLedgerUpdates, userHistoricalOrders: up to 100 of the latest on
//     subscribing, then each one once.
//   - orderUpdates, userEvents (or user), candle, notification: in each block that has any.
//   - twapStates: on subscribing, then every 2 s and after each of the account's fills.
//   - userTwapHistory, userTwapSliceFills: the latest on subscribing, then in each block that has any.
//
// post and ping work as on Hyperliquid. Actions posted on one socket keep their order only as far as the native API's do: if
// one depends on another, wait for that one's answer. A subscription that fails, as when its snapshot would have a gap, gets a
// message on channel error, and one that is repeated is only acknowledged. If the code is catching_up, not_kept or overloaded,
// the socket is closed with 1013 a second later, so that a stock client connects and subscribes again. That message quotes the
// subscription in round brackets, and not as JSON. not_kept refuses only the snapshot: the subscription is then acknowledged,
// and gets the events of later blocks. The socket stays open until that snapshot can be made, which may be never. A candle with
// a gap gets no events, so a socket that follows nothing else is closed. A candle is refused so if the node has a gap in the
// present one, and gets nothing until the socket is closed. A socket's snapshots are made in turn. Once a subscription has
// waited 7 s, those in line are acknowledged ahead of their snapshots. If one of them is then refused for good, the socket is
// closed with the reason. An action does not wait for an earlier subscription, so its answer may come first. That subscription
// still hears of what the action did. userHistoricalOrders may fail with catching_up if a stop, an entry or its TP/SL order
// changes before the snapshot is made. Subscribe again.
//
// A state, such as a book or a price, is left out if the chain may have left it over 4 s before it is written. A newer one
// follows. A subscription that cannot go on closes its socket, after the block's other news, with the reason: too_large once an
// account has too many orders for openOrders or webData2, and not_kept for a candle in which the node has a gap. Within a
// block, a socket is told of orders before it is told of fills.
//
// A socket never skips a trade, a fill or an order update. If the validator misses a block, sees none for 10 s, or cannot write
// as fast as it must, it closes the socket, with code 1013 if it still can. A reset of the book closes those that follow
// orderUpdates. So does an empty block in which one of that user's native orders has expired. Connect again, perhaps elsewhere,
// and read your open orders and fills afresh.
//
// # A node that is behind
//
// While / It refuses, with 503 and catching_up:
//
//   - it is catching up, or its newest block is over 10 s old: everything but cancels, also those of a modification. It passes
//     them on, and may answer unknown_outcome.
//   - it cannot confirm its height: queries about the present.
//   - it has no book, or one 2 s behind: actions other than cancels; subscriptions; queries of the book and of orders.
//   - its history lacks a block, after a wait of 0.3 s: queries of history, and their snapshots.
package hlapi

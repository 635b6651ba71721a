// Package match turns the envelopes below a cut into a block: it applies the
// rules of trading to the book, and offers each fill to the ledger, which
// checks it as a voter would.
//
// It is pure. The same ledger state, book and input give the same block and
// the same book on every validator, which is what lets witnesses vouch for a
// proposer. The parts of a block that concern one account at a time are spread
// over cores, and no result depends on how. docs/trading has what traders need of the rules below.
//
// # The order of envelopes
//
// Each validator passes on the envelopes that it receives in its own stream, its lane. The book depends only on the committed
// blocks and on the envelopes that they read from the lanes.
//
// The order of the lanes is drawn afresh for each block, and each lane keeps its own order. So does each account, by the
// timestamps of the validators that took its envelopes. An account that is in several lanes is taken out of them all, and is
// drawn like a lane of its own. So an account gets one draw, whatever lanes and timestamps it uses. A block that holds a
// backlog takes it half a second at a time.
//
// # The steps of a block
//
// A block finishes each step for all its envelopes before it begins the next.
//
//  1. It applies account actions.
//  2. It ends orders that have expired.
//  3. It applies cancels of one order or one client id, and the cancel in each replacement.
//  4. It applies dead-man switches, and cancels of a market or of everything.
//  5. It makes the pre-trade checks.
//  6. It drops orders that are beyond the band.
//  7. Placements meet the book, makers first.
//  8. Triggers fire, and then the slices of TWAP orders.
//  9. It makes liquidations.
//  10. Orders in their last block expire. Orders beyond an account's limit, and those that could not fill, are dropped.
//  11. It drops TP/SL orders that have lost their entry.
//
// # Pre-trade checks
//
// Before any placement meets the book, each is checked, in order. It uses up its ID then, so the message rate goes by the
// account's equity before the block's trades. A repeat is ignored. A placement ends here if it is over the rate, or if its
// cancel arrived first.
//
// An order is also approved then if all of this holds:
//
//   - It is a limit or post-only order with no trigger, is not reduce-only, and is in no bracket.
//   - It is valid, and within the band.
//   - The account's limit of open orders has room for all its placements in this block.
//   - The account could fill this order and its others on that side of the market even if they were all priced at the edge of
//     the band, without needing freed margin to pay for that.
//
// Approval lets validators do most of a placement's work on several cores. An approved order counts as open from then on, and
// comes to rest in its turn with no further test. If it would trade when its turn comes, it is tested again, like any order
// that was not approved. A trader sees three effects:
//
//   - An approved order need not wait for its account's takers in other markets.
//   - An account's approved orders have first call on its margin.
//   - If fills make the account poorer during the block, an approved order that it can no longer back still rests. Like an
//     older order, it stays until a taker meets it or the block ends.
//
// # Priority
//
// A taker meets the best price first. At one price, it meets orders in the order in which the book took them. A partly filled
// order keeps its place.
//
// A resting order that cannot trade is dropped, and the taker goes on. That happens if it lacks the margin, has a revoked key,
// or belongs to the taker's own account (self_trade), unless the taker says otherwise. A taker that is running out of room in
// its block also drops dust orders.
//
// A taker that is refused, say for margin or at the band, keeps its fills and loses the rest. So the book is never crossed.
//
// At the cap on open interest, an order that beats the index either trades or is dropped. A market is at its cap if it has no
// room for the impact size. If the cap then refuses a trade with a bid above the index or an ask below it, that order is
// dropped (open_interest_cap). The taker goes on, and whatever it cannot fill is dropped for the same reason. Any other resting
// order stays, and stops the taker. This way no order can keep takers from the orders that set the funding rate.
//
// # When the index jumps
//
// Trades must be within a band around the index, 10% by default. A bid above the band or an ask below it cannot trade. It is
// dropped (outside_band) instead of resting, or in the block in which the index leaves it there. That side of the market then
// trades and liquidates in the same block, however many orders had to go.
//
// # Expiry
//
// An order can fill up to and including the block of its expiry height. It ends as expired at the end of that block. If that
// block is empty, it ends in the next that is not.
//
// An expiry of 2^50 or more is a time, and stands for the last block whose time is at most that. Such an order ends as soon as
// it is certain that the next block, which is at least block_interval later, will be too late. Every order sent through
// Hyperliquid's API has such a deadline.
//
// # What may rest
//
// The depth that validators serve is the book itself, so the book keeps only orders that could fill. The one live order that
// the depth leaves out is the second of two TP/SL orders that rest together.
//
// Margin. An account's orders on one side of one market must be able to fill one after another, in the order in which a taker
// meets them. The two sides, and different markets, share the same margin. Resting orders do not stop a withdrawal.
//
// Each order is tried as a fill at the index. Each lot is charged its maker's fee plus what its price loses against the index,
// if that sum is above 0. An order that fails is dropped (insufficient_margin), and the next is tried without it. This test is
// made at the end of each block in which:
//
//   - the account rested an order that it may be unable to back;
//   - it had a fill, paid money out, set a leverage or moved margin; or
//   - one of its orders ended that may have freed margin for those behind it.
//
// A new order is dropped at once if its lots could not fill together with the side's other lots.
//
// Reduce-only orders are counted apart. At the end of each block, those resting on one side are cut to add up to the position,
// in their order of priority. A cut order keeps its place, and does not grow again with the position. One with nothing left is
// dropped (nothing_to_reduce).
//
// Keys. When a key is revoked or expires, its orders are dropped at the end of that block (key_not_allowed). That includes
// those that wait for a trigger.
//
// An order may rest on margin that an order in front of it would free, but not on margin that one behind it would.
//
// # When the depth overstates
//
// An account shows no more on one side than its margin and its position allow. A taker can still get less than the depth shows:
//
//   - The owner may cancel, its dead-man switch may fire, or the key that signed may expire. Each beats every fill of its
//     block.
//   - An account that only the index or funding has made poorer keeps its orders until the next test, or until a taker meets
//     them.
//   - Reduce-only orders are not tested for margin at their own prices. And the position counts twice: for them, and as margin
//     that the other orders would free.
//   - In a stale market, for an account with a position in one, or at the cap on open interest, only some fills are allowed.
//   - While the exchange is settling, the orders of its parties are shown, and cannot fill.
//   - A taker that has used half its room drops dust orders.
//
// go test ./lab/sim/thief takes the depth that is shown in trial blocks, and fails on a shortfall for any other reason. None of
// this reaches the funding rate, which tries each order as a taker would.
//
// # Replacements
//
// A replacement is one action that cancels an old order and places a new one. Its cancel runs among the block's cancels. The
// new order is placed only if that cancel is what ended the old one; otherwise it is dropped with order_closed. So the two are
// never both open. To keep the old order if the new one fails, send an edit.
//
// The new order joins the back of its queue with its full size, whatever the old order had filled, unless it is a move. The
// cancel stands even if the new order is dropped, or has itself been cancelled on the way, with these exceptions.
//
// A late replacement cannot remove your stop. A protected order is one that has a trigger, is reduce-only or is in a bracket. A
// replacement that has expired, or comes too late to have an outcome, does nothing to a protected order. Otherwise a validator
// could end a stop by holding its replacement back. If the old order is still on its way, such a replacement's cancel waits for
// it, and ends it on arrival only if it is not protected.
//
// Nor can one beyond your message rate. It is dropped with rate_limited, and a protected order stays: replace that one again.
// It stays too if a cancel of the new order came first, and was beyond the rate. The same holds if the new order has a client
// id, and an earlier block had a cancel of any client id that was signed after it and was beyond the rate.
//
// Nor can one that a shrink has overtaken, if the new order is protected or fill-or-kill. That order is cancelled, and a
// protected old order stays at its full size.
//
// You may replace a replacement without waiting for its outcome. However the links of such a chain are lost or reordered, at
// most one is open, and none is placed once one has filled in full. Links that share a block run in the order in which they
// were signed.
//
// A replacement is dropped with order_unseen if its old order has not come by the same block, or comes in that block as part of
// a new bracket. Its cancel then waits for the old order, as a late one does. An earlier link may still be open: go on from the
// last that was placed, or cancel it.
//
// # Shrinks
//
// A shrink gives an order a smaller size, of which what has filled is part. The order keeps its ID and its place in the queue,
// and is filled at its new size. A shrink is a cancel in all else: it beats every fill of its block, is safe to repeat, and is
// never too old.
//
//   - If what would be left is worth less than min_order_value, the order is cancelled.
//   - A shrink never makes an order larger. It is refused for an order that has ended (order_closed) or is protected
//     (bad_request).
//   - In the block that places a protected or fill-or-kill order, a shrink of it is refused too (bad_request).
//   - One that overtakes its order is done, and applies when that arrives. If the order then turns out to be protected or
//     fill-or-kill, it is cancelled, since it must not fill more than was asked. If it was a replacement, the old order ends
//     too, unless that one is protected. If the shrink is beyond the message rate, or its ID is used or old, it cancels that
//     order at once.
//
// # Moves
//
// A move is a replacement with the option only what is left. Its new order is no larger than what was left of the old one, and
// joins the back of its queue. So an order and all its moves together fill no more than its size. The old order's cancelled
// outcome says how much that had filled.
//
// If only its cancel was carried at first, the book remembers what was left until the move comes whole. Before protocol 5 it
// did not, and dropped the new order (order_closed). A move that overtakes its order by a block is dropped, as any replacement is.
//
// # Edits
//
// A replacement or a move ends its old order first, even if the new one is then dropped. That suits a maker, who would rather
// lose a quote than leave it. An edit is a replacement with the option or keep the old, which needs protocol 4. It ends its old
// order only if it trades or rests. Otherwise it is dropped, and the old order keeps its place and its exits.
//
//   - The old order ends. Replacement: among the block's cancels. Edit: at the new order's turn, so an earlier taker can still
//     fill it.
//
//   - Its receipt and its priority. Replacement: are a cancel's. Edit: are an order's.
//
//   - In an overload. Replacement: its cancel may go ahead alone. Edit: it is shed whole.
//
//   - In a cancel-only block. Replacement: its cancel runs. Edit: it is dropped (cancel_only).
//
//   - A cancel of the new order that overtakes it. Replacement: ends both orders. Edit: withdraws the edit, and the old order
//     stays. To be rid of both, cancel both.
//
//   - The old order must have rested since an earlier block (else order_unseen), and be on the same side of the same market
//     (bad_request). A cancel of it in the same block wins (order_closed).
//
//   - The new order is a limit or post-only order, with no trigger and no exits of its own. It inherits an entry's exits, and
//     may be held to only what is left at its turn.
//
//   - Even if it would trade, the whole of it must be able to rest: within the band, and with margin once the old order's is
//     freed. If it would rest, it must also pass the review at the end of the block, which knows a vault's limits.
//
//   - Once it has traded or rested it is an order like any other. If it fills in part and the rest is dropped, the old order
//     does not come back.
//
// A block carries an order as it was signed, so every voter checks each fill against the signed price and size. That a smaller
// size or an option was honoured rests on the witnesses, as a cancel does.
//
// Revoking a key ends all its orders, stops too. To keep a stop, the owner first replaces it with the same terms. It is then
// the owner's, and keeps its bracket.
//
// # Triggers
//
// It fires in the first block in which it is due, which may be the one that arms it. Triggers come after the block's
// placements, so that they meet the refreshed quotes, and before liquidations.
//
// Each market's rising and falling triggers take turns. In each direction, the price that the index passed first goes first,
// and then the older order. If a trigger fills an entry, the TP/SL orders that this arms follow in the order in which they were
// armed. Some are armed only after the block's triggers, because their entry was then filled by a liquidation, expired or was
// dropped. Those can first fire in the next block.
//
// For its first 5 s a due trigger is held near the index. In a halt or an overload, makers can cancel but cannot quote. The
// hold keeps your stop from selling to a stranger's standing bid far from the index.
//
//   - The order trades only within floor(index × maintenance_margin / 2) ticks of the index, which is 1.25% by default. One
//     that may rest goes on the book, if its price is that near and within the band.
//   - One that would end with no_liquidity or outside_band stays armed in its place. If it has traded, it gets a new armed
//     outcome with what it has filled.
//   - One that can neither trade nor rest uses none of the block's steps, so it keeps no other stop waiting.
//   - An entry waits only until it has traded. The rest is then dropped, because what it has filled would have no TP/SL orders
//     meanwhile.
//
// The 5 s run from the time of the block in which it falls due. They begin again after a block that is cancel-only, or in which
// it is not due. After them it fills or ends by its own limit. A replacement on the same side of the same market keeps the time
// at which the old order fell due. So if the index keeps falling and no bid is that near, a stop sells up to 5 s later and
// lower. Liquidations do not wait for it.
//
// A full block never ends a trigger. One that finds no room, or that block_full would stop, stays armed in its place. If it has
// traded, it gets a new armed outcome with what it has filled. The rest fires again while the index is at or past its price.
// The same holds for one that may not trade because its account has a stale position in another market, but then an entry waits
// only until it has traded.
//
// Makers cannot quote again until cancel-only blocks have ended, so the first ordinary block may have a thin book. So may the
// first after a gap of over 1.5 s between cuts, in which validators may have taken no placements (unless halt_gap_us is 0). For
// 5 s from either block's time the book is reopening. Every due stop, take-profit and slice is then held near the index,
// however long it has been due. The last slice of a TWAP keeps its place and asks again in each block, so the TWAP does not end
// unfilled meanwhile.
//
// # The slices of a TWAP
//
// These rules are part of matching, so the block's witnesses check them.
//
//   - On arrival the account must have the margin for the whole size, and a reduce-only TWAP a position. floor(size / slices)
//     must be at least a lot and, unless it is reduce-only, worth min_order_value at the index (below_minimum).
//   - A slice is an IOC at limit, in the first block that it is due in and that is not cancel-only. It comes after that block's
//     placements and triggers. TP/SL orders that the slices arm, by filling their entries, fire after the slices if they are
//     due. It asks for what is missing from allowed, but at most 3 × ceil(size / slices). If it trades, the order gets a new
//     armed outcome with its total.
//   - A slice that is cut short by one of the block's bounds keeps its place, as a stop does, and asks again in the next block.
//   - A slice that fails does not end the order, whether it lacks liquidity, margin or a fresh index. Later slices catch up.
//     What the last slice leaves is dropped, with the reason that stopped it. If no block takes the last slice within 60 s, the
//     order is expired.
//   - A reduce-only TWAP ends with its position, and any TWAP with the key that signed it.
//   - An uneven TWAP leaves up to a fifth of each slice for the next. The amounts follow from its ID, so this hides nothing
//     from anyone who has seen the order.
//
// # Impact prices
//
// The premium is measured by a trade of a fixed value, so that a tiny quote cannot set it. The impact size is max(1,
// floor(impact_value / V)) lots, and at most the largest size of an order.
//
// The impact bid is the average price that a taker would get for selling that size, rounded down to a tick. The impact ask is
// the same for buying, rounded up. Either is 0 if there are too few orders. The block's witnesses vouch for both.
//
// Each block samples every market that was not stale, using the index, the accounts and the book as the previous block left
// them. An order counts only if:
//
//   - it was on the book before the previous block's takers, and so was open to them all; and
//   - its fill would pass every rule of a trade: at its own price, with its fee, after its account's better orders have used
//     their margin, and within the cap on open interest if the taker opens a position.
//
// An order for less than 1/512 of the size is passed over, and so are the two TP/SL orders of a bracket while both rest. The
// search gives up, with a price of 0, after 16,384 orders that have rested long enough, or after trying 1,024. The price is
// also 0 for a side whose best order does not beat the index.
//
// A price must hold for two blocks. The sample uses the lower of this block's impact bid and the last block's, and the higher
// of their asks, or 0 if either is 0. So takers could see the price after one block, and reach it in the next. A maker that
// replaces its quotes in every block counts, and one that flashes a quote for a block does not.
//
// # The limit on open orders
//
// An order that would exceed the limit is dropped with too_many_orders. So are an account's newest orders, if it is over the
// limit at the end of a block in which it had a fill of any kind, withdrew or transferred. Orders that are armed or waiting go
// last, so a stop is dropped only if such orders alone are over the limit.
//
// Orders sent through Hyperliquid's API come in signed EIP-712 requests, and a request stays whole in every validator's memory
// until its last order ends. So a request has a weight: 1, and beyond 512 bytes one more for each further 256 bytes or part of
// them. Its open orders count once each, but together as at least its weight. A batch of 40 with cloids weighs 4: it counts as
// 40 while all are open, and as 4 once four or fewer are. A native order weighs 1.
//
// # The message rate
//
// Blocks measure the rate by the IDs that an account has used inside the nonce window. It may use messages a second ×
// nonce_behind of them. Every action uses one, and so does an order whose cancel arrived first. Beyond that, orders and account
// actions get rate_limited. A node says how much it would take.
//
// Three things still work beyond the rate:
//
//   - Cancels. The book then forgets a cancel's client id when its block ends. So that cancel also ends every earlier order
//     with any client id that comes in a later block. So does the second such cancel that comes under one used ID. The cancel
//     in a replacement works too, unless its old order is protected.
//   - Revoking a key, or removing an API wallet with the zero address. This works under a used ID too, since a stolen key could
//     use up both the rate and the ID. If it removes a key, it has an outcome.
//   - Closing a position. In each block, one reduce-only IOC or fill-or-kill order passes for each of the account's positions.
//     It must be on the closing side, and have no trigger, bracket or order to replace. A node takes two such orders a second
//     beyond the rate, in bursts of 64, if their envelope has nothing else.
//
// Of the IDs that an account uses beyond its rate, the book remembers only the highest, up to an eighth as many as the rate
// allows. Every ID below these counts as used. So an order is ignored if more such actions than that have overtaken it. An
// account action that any of them has overtaken gets rate_limited.
//
// # The bounds of a block
//
// A block does a bounded amount of each kind of work, so that no trader can stall the chain. What it may still do is its room.
//
// A request here is a signed EIP-712 request from Hyperliquid's API, which a block must carry whole if any of its orders fills.
// A slice is one part of a TWAP order. A step is one unit of matching: firing a trigger, or meeting one resting order.
//
// In one block, at most / Beyond it:
//
//   - 49,152 trades, or 9 MiB of the signed orders behind them. That is at least 11,234 trades, and about 45,000 ordinary ones:
//     takers get block_full, and triggers stay armed.
//   - 6,144 EIP-712 requests behind them, or 3 MiB: likewise, for a taker that needs another.
//   - for placements, if a trigger or a slice is due when they begin: all but a quarter of the trades that are sure to fit, and
//     of the room for requests: they get block_full.
//   - for triggers, if a slice is due when they begin: all but a quarter of what is left of both: they stay armed.
//   - 2,048 resting orders met by one placement or liquidation, besides the dust orders that a placement fills. A trigger or a
//     slice may use all its share of steps: the rest of a placement gets match_limit.
//   - 262,144 orders that takers treat as dust orders: the others are met like any order.
//   - 16,384 met by fill-or-kill orders that fail: later ones get block_full, unless they are triggers.
//   - 131,072 expiries of orders from earlier blocks: the others are dead, and end in later blocks or when met; none can fill.
//   - 131,072 orders swept out after cancels of a market or of everything and dead-man switches, 32,768 of them from one
//     account, and 131,072 with closed positions or pulled by protection: the others are dead, and end in later blocks or when
//     met; none can fill.
//   - 32,768 switches of either kind fired or expired keys dealt with, a sixteenth of them in each range of addresses, and
//     fewer while many sweeps or tests wait. Those of accounts that act in the block do not count: the others' orders are dead,
//     and get their outcomes in later blocks, earliest deadline first.
//   - 131,072 open orders, in the accounts whose orders are tested one by one at the block's end: the other accounts are tested
//     in later blocks.
//   - 262,144 fills that close bankrupt pools: the exchange is settling until later blocks have made the rest.
//   - 262,144 due triggers looked at: the others stay armed.
//   - 16,384 steps of triggers: one to fire, and one for each resting order met: the others stay armed.
//   - 262,144 due TWAPs looked at, and 4,096 steps of their slices: the others wait, and the slice that has been due longest in
//     its market goes first.
//   - 16,384 due pools listed, and 32,768 fills for them: the others wait until they are among the worst.
//   - 4,096 resting orders dropped by liquidations: those still to come wait for the next block.
//   - 2,048 account actions that succeed, with 32,768 attestations among their deposits: the others get block_full.
//   - 32,768 API wallets that sign for the first time: the others' orders get block_full, and their cancels work.
//   - 30,720 accounts that set their dead-man switches, less two for every three wallets that sign for the first time: the
//     poorest get block_full, and their switches stay as they were.
//   - 4,096 deposits that are not credited, from senders with no account: the others have no outcome, and may be sent again.
//
// # Work that waits for a later block
//
// One message, one deadline or one fill can end all of an account's orders. So a block bounds that work too, account by
// account. The account that uses up the room is still dealt with, and the others wait.
//
// An order that can never fill again is dead, whether it has expired, lost its key or waits for a sweep. It leaves the depth
// and the list of open orders in the block in which it dies. Only its outcome comes later. Until then, a question about it by
// its ID is refused with catching_up.
//
// An order is dead from the moment that a cancel of many orders, a dead-man switch or the end of its position reaches it. It
// never fills, fires, counts for funding or can be replaced. A sweep then removes it.
//
//   - Accounts with the fewest dead orders are swept first. One with over 32,768 loses that many, and uses up the room.
//   - Until it is swept, a dead order counts against its account's limit and margin.
//   - A post-only order removes the dead orders that it would cross, up to 2,048.
//   - A cancel by client id ends 64 orders in its turn, and leaves any others to the sweep.
//
// A block ends by testing accounts' orders for keys, margin and reduce-only sizes, and against the limit of open orders. If an
// account must wait for its test, every fill is still checked for its key and its margin.
//
//   - The account that has waited longest goes first, and then the one with the fewest orders. One with dead orders waits until
//     they are gone.
//   - While a lost key's orders wait, a grant of any key to that account gets block_full, so that they cannot come back to
//     life.
//   - If an account that must wait has too little equity for even one order, all its orders are dead, whatever it is paid
//     later.
//
// # Sharing a block's room
//
// Room for triggers, TWAP slices, takers and account actions goes by money. So neither many accounts nor a good place in the
// block can take it from others.
//
// Who has a share / Its stake, in whole dollars:
//
//   - Of triggers, and apart of slices: each account with one that is due: the account's equity.
//   - Of account actions: each account with one whose ID is unused: the account's equity.
//   - and, apart, its revocations of keys that it has: the account's equity.
//   - and each deposit that can be credited: its amount, plus the equity of the account that it goes to.
//
// Triggers and account actions get up to four passes, each in their usual order:
//
//  1. Before the first pass, half of the room is reserved in proportion to the stakes.
//  2. Before the second and the third, all that is left is reserved among those who still wait.
//  3. In the last pass nothing is reserved.
//
// Reserves are rounded down, and the remainder goes to the largest stakes, one each. Everyone takes from unreserved room while
// there is any, and then from their own reserve. So in a block that is under half full, money makes no difference. Account
// actions are shared only if more than 2,048 are sent.
//
// The room for triggers is the least of the steps, the trades and the requests that are left, where a request counts one for
// each 512 bytes. Besides its step, a trigger's trade costs that much for each request behind its two orders.
//
// Takers get one pass. Before it, a twelfth of their room for trades or for requests, whichever is less, is reserved in the
// same way. Ties go by address. The reserves go to accounts with a placement that is likely to take: one that has no trigger,
// is not post-only, and either cannot rest or crosses the book at that moment.
//
// A trade that unreserved room cannot hold takes the cost of its requests from the reserve, and at least one. What a taker
// leaves of its reserve goes to no other placement.
//
// # Dust orders
//
// Better prices fill first, and a taker has room for only so many fills. So a wall of tiny orders could keep a large taker from
// the real quotes behind it. That is order stuffing, and the tiny orders are dust orders.
//
// A taker's room is the unreserved room that is left, plus its own reserve. For a placement it is at most what is left of its
// 2,048 steps. Once a taker has used half of the room that it began with, it sets dust orders aside. Then:
//
//   - If it comes to another order within floor(index × maintenance_margin / 2) ticks of the index, it drops the dust orders
//     (block_full) and meets that one.
//   - Otherwise it meets the dust orders in their turn.
//
// So nothing ever fills ahead of an order that stays.
//
// A taker sets nothing aside while the block has room to spare. Until it has also used half of the unreserved room that it
// found, it meets dust orders in their turn, and they take none of its steps. In a quiet block that is at least 5,000 fills of
// native orders.
//
// An order is a dust order if all of this holds:
//
//		n = floor(floor(the taker's first room / 2) / (2 + the room that its own request takes))       512 for most placements, and 1,536 for a stop in a quiet block
//
//		its owner's equity                       ≤  the taker's equity
//		its owner's equity for each open order   <  the taker's equity / n,            and  <  50 × equity_per_order ($250)
//		what it could really fill                <  what is left of the taker / n,     and is worth under 1,000 × min_order_value ($1,000)
//
//	  - An order that would be refused if the taker met it counts as able to fill nothing.
//	  - An order whose request has a weight of several may be as many times larger, and needs as many times the equity.
//	  - A taker that began with room for under 192 steps sets nothing aside. Nor does a slice that began with under 96, or a
//	    liquidation.
//	  - In one block, an account's takers treat at most as many orders as dust as the account may have open orders.
//
// The fixed bounds are there because nothing tells stuffing from honest orders. A rich trader can use half its room on its own
// orders or a friend's, for almost nothing, and so drop others' dust orders near the index. An account that is richer than the
// taker, or has $250 for each open order, never has an order dropped so. Nor is an order of $1,000 that can fill. A stranger's
// small orders can also use half of an honest taker's room. That taker then loses the dust orders' prices, for a quote that may
// be as far from the index as is said above.
//
// # What it takes to delay someone
//
// These sums are for each block of delay. The money must be on deposit, but it is not spent.
//
// The first way is order stuffing. This is the least that it takes to keep any of a $1 million sale out of its block, as go
// test ./internal/core/match -run '^$' -bench PriceOfAShield measures it:
//
//	To hold back        of a trader with $120,000   of one with $10 million
//	------------        -------------------------   -----------------------
//	a stop              $120,300                    $839,000
//	a slice             $120,000                    $523,000
//	an ordinary order   $120,000                    $263,000
//
// So stuffing takes more than its victim has at that moment, up to the sums on the right. The second way is to take the
// victim's room. Those prices follow from the shares:
//
// To keep out / the attacker needs:
//
//   - an account action or a revocation: about 1,000 times the account's equity, in accounts that act in that block.
//   - a deposit: about 1,000 times its amount and its account's equity.
//   - a stop that needs n steps and requests (2 for one native fill): 576 / n times the account's equity or more, in accounts
//     with triggers that are due.
//   - any stop, by standing ahead of it on its ladder: 262,144 due triggers: $1.3 million, whatever the victim has.
//   - a slice that needs n steps and requests: 192 / n times the account's equity or more, in accounts with slices that are
//     due. A last slice that is kept out for a minute expires.
//   - any slice, by standing ahead of it on its ladder: 262,144 TWAPs that are due: $1.3 million, whatever the victim has. They
//     must trade or fail in their turns, so the victim moves up in each block.
//   - an ordinary order that needs n trades or requests: a full block, and 384 / n times the account's equity or more, in
//     accounts that take in that block. Honest takers count toward that.
//
// # Other delays that remain
//
//   - Real orders at a better price must be filled first. Real orders are those that are not dust. No rule can avoid this in a
//     block of bounded size, since one that dropped any order for a richer taker would let the richest empty the book. If the
//     orders are well backed, they take the sums above. If they are large, they buy $3 million of a stop in each block, $2
//     million of a slice or $1 million of an ordinary order, at a better price than the book's. If the index meanwhile passes a
//     stop's limit, the stop ends, and its owner may be liquidated.
//   - Wash trades can first take most of the block's room. By the rules above, and not measured, stuffing then still takes as
//     much as its victim has, but only up to about $70,000 for a stop, $24,000 for a slice and $48,000 for an ordinary order,
//     if every order in it comes from a request of its own.
//   - Crumbs are dropped only for a quote near the index. In a book that has none, a block's worth of $1 orders, which takes
//     $82,000, holds a stop back from worse prices.
//   - A trigger that is armed in the block in which it is due has no room kept for it until the next.
//   - An account that has used its own allowance, or that such an account has just opened, waits up to 10 s for an action while
//     the shared allowance is kept spent.
//   - Only a twelfth of the placements' room is shared. Wash trades can take the rest for about $6 of fees a block, or under $1
//     if they fill the room for requests. A taker that needs more than its share then gets block_full, as does a limit order
//     that did not cross the book when the takers began.
//   - An overloaded validator may refuse any envelope before a block sees it.
//
// # One block on several cores
//
// Accounts are split by address into 16 shards, and each side of each market has a ladder of prices. Every shard and every
// ladder keeps its own log for the undo. A block is matched in steps, each of which is shared among up to 8 goroutines and
// finished before the next begins.
//
// Step / Split by:
//
//   - Expiries. Then each account's cancels and pre-trade checks, which store most new orders: shard.
//   - Taking the removed orders off the ladders: ladder.
//   - The makers' orders arrive, in the block's order. Each is only compared with the best price, and listed: not split.
//   - Linking them to their prices, and forecasting which orders the takers will meet: ladder.
//   - Fetching the proofs, accounts and records of those orders and of the takers: shard.
//   - Trades, in the block's order, with the voter's check of them beside: not split.
//   - Listing the due triggers, the due accounts, and the orders that liquidations will meet: ladder, and shard.
//   - Firing triggers, and liquidations: not split.
//   - Dropping orders that could not fill; encoding and hashing statements, accounts and records: shard.
//   - Commit and undo: shard, and ladder.
//
// Trades stay in one order because each may change what the next one's accounts can afford, in any market. No result depends on
// the number of cores or on their timing, and the simulator draws both afresh for each match. book.ByShard and frame.byShard
// say what a shard may touch.
//
// Much of a match is waiting for memory. So the book lies in flat tables, which its package comment describes, and each step
// asks the processor for what it will read some orders later (internal/core/prefetch). The forecast writes down those addresses
// for the goroutine that trades.
//
// A match competes for the cores with the verifying of new batches, which no vote needs yet. So a witness stops verifying while
// it matches, for at most 250 ms (gossip/giveway.go). The next proposer does not stop, since its cut may be due as soon as the
// match ends. Nor does a validator whose verifying is behind. The next proposer also verifies each batch as it comes. Where
// blocks are quick, two threads are kept spare for votes (internal/base/cores).
//
// Checkpoints and compactions run while a core is idle, and otherwise for a quarter of the time (internal/base/background).
package match

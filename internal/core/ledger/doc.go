// Package ledger is the exchange's committed state and every rule that changes
// it: accounts, prices, margin, funding, liquidation. docs/trading states
// the same rules for traders.
//
// A State is an immutable value. A Draft makes the next one, step by step, and
// records the steps that succeeded as a block's body. The matcher builds a
// block through a Draft, and a voter checks it by taking the same steps through
// another, so that what an honest proposer makes always passes.
//
// The package reads no clock and does no I/O. A trader's mistake is a
// refusal.Code and changes nothing. No state of the market is an error.
//
// # A block
//
// The ledger does these things in each block, in this order:
//
//  1. It samples the premium for funding.
//  2. It sets the index prices.
//  3. It pays funding, if that is due.
//  4. It closes bankrupt positions, and then those of settled markets.
//  5. It applies account actions: deposits, withdrawals, transfers, and changes of keys, leverage or margin.
//  6. It makes trades, until the block has no room.
//  7. It liquidates positions into the book, and then serves the requests to vaults that are due.
//  8. It gives those that the book has not taken to the backstop, or deleverages them.
//
// A block has at most 2,048 account actions and 65,536 fills, besides those of a mass bankruptcy. A refused action or fill
// changes nothing. An empty block does none of this.
//
// # Arithmetic
//
// All amounts are integers. Money is in micros (millionths of a dollar), and rates are in millionths. Prices are in ticks, a
// market's smallest step in price. Sizes are in lots, its smallest step in size, and a short's size is negative. Time is that
// of the block's cut, in microseconds.
//
// In the formulas, a rate stands for its exact fraction, and x' is x after a change. floor and ceil round toward minus and plus
// infinity. Nothing else is rounded. Every page uses these two:
//
//	value(price) = price × tick × lot          one lot's worth in micros; genesis makes tick × lot whole
//	V            = value(index)
//
// # What always holds
//
// A pool is a balance together with the positions that it backs. The exchange is settling while it closes more bankruptcies
// than one block holds.
//
//   - All accounts' equity, the insurance fund, the treasury, and what is held for vaults' depositors, rewards and pay add up
//     to deposits less withdrawals, to the micro. While the exchange is settling, they are more by the advances.
//   - In each market the longs equal the shorts.
//   - After every fill of any kind, the equity of both its pools is at least 0. So is that of every pool at the end of a block,
//     unless the next is settling.
//   - The insurance fund is never in debt, and pays only in the fills of a bankruptcy. Those never pay a pool more than its
//     deficit.
//   - An account with no position never loses money, and a withdrawal is never cut.
//   - A deleveraged trader gives back at most what the closed lots gained in the move that caused it.
//   - An isolated position loses at most its margin.
//   - No price, position or empty book makes a block fail.
//
// # Deposits
//
// Custodians hold the real money and sign for each deposit, by hand or through a bridge.
//
// A deposit carries a number from 1, and the signatures of a threshold of distinct custodians, with no bad one among them. Each
// number is credited once, in any order. Anyone may send a deposit in their own name, even with no account. A trading key
// cannot send one for its account.
//
// A deposit or transfer to an account that does not exist, or whose equity is exactly 0, must be at least min_deposit.
//
// # Withdrawals and transfers
//
// Either may take up to the cross pool's withdrawable. It must leave at least min_deposit of equity, or else leave nothing and
// no position. In that case the account is closed at the end of the block, and loses its keys.
//
// A withdrawal of 2⁶³ − 1 micros takes all that is withdrawable in its block, so that a stranger's gift cannot keep you from
// emptying the account. That is the withdrawable of GetAccount: it is within the hourly limit, and leaves min_deposit if you
// have a position.
//
// A withdrawal is paid in full or refused, and a fee may come on top. It yields a numbered receipt, proved by its block's
// commit, on which a custodian pays.
//
// # Limits on withdrawals
//
// Money that has left cannot be brought back, so two rules give operators and custodians time to notice a theft. Neither
// touches transfers between accounts, and neither changes what anyone is paid in the end.
//
// The pause. Withdrawals get withdrawals_paused for withdrawal_pause_us from a block in which the shares paid for bankruptcies
// add up to pause_deficit, or in which an index moves by more than 2 × floor(index × band) ticks. A market's first index does
// not count.
//
// The hourly limit. The outflow is all accounts' recent withdrawals less their recent deposits. Each block first moves it
// toward 0 at the pace of limit an hour, rounded down. A withdrawal that would take it over limit gets withdrawal_limit, so a
// larger sum must leave in parts.
//
//	limit = max(withdrawal_floor, floor((custody + outflow) × withdrawal_share))
//
// GetMarkets says when a pause ends, and how much may be withdrawn now.
//
// # Dust accounts
//
// An account with less equity than floor(min_deposit / 10), which is $1 by default, is dust. Only fees and moves of the prices
// can make it so.
//
//   - It cannot grant a key or set leverage (insufficient_funds).
//   - If it is dust at the end of a block in which it had a fill of any kind, it loses its keys, and its settings in markets
//     where it has no position.
//
// An account that begins a day, counted from genesis, with no money and no position is closed at the end of that block, unless
// it is paid in that block. One block closes at most 262,144 such accounts, and none while the exchange is settling.
//
// # The setting signed last stands
//
// Envelopes can overtake each other. So of two actions that set the same thing, the one with the higher ID stands. The other is
// refused (replaced) if it comes second.
//
//	What is set                         By
//	-----------                         --
//	A market's leverage and isolation   A setting of leverage
//	The key with one address            A grant, a revocation, or an API wallet's approval
//	The API wallet with one name        An approval or a removal
//	A subaccount's name                 A renaming
//	The dead-man switch                 A setting of its deadline
//
// A refused action sets nothing, with one exception. If an owner revokes a key that the account does not have, the answer is
// key_not_allowed, and an earlier grant of that key which is still on its way will be refused. A revocation is itself refused
// after a later grant, so keep the clocks of an owner's machines right.
//
// Orders and payments are not settings. If one depends on an earlier action, wait for that action's outcome.
//
// # The allowance of account actions
//
// Account actions, such as transfers and changes of leverage, mostly pay no fee, so they are rationed. Each that succeeds
// spends one from its account's allowance. If that is empty, it spends one from an allowance that all accounts share. If both
// are empty it gets rate_limited. Deposits and the removal of a key spend nothing.
//
//	Allowance        Gains one every   Holds at most   At genesis
//	---------        ---------------   -------------   ----------
//	an account's     10 s              256             full
//	the shared one   1/16 s            8,192           full
//
// This limit is felt only while someone keeps the shared allowance spent. A nearly empty account, with at most half of
// min_deposit, has stricter rules:
//
//   - It cannot spend its own allowance.
//   - A payment to it empties that allowance, and so does the payment that opens it. So does a fill of any kind in a block that
//     it began so poor.
//   - A deposit of min_deposit or more then leaves it with at least 16.
//   - From protocol 3, a transfer that the payer's own allowance paid for then passes on half of what is left of that, and at
//     most 4. So does opening a subaccount.
//
// # Orders and trades
//
// An order is valid if it has:
//
//   - a known market;
//   - a price, and any trigger price, from one tick to the market's highest price;
//   - a size within the bounds;
//   - a value of at least min_order_value, unless it is reduce-only;
//   - an expiry from this block to max_lifetime_blocks ahead.
//
// It is accepted if it alone could fill in full *at the index, with no fee*, under the margin rule. A reduce-only order counts
// for at most the position. An order with a trigger is tested for margin and reduce-only when it fills or comes to rest. An
// order must pass further tests to stay on the book.
//
// A trade is at the maker's price, and needs all of these:
//
//   - Each order is still valid, has that much size left, and accepts that price.
//   - Each was signed by a key that may still trade for its account, and at most nonce_behind before that account was opened.
//   - The two accounts differ, and each passes the margin rule.
//   - A reduce-only order only reduces.
//   - The price is within the band: floor(index × band) ticks either side of the index. If it is not, the side that the price
//     cheats is refused.
//   - The trade does not both raise the open interest and leave open interest × V over the market's open_interest_cap. If it
//     would, the taker is refused. So at the cap, positions can still be closed or change hands.
//
// Margin gives a fill's fees and its effect on the balance.
//
// # The fills of a TWAP
//
//	due     = min(slices, 1 + floor((the block's time − ID) / seconds))      or 0 before the ID's time
//	allowed = floor(size × due / slices)                                     the most that may have filled so far
//	limit   = the order's price, or index ± floor(index × slippage) if that is better for its owner
//
// Every validator checks each fill of a TWAP from the signed order, the block's time and index, and the ledger's record of what
// has filled:
//
//   - The TWAP must be the taker, keep its total within allowed, and trade within limit.
//   - The market must not be stale, and the last slice must have been due at most 60 s before.
//   - All other rules of a trade hold too.
//
// The order's price may be 2⁶³ − 1 for a buy, or 1 for a sell, so that only the slippage limits it. The bounds on an order's
// value do not apply to that price.
//
// # What a fill does
//
// For each side, when change lots (negative to sell) trade at price:
//
//	paid  = cost + change × value(price)
//	size' = size + change
//	cost' = floor(cost × |size'| / |size|)    if the fill reduces
//	        size' × value(price)              if it turns the position round
//	        paid                              otherwise
//	balance += cost' − paid − size × (F − F₀) − fee         and F₀ becomes F
//	fee      = ceil(|change| × value(price) × the side's fee rate)
//
// A fill reduces if it shrinks the position without turning it from long to short, or from short to long.
//
// So a fill changes equity by exactly change × (V − value(price)) − fee. Of the two fees together, the insurance fund gets
// ceil(fees × insurance_share) and the treasury the rest. A rebate is never above the taker's fee. Only a decree spends the
// treasury.
//
// # The margin rule
//
// After a fill and its fee, the pool's equity must be at least 0, and one of these must hold:
//
//   - equity' ≥ initial', or
//   - the fill reduces, equity' / maintenance' ≥ equity / maintenance, and initial' − equity' ≤ initial − equity, or
//   - the fill reduces, equity − equity' ≤ |change| × m, and the pool is not due. This lets a position that is held to
//     min_margin close in parts.
//
// A fill at a price worse than the index must also leave the account more than dust, before its fee (insufficient_margin).
// Otherwise someone could trade an account's last dollar away to a friend, and leave the account in every validator's memory
// for nothing.
//
// The maker, whose order was resting, is tested first. If it fails, its order leaves the book, and the incoming taker goes on
// to the next.
//
// # Volatility margin
//
// After a sharp move, initial margin must also cover the index going back to where it was. A gain from that move then backs
// nothing and cannot be passed on, and whoever takes such a position over must put up as much.
//
// Time is cut into periods of withdrawal_pause_us, counted from genesis. low and high are the lowest and the highest index that
// stood in this period or the last, so in the past 5 to 10 minutes. The genesis's price does not count. A lot's volatility
// margin is:
//
//	a long lot:   V − value(low)
//	a short lot:  value(high) − V
//
// It has no effect until the index has moved by more than the usual margin. Maintenance margin does not change, so the rule
// liquidates nobody. It does cost honest traders: for those minutes after a real fall of 25%, a new short needs 33% of its
// value instead of 5%. A withdrawal_pause_us of 0 turns it off.
//
// # Leverage and isolated margin
//
// For each market, an account sets a leverage from 1 to 1 / initial_margin, and whether the position is isolated. A leverage of
// 0 restores the default. Isolation can change only while there is no position. A setting that raises the initial margin is
// refused unless the pool meets it. An isolated pool first draws what it lacks from the cross pool, if a move of margin could.
//
// An isolated fill that does not reduce has its own margin rule. It draws from the cross balance what the new lots need, and
// never anything for the old ones. Here lacking is initial − equity of the isolated pool before the fill, and lacking' is the
// same after it:
//
//	The fill                   Draws                                Is refused if
//	--------                   -----                                -------------
//	opens or adds              max(0, lacking' − max(0, lacking))   the pool is due, before or after
//	turns the position round   max(0, lacking')                     (equity − equity') × old lots / lots filled > equity
//
// The fill is also refused if it would draw more than the cross pool's withdrawable.
//
// While the position is open you can move margin either way, up to the withdrawable of the pool that it leaves. When the
// position closes, for whatever reason, its balance returns to the cross pool. Its losses never reach that pool.
//
// # The index
//
// The ledger keeps each validator's latest report. It takes a new report if all of these hold:
//
//   - It has a price for every market.
//   - It is later than that validator's last report.
//   - It is dated from report_life before the block to nonce_ahead after it.
//
// A kept report counts while it is at most report_life old, in the markets where its price is above 0.
//
// If the reports that count for a market have over 2/3 of all voting power, the index is their median. That is the lowest price
// with at least half of their power at or below it, capped at the market's highest price. Lying validators hold under half of
// the power in any such set, so the median lies between two honest prices.
//
// # Trading beside a stale position
//
// A fill at a bad price could also move money out. So after a fill in another market, an account whose cross pool has stale
// positions must have their whole value, Σ |size| × V, to spare in that pool beyond its initial margin (stale_prices). The test
// is easier for a fill that reduces a position:
//
//	A reducing fill that is                                       Needs
//	-----------------------                                       -----
//	of an isolated position, or at the index or better            nothing to spare
//	within floor(index × maintenance_margin) ticks of the index   only that the pool's equity covers that value
//
// A trigger order that this rule stops stays armed. A liquidation is held to the same rule.
//
// # Samples of the premium
//
// In millionths:
//
//	sample =  min(max_premium, floor(10⁶ × (bid − index) / index))    if bid > index
//	         −min(max_premium, floor(10⁶ × (index − ask) / index))    else if 0 < ask < index
//	          0                                                       otherwise
//
// Every sample is 0 after a block that may have turned takers away. That is a block that:
//
//   - was cancel-only or settling;
//   - ended with sure room for no more than 3,744 trades; or
//   - used two thirds of its room for requests.
//
// So someone who fills blocks can keep a premium at 0, but cannot protect a false one from takers.
//
// # Payments of funding
//
// Intervals count from the Unix epoch, so by default funding falls due on the hour by UTC. The first block in each
// funding_interval pays, at its own index. After a halt it pays for one interval, not for all that were missed. A network's
// first such payment is for the time since its genesis, or since its last payment under protocol 3. Its premium is scaled by
// that time's share of an interval, and rounded toward 0.
//
//	weight  = min(the time since the previous block, funding_interval / 60), in whole milliseconds
//	premium = the weighted mean of the samples since the last payment, this block's included, rounded toward 0 in millionths; 0 if there are none
//	F       = floor(Σ over all payments so far of V × premium × funding_interval / funding_period)
//
// F is the total that one long lot has paid since genesis. A rise in F costs longs and pays shorts at once, through the formula
// for equity, so the ledger need not visit any account. F is in whole micros a lot, so what is paid is exactly what is
// received.
//
// A payment also goes into each holder's history. A block lists about 262,144 holders and positions for that, by address, and
// leaves any others to the next blocks. So with a million holders, an entry can be dated up to eight blocks after the money
// moved. A payment that falls due before the last one's list is complete is left out, as in a halt.
//
// # Which pools are liquidated first
//
// After a block's trades, the ledger lists every due pool that has a position in a market that is not stale. The block's
// proposer has no say in the list, which is sorted:
//
//  1. by floor(10⁶ × equity / maintenance), lowest first;
//  2. then by address;
//  3. then with the cross pool first, and isolated pools by market.
//
// It ends after 16,384 pools, and a block makes at most 32,768 fills for them, after its trades. The rest wait until they are
// among the worst, and their grace runs meanwhile.
//
// # Closing into the book
//
// Each pool that is still due at its turn offers its positions to the book, except those in stale markets. The position with
// the largest maintenance margin goes first, and ties go by market. The pool stops once its shortfall is no longer above 0.
//
// A liquidation takes the book like an IOC order. It cancels none of the account's orders, except those that it meets. A
// position has one turn in a block. If closing a later position widens its limit, it takes the orders within that limit in the
// next block.
//
// Before each fill, with m as one lot's maintenance margin:
//
//	shortfall = 1.5 × maintenance − equity
//	spare     = max(0, min(equity − Σ |size| × V of the pool's stale positions, the account's equity − floor(min_deposit / 10)))
//	reach     = floor(floor(index × maintenance_margin) × min(1, spare / maintenance))
//	limit     = index ∓ min(reach, floor(index × band))     the worst price that it takes
//	f         = ceil(V × liquidation_fee)
//	gain      = 1.5 × m − f − (what one lot loses against the index at the maker's price; negative if it gains)
//	needed    = the fewest lots whose gains add up to the shortfall, counting from the position's highest tier down
//	lots      = min(the maker's size, needed)
//	charge    = min(lots × f, the pool's equity after the fill)
//
// From protocol 5, while the book reopens after a halt, reach is at most floor(floor(index × maintenance_margin) / 2). So it is
// for a vault's closing and the backstop's sales. The grace runs on meanwhile.
//
// needed is the whole position if fewer lots will not do, or if the |size| × m of what stayed would be under min_margin.
//
// At the limit, a lot loses no more than its share of the pool's spare equity, since the maker may be a friend. So a
// liquidation stops short of the pool's bankruptcy price, at which its equity would be 0, and charge is never negative. The
// pool pays it to the insurance fund, and no trading fee. The maker is tested, and pays its fee, as in a trade, but gets no
// rebate. A fill shows the charge as the taker's fee.
//
// A block makes at most 4,096 such fills, and at most half (rounded down) of those left to it after its trades.
//
// # When the grace ends
//
// Each block in which an account has a pool on the list makes it overdue by one more block. Any other account is overdue by
// none. A listed pool waits for the book no longer once it has no equity, or is overdue by more than liquidation_grace_blocks.
//
//   - The count runs even in blocks that had no room to offer the pool to the book.
//   - A cancel-only or settling block offers no pool to the book. It starts a count at 1, but raises none.
//   - The list has a count too, of the consecutive blocks that have left a due pool off it. A listed account's count goes on
//     from that one, as the last block left it, if that is higher than its own. So a pool that falls due during a mass
//     liquidation may get no grace.
//
// Such pools all have a turn with the backstop, and then a turn at deleveraging, in the list's order. One that is no longer due
// loses its turn. Positions go in the same order as for the book, and needed lots of each are closed while the shortfall is
// above 0. All these fills are of the kind deleverage.
//
// # The backstop
//
// The backstop is an account, usually a vault, that a decree names with four terms. It acts only while it grants a trading key
// to 0x68616c796172642f6261636b73746f7000000000, so no decree can conscript an account.
//
// It takes over the lots that reduce its own position. It takes as many more as leave that position worth at most the market's
// cap, and its initial margin at most margin_share of the equity that it had. It takes none in a market that is settled or
// where it is set to isolated margin, and a vault that is closed or below its loss limit only reduces. Its part of the fee is
// paid as a better price:
//
//	discount = min(floor(fee_share × min(lots × f, spare) / (lots × a lot's value at one tick)), floor(index × band))     in ticks
//	price    = index ∓ discount
//	charge   = min(lots × f − what the discount cost the pool, the pool's equity after the fill)
//
// It works its positions off in later blocks, with the room for the book that liquidations and vaults' withdrawals have left.
// The positions share that room by their maintenance margins. Each is offered whole, for no fee, and at most slippage from the
// index or a liquidation's limit. Those fills are of the kind liquidation. That goes for all its cross positions, so give it an
// account of its own.
//
// It never pays a deficit, since anyone can arrange a bankruptcy. It does bear the index's moves until it has sold, and can be
// liquidated or go bankrupt like any account.
//
// # Deleveraging
//
// What is left is closed against opposite positions at the index. Longs equal shorts, so this needs neither a book nor a fund.
// Each counterparty in rank takes as much as it still holds, in one fill, and pays nothing. Each fill charges the pool min(lots
// × f, equity) for the fund.
//
// The most profitable and most leveraged traders do. Opposite positions are ranked once, before the first of these fills,
// highest score first and then by address. notional is the pool's Σ |size| × V.
//
//	profit = floor(10⁶ × (size × V − cost) / max(|cost|, 1))
//	score  = below all others                     if the pool's equity ≤ 0
//	         profit                               if profit ≤ 0
//	         floor(profit × notional / equity)    otherwise
//
// # The plan of a bankruptcy
//
// The block first makes a plan of all the fills that this takes, and then carries it out. Counterparties are ranked once, as
// for deleveraging, and the fills are of that kind and at the index. Only positions that lost in the move are closed. Whatever
// a pool still holds afterwards is liquidated in the usual way.
//
// Bankrupt pools take turns, in the order that liquidation uses. These amounts count the fills that have been planned so far:
//
//	deficit  = − the pool's equity
//	net loss = what the move cost all its positions together
//	loss     = what the move cost the lots that this turn closes
//	owed     = deficit + loss − net loss
//
// A pool's first turn closes its losing positions until loss reaches net loss. They go in the order of the maintenance margins
// that they had before the plan, largest first. For a pool with no winning position that is all of them, and owed is the
// deficit. Then for each fill:
//
//	share   = ceil(what is still owed × this fill's loss / the loss of this fill and the rest)
//	insured = min(share, the fund, what the market has paid in, what is left of its insurance_per_day)
//	haircut = share − insured
//
// owed is at most loss, so a haircut is at most what the counterparty's closed lots gained in the move.
//
// A market has paid in all the trading fees and liquidation charges of its fills, less what has been insured there. What is
// insured also uses up its insurance_per_day, which comes back at that much a day, rounded down in each block. The fund is this
// careful because anyone can arrange a bankruptcy.
//
// # When a haircut bankrupts the next pool
//
// A counterparty that a haircut takes below 0 must have lost money in another market in the same move. It gets a turn, after
// all those that are waiting. If that is its second turn, it closes all its losing positions, and so it never needs a third. No
// debt remains.
//
// # Refunds
//
// owed can be more than the deficit: in a first turn by less than one lot's loss, and in a second by what the pool's remaining
// winning positions gained. That surplus is there in case those are haircut later in the plan. After the last turn, what is
// left of it is given back.
//
// A pool's latest payment is the last amount above 0 that the plan pays it. A fill's haircut comes after its insured. In the
// order of the turns, and for as long as a pool has a latest payment and equity above 0:
//
//  1. Follow latest payments: from the pool to its payer, from that one to its own payer, and so on.
//  2. If this path ends, at the fund or at a pool that is paid nothing, lower every payment on it by the smallest of them, or
//     by the pool's equity if that is less.
//  3. If it runs into a ring of pools, lower every payment in the ring by the smallest of those. That changes nobody's equity.
//
// So a pool that is paid anything ends with an equity of exactly 0, and what the fund and the other pools lose adds up to
// exactly the deficits that the move made. The margin that a closed isolated position returns to its cross pool plays no part
// in the plan.
//
// # The fills of a bankruptcy
//
// The fills are made in the plan's order, and none leaves a pool below zero. For that, a pool is lent an advance, which starts
// at 0. A bankrupt pool is made whole by its first fill, and what its later fills collect repays the advance. Each side's fee
// is this, where equity is its pool's before the fee:
//
//	charge   = haircut for the maker, and −(insured + haircut) for the taker
//	fee      = min(charge + advance, max(charge, 0), equity)
//	advance' = charge + advance − fee
//
// A fill with no haircut needs no winner, so the backstop is its maker instead, at the index, if it has room for all its lots.
// It takes none from a plan that names it, or while the exchange is settling.
//
// # Settling
//
// The plan is made at once, so that block's time grows with the bankrupt pools. A block makes at most 262,144 of its fills,
// those of the worst pools first. That is about 50,000 pools of four positions. If there are more, the exchange is settling
// until the end of the block that makes the last. The ledger keeps the rest of the plan, and each block goes on with it. An
// account that the rest names, as taker or as maker, is a party. Meanwhile:
//
//   - All but the parties trade as usual. A party's order is dropped with settling when it would trade, as taker or as maker.
//     Its other orders stay, and its stops and TWAPs wait.
//   - Indexes stand still, no new period of the volatility margin begins, and funding that falls due is not paid.
//   - A market becomes stale for the rest of the settlement if it would have anyway, or if the median of its reports is over
//     floor(index × maintenance_margin) from the standing index.
//   - There are no other liquidations.
//   - Deposits, withdrawals, transfers and moves of margin get settling.
//   - Anyone can place and cancel orders, and revoke keys.
//
// # Changes by decree
//
// A new market takes the next number. It accepts orders from the charter's first block, and fills from its first index. No stop
// or take-profit is due before that, whatever price the decree names. A cancel of the market or a mass quote is done from the
// block that commits the decree. Before that it is refused (unknown_market), unless the network's notice of decrees is within
// its window of nonces.
//
// They apply from the charter's first block, also to the orders that are resting. Those keep their places, unless a narrower
// band leaves them beyond it. Whether the index leaps in that block is judged by the old band.
//
// Margins that ask more of any part of any position begin at a time that the decree names, at least a day after it commits.
// GetMarkets lists them as scheduled_margins. From then on they apply to open positions too, so a pool that is below the new
// maintenance margin is liquidated. A chosen leverage above the new limit counts as that limit. Other margins begin with the
// charter. A later decree overrides earlier ones from its own time on. Margins that it overrides before they have begun never
// begin, even if a halt puts its charter off beyond their time. Any market's margins that are due after them then wait for that
// charter, and stay listed as scheduled.
//
// # The settlement of a market
//
// A decree ends a market at a fixed price. It is the way out for a coin that has lost its price, whose holders could otherwise
// not withdraw.
//
// When / What happens:
//
//   - The decree commits: The market counts as stale: positions in it can only be reduced, and no payment leaves a pool that
//     holds one. GetMarkets gives its settlement_price.
//   - The charter begins: The index becomes that price, for good, and funding ends. Pools that this leaves below zero go
//     through bankruptcy, as after any move.
//   - From that block on: Up to 131,072 of its orders are dropped in each block, with unknown_market. None can fill, and new
//     ones get the same code.
//   - : Up to 4,096 fills in each block close its positions at that price, with no fee.
//
// Those fills are of the kind deleverage, with the cause settlement, by which the command, statements and the screen name them.
// Longs are the takers and shorts the makers, each in the order of their addresses. They change nobody's equity. A position
// that waits for its turn needs no margin and is never liquidated. An order that waits to be dropped is in no depth and no list
// of open orders. Orders in other markets are untouched, even in an envelope that also has one for the settled market. A price
// that is over twice the band from the last index pauses withdrawals, as any leap does.
//
// While the exchange is settling bankruptcies, changes to markets that are already listed wait for the end of that, and so do
// payouts.
//
// # What the ledger remembers
//
// The ledger remembers an account action until its ID is too old, and credited deposits as runs of numbers. It remembers an
// order's filled size until the order has expired, or until it has ended and is too old to arrive. Ended orders are then folded
// into spans of IDs that can never fill, which ends no open order. Each account holds a dollar, or has lost it in fees or to a
// real move. So live state grows with accounts and open orders, and not with the length of the history.
//
// A voter refuses an overfill by the ledger's record of how much an order has filled. The ledger never hears of a cancel, so by
// itself it would have to keep each record until the order's expiry, which may be weeks off.
//
// Instead each block reviews a share of the records. For each two neighbouring records of one account, it carries one bit from
// the book: whether any order is open from the first to the second. If none is, the two are folded into a span of IDs that can
// never fill. That leaves an account at most two records for each open order, and one more. A fold only takes away the right to
// fill, so witnesses who lie about it cannot overfill anything (ledger/record.go).
//
// # Holding a million accounts
//
// Nothing caps the number of accounts. A block costs what it changes, and one scan of the open positions if a price has moved far.
// Large networks and venues has the figures.
//
// The accounts and the records of filled orders each lie in a trie.Table. A key's first byte picks a sorted list of chunks, and
// a chunk holds a few dozen entries with the hashes of the branches between them. A block copies only what it changes
// of a chunk, and the chunk's list, so every state is an immutable value: readers take no lock, and to undo a block is to drop it. The
// root is that of a crit-bit trie of the entries, in every protocol and wherever the chunks begin.
//
// A chunk of accounts (ledger/accountpage.go) has / Which is:
//
//   - Packed accounts: Arrays without pointers, which the garbage collector does not read and later versions share.
//   - Loose accounts: Those with keys, subaccounts or over eight positions, and up to eight that have changed since it was
//     packed.
//   - Tags: A byte of each address, so that a search reads one entry.
//   - Traits: Whether each account is empty, or has a position in a market, so that a scan passes over the rest.
//
// Within a block an account is a Trader, which keeps its equity and margins up to date, so a check costs the same however many
// positions it holds.
//
// # Finding the accounts that are due
//
// A scan values every account that has a position, and keeps a watchlist of those that could fall due before some price has
// moved by a quarter of its market's maintenance margin (ledger/survey.go). Later blocks value only those, and add to them the
// accounts that they change. A larger move, a payment of funding or a change of terms brings the next scan.
//
// # What is done once
//
// A validator that matches a block also checks it, on a second Draft (ledger/shadow.go). Two steps follow from the ledger alone,
// and are taken only once. Both Drafts take over one closing of the bankrupt pools, whose parties change in order of address
// and get no Trader (ledger/bankruptcy.go). And only the second deleverages, after which the first reads its accounts.
//
// # Events that reach many accounts
//
// Event:
//
//   - Many pools fall due. In its own block: All are valued, and the worst 16,384 are listed. In later blocks: The next worst.
//   - A pool is deleveraged or bankrupt. In its own block: The opposite positions of its markets are ranked, beside the trading
//     if that can be foreseen.
//   - Very many are bankrupt. In its own block: It plans all their fills, and makes 262,144. In later blocks: As many each,
//     while the exchange settles.
//   - Funding is paid. In its own block: One total for each market, and a first part of the list of holders (ledger/roll.go).
//     In later blocks: The rest of the list.
//   - Switches of either kind run out, or keys expire. In its own block: All their orders are marked dead, and 32,768 of those
//     deadlines fire (match/firing.go). In later blocks: The other deadlines.
//   - Orders expire. In its own block: All are marked dead, and 131,072 are removed. In later blocks: The other orders.
//
// Marking an order dead cannot wait, since no answer may show it. So that part still grows with the number of orders that end.
//
// A node logs read the genesis (if that was slow), reading the ledger, read the ledger and read the saved book, with the time
// that each took. One that fetches a ledger or a book from its peers shows how many chunks have come in halyard status.
package ledger

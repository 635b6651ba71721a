// Package budget decides how much work the exchange takes on, and whose.
//
// Every validator reports its stated capacity and its traders' demand with its prices,
// and blocks carry those reports. From them the ledger works out one total, in
// work a second, and shares it among the lanes. Each lane earns credit at its
// share's rate. An origin admits only what its rate covers, and witnesses refuse
// a cut that reads more of a lane than its credit.
//
// So queues stay at the origins, which can put cancels first, and the validators
// are never asked for more than most of them say they can do. No capacity depends on
// how the network is faring, so trouble cannot lower the budget. While blocks are slow,
// a Window bounds the work that waits for them.
//
// The package is pure, and every validator gets the same result.
//
// # The rules
//
//  1. Each validator states a capacity, in work a second. It never changes while the validator runs. The validator reports it
//     with its prices, together with what its traders demand.
//  2. The budget is 70% of the capacity of the validator a third of the way up from the slowest. So f liars cannot raise it
//     beyond what f+1 honest validators have stated.
//  3. The ledger shares the budget among the lanes: an equal floor, then up to half for cancels (or all, for about 20 s), then
//     other demand. Each lane earns credit at its rate, and witnesses refuse a cut that reads more of a lane than its credit.
//  4. An origin admits placements at its lane's rate, or at up to four times that while all lanes together carry less than the
//     budget.
//  5. And only while the window has room. The window bounds the work that all lanes have taken and no block has committed. A
//     lane gets its share of what is free, and may always fill its share of the whole.
//  6. A burst waits, and an overload is refused. While the network has had room for 5 s, a lane queues up to 4 s of its share,
//     for 8 s at most. Its next report gets it a larger share. Otherwise it queues 0.3 s.
//  7. Cancels of open orders are never refused. They go ahead of placements, on the lane's credit. Of the rest, the accounts
//     that send most are refused first.
//
// Work measures what orders and cancels cost a validator: one unit for each action, and one for each 128 bytes. The design peak
// of 120,000 messages a second is about 170,000 units a second.
//
// # The window
//
// The window is 2 s of work at the speed below, and a proposer's cut is at most 1.25 s of it, and at most what its book matches
// in 0.7 s. It may always read a third of all that is uncommitted, up to half a block.
//
// When:
//
//   - Usually. The speed is: The budget, as far as that would keep the book matching for at most 70% of its time. A book with
//     speed to spare gets more, up to 4 s of what blocks carry, and so does any while most of the power reports that it has.
//     Its speed is the work of its last matches over their time. While its matches take under 60 ms, it is the budget less what
//     its fills will cost, where a fill counts as 20 units. But it is never less than 95% of what blocks have really carried.
//     The window on 4 cores: 870,000 at the peak, which lasts 5 s.
//   - This validator's cores have been 95% full for a second, or the last two cuts were over halt_gap_us apart. The speed is:
//     95% of what blocks have really carried. The window on 4 cores: 320,000 at the peak.
//
// So however wrong a stated capacity is, the window sheds nothing while work commits within about 1.6 s. Checkpoints and
// compactions do not count towards full cores.
//
// A hiccup is a gap between cuts of 1 to 5 s that is over twice the recent ones. The window learns nothing from it, and does
// not count what comes meanwhile, up to 1.5 times the earlier flow, if it had room before and the book could match all that
// waits in 3 s. The next cuts are larger by a third of that. So a pause of 4 s sheds nothing, and blocks that slow down under
// their load still close the window.
//
// While blocks are cancel-only, a cut may hold 1.25 s of the whole budget, since cancels make no fills. With full cores it may
// hold 2 s of what blocks have lately carried, so it grows with each block that is prompt.
//
// Fills and carried work are averaged over about the last second of blocks. Nothing else is remembered, so a lane is back to
// normal as soon as blocks have emptied the window.
//
// # Cancel-only blocks
//
// A halt is a long gap between blocks. A block is cancel-only when makers' cancels may have been held up. Its header says so,
// and nothing in it takes liquidity:
//
//   - An order that would trade is dropped with cancel_only. Validators refuse new placements meanwhile, with overloaded.
//   - Triggers stay armed. Slices and liquidations wait, as does the grace before deleveraging. Bankrupt pools are still
//     closed, since that uses no quote.
//
// A quorum is over two thirds of the voting power. A validator is unsettled for 3 s after it has started, or after it has heard
// nothing of a quorum for 1.5 s. It stays so for up to 15 s while no later cut has committed, or while cancels from that time
// still reach it.
//
// A block is cancel-only / Until:
//
//   - After a halt: when its cut comes more than halt_gap_us (5 s; at least two block intervals, or 0 for never) after the
//     last: A quarter of the gap has passed: at least 1.25 s, and at most 10 s. From protocol 5, if a third of the power has
//     been unsettled meanwhile, also until no lane has cancels backed up or still unread, within the same 10 s.
//   - Its cut comes over 20 s after the last, with three or more empty blocks between them, whatever halt_gap_us is: The next
//     block.
//   - While a third of the voting power reports that cancels are waiting for room in their lanes, that they are overloaded and
//     most accounts' cancels reach them over 1.5 s after they were signed, or that those from a halt are still coming in: They
//     no longer report that. This cause lasts at most about 20 s at a stretch, and a tenth of all time.
//
// Lying validators are too few to make blocks cancel-only by their reports. One account's pile of cancels delays only that
// account, and is not reported.
//
// # Slow blocks are not halts
//
// A gap between cuts of over halt_gap_us is not a halt if all of these hold:
//
//   - It lasts at most 20 s, and begins within 20 s of the end of the last such gap.
//   - The block after it carries a quorum's reports from the last 2 s before its cut, or from the last half of halt_gap_us if
//     that is less.
//   - None of those reports says that its validator is unsettled.
//
// Such a block has read the cancels that entered those validators' lanes before their reports, and applies them first. It is
// still cancel-only if cancels are backed up. Otherwise it is an ordinary block, in which a later cancel, or one in another
// lane, has only the protection that it has in any block.
//
// While slow blocks leave over 2 s of the lanes unread, none has such reports, and so all are cancel-only. That this can last
// over 20 s on very slow hosts is a known issue.
//
// # The most that a capacity counts for
//
// No capacity counts for more than the largest blocks carry, which is 4.2 million at the default block interval, and half of
// that before protocol 4. The default for eight cores is enough for a million messages a second.
// journal/decisions/ordering/stated-capacity.md and window-by-what-commits.md have the measurements.
package budget

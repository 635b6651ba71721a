# Bug 147: a cancel that was received in a halt was kept back, and its quote was taken

**Status: fixed.**

## How it showed

A tester of the trading core paused two of four real validators for 12 s. Makers sent cancels to a third, which called each received. Three had their quotes filled after the halt, with no liar and no overload. That breaks P51 and P52.

- One had renewed its dead-man switch 30 times, and then cancelled everything.
- One had cancelled each of 40 markets in turn.
- One had tried to replace the entry of a bracket, and then cancelled it by its ID.

## Cause

A halted lane carried only urgent cancels, and kept any other as if its order were nowhere to be seen. A cancel of an open order could fail to be urgent in two ways.

An account has only a few wide cancels on trust, and renewals and cancels of empty markets had used those up. No order ends in a halt, so they came back slowly.
And the first cancel of an order claims it, so that further ones have no priority. But a replacement that is carried alone does not end a guard, and a wallet's request may lapse.

## Fix

All of it is in `internal/orders/admission`.

- **The first wide cancel of its kind that reaches an order in the book needs no trust.** Admission knows that exactly since [bug 135](bug-135-late-cancels.md).
- **The claim of a replacement, or of a request that can lapse, does not count against a plain cancel.** Both of these hold in an overload too.
- **A lane that takes no placements carries every cancel whose order may be open,** urgent or not, at its usual rate. It stops when it is overloaded or has only 2 s of credit left, which is kept for urgent ones.

**What that left.** A lane with no such room still keeps back a cancel that follows one which claimed its order and then failed, if both can lapse, or if the first one's key is revoked before a block takes it.
It is carried when the claim ends, up to about 5 s after blocks have resumed. So is a wide cancel beyond the account's trust whose order is not yet in the book, but that one as soon as a block places the order.

To let every such cancel be urgent was weighed on paper, and so was a claim that ends with its request. Open orders would then no longer bound the urgent envelopes. In a long halt, accounts that cancel
the same orders again and again could fill their queue, and have everybody's cancels refused.

## Cost

One order can make two cancels by ID urgent where it made one, and a few wide ones. In a halt, repeated cancels of open orders can use a lane's credit down to its last 2 s. No format changed.

## Tests

`TestACancelIsUrgentAfterOthersThatMayLeaveItsOrderOpen` and `TestAHaltedLaneCarriesAnyCancelOfAnOpenOrderWhileItHasCreditToSpare` failed before. `TestOneOpenOrderMakesFewWideCancelsUrgent` holds the bound.
In the tester's case on real validators, all three quotes are now cancelled in the same block as the controls.

## Attempts to break the fix

A tester reran the first case on four real validators, and added three makers: one that first cancelled 30 other client IDs, one that tried three replacements, and one that sent everything to two validators.
All quotes were cancelled before any trade. That also held while four accounts sent the same validator 528,000 repeated cancels during the halt. Requests that lapse were only read.
Each of the fix's three parts was taken out in turn, and a test failed each time.

**Stale fills in an overload.** In two earlier runs of `overload.toml`, 3 and 4 fills took a quote whose cancel a running validator had received, and `no_stale_fill` excused them. Those records were not kept, so the reason is not known.
Five more runs had three such fills. In each, the receipt came after the taker was signed and not in a halt, so neither P51 nor P52 was broken. But the check excuses every lane that sheds, as P51 assumes a lane within its quota.
So in an overload it can find little, and a cancel that is received there can lose to a later taker.

## The rest: say so

The bound on urgent cancels must stay, so it now shows in the answer. A cancel that is shelved while its order may be open gets `unknown_outcome`, and so does each copy while it lies there.
The shipped clients then send it to another validator, where it is the first of its kind and so urgent. Hyperliquid's API waits for a block as usual. The cancel is still kept, and is charged to its account once.

The cost is that a needless second cancel in an overload, or a renewal of the dead-man switch beyond the account's trust, is sent to more validators than before. That load was not measured.

`TestACancelThatIsShelvedWhileItsOrderIsOpenIsNotCalledReceived` replaces the expected failure, which asked for the cancel to be carried.

**What no answer can cover.** A validator that stands by for another lane answers before it knows that it will have to carry a cancel. So it no longer holds a cancel that can lapse, unless it has heard it in another lane.
By reading, one case is left. The other lane fails, this one is short of room, two keys cancel one order, and the first key is revoked before a block takes its cancel. The second then waits for the claim to end, though it was called received.
Carrying every such cancel was written and taken out again: one account could have had thousands held, and then spent the credit that a halted lane keeps for everybody's urgent cancels.

## Attempts to break the last fix

A reviewer who did not write it closed that last case. A held cancel whose order is open is now *owed*: if the other lane fails, it is urgent whatever has claimed the order.
An account may have 8 owed envelopes, and 4 more for each open order. Any further one is not held, so its answer comes from this lane's real room. That bound meets the objection above.
`TestAStandbyCarriesEveryCancelOfAnOpenOrderThatItCalledReceived` sends 1,000 cancels of one order. No real validators were run, and the added urgent load was not measured.
By reading, a cancel whose order this validator has not yet heard of is still called received and shelved. A second such cancel of that order waits for the first one's claim.

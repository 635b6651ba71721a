# Bug 4264: a burst still held a deposit if its account had an order waiting

**Status: fixed.** Found by the second test of admission.

**How it showed.** As in [bug 4106](bug-4106-a-burst-holds-a-deposit.md), but with one small bid of the trader's behind the stranger's burst. The deposit took 1.5 to 1.7 s, and 71% of the position was liquidated first.

**Cause.** A deposit, a top-up or a revocation passed its account's earlier envelopes only while orders waited for silent validators.

**The fix.** It passes them whenever orders must wait long: while they are held, or while the lane owes more than 0.3 s of its rate (`ordersWaitLong`).

**Choices not taken.** To let it always pass would reorder an order and the top-up that follows it at an idle validator, for no gain. To take the account's earlier orders along would keep the order, but then anyone could jump the queue by adding a deposit to their orders. Neither was built.

**Cost.** The exception to the order of one stream is wider. In a burst, a top-up may reach a block before the order that opens its position, and a revocation before that key's earlier orders. The manual already says to wait for the outcome of an action on which a later one depends.

**Tests.** `TestADepositPassesItsAccountsOrdersOnlyIfTheyMustWaitLong`, which was seen to fail without the fix. The script that found it now passes, and so does its control.

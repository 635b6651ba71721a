# Bug 4126: a refund above a lowered cap was never paid

**Status: fixed.** Found by the test of the clients, on real processes.

**How it showed.** A deposit of $5,000 was to be refunded, and the cold keys lowered the cap to $1,000. `bridge owed` said for ever that it waited for room.

**Cause.** The contract returns a payment above the cap to its account, and a refund has none.

**Fix.** `bridge order send` refuses an order that would leave the contract open with a cap below a refund, or below a deposit that may yet be refunded. A deposit can still come between that check and the order. The commands then say that the cap must be raised.
The contract is unchanged. To pay such a refund would break the bound on what leaves in a day, and would not help a contract that is deployed.

The tester's script sends the very order that is now refused, so it was rerun as a copy that accepts the refusal and still requires the refund.

**Test.** `TestNoOrderLowersTheCapBelowARefund`.

# Bug 1311: the setting of a switch or a protection was called received when no block would heed it

**Status: fixed.** It was a lead of the check of the record, and showed in a test of the gate.

**Cause.** The ledger's early check lets any cancel pass however old its nonce is, and settings count as cancels. But a block ignores a setting from before the nonce window, or from below the floor of a reset.

**Fix.** An envelope whose only cancels are settings is refused with `nonce_too_old` or `book_reset`, as an order is. One with a real cancel beside them is still taken, and its receipt speaks of that cancel. It costs nothing.

**Test.** `TestASettingThatNoBlockWouldHeedIsRefused`. It uses an old nonce. A reset goes through the same check, and was not tried.

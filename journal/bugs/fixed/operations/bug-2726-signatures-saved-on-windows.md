# Bug 2726: a signature that was saved on Windows was called false

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes.

The manual passes cold keys' signatures and attestations as `$(cat FILES)`, and they come from offline machines. With a carriage return, `bridge order send` said that a true signature "is no cold key's signature of this order", and the contract stayed locked. Both commands now drop that, and a byte order mark.

**Test.** `TestTheOperatingGuide` saves an attestation so, and failed before the fix. The order was tried by hand.

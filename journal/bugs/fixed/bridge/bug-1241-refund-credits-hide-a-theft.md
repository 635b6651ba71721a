# Bug 1241: free credits to the refund account hide a theft

**Status: fixed.** Found by the test of the bridge's fixes.

A thief with a threshold of attestation keys credited himself $900 and withdrew it, while he credited $1,000 a second to the refund account.
An honest program, most of whose validators were 400 ms away, never locked, and claimed the payment for him.

**Cause.** The program read `custody`, and a round trip later the refund account's equity. A credit between the two was subtracted and never added.

**Fix.** `ownedAt` reads the account before and after `custody`. If it has grown, the validator's history gives what it got up to the height of `custody`.
What history does not show within three seconds counts as owed, so a flood of credits can neither hide a shortfall nor fail the reading.

**Options.** Dropping readings of two heights lets the thief spoil them all. Only reading the account first counts honest refunds twice, which could lock the contract.
One query for both figures needs no history, but would not protect a program whose validators run the last release.

**Cost.** A reading takes three round trips instead of two, and at least four while the account grows. If most validators' histories fail, a refund during a reading makes that reading short.

**Tests.** `TestCreditsToTheRefundAccountDuringAReadingDoNotChangeTheTotal` and `TestRefundsThatHistoryDoesNotShowCountAsOwed` in internal/bridge.

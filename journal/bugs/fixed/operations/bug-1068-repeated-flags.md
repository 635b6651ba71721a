# Bug 1068: `decree draft` drops or misapplies repeated flags

**Status: fixed.** Found by the test of the operator's tools.

**How it showed.** `--market BTC --taker-fee 0.03% --market ETH --open-interest-cap 1000` also cut BTC's cap.

**The cause.** Markets added up, and every other value replaced the one before.

**The fix.** A second `--market`, and a second use of any flag of one value, is refused.

**The cost.** `--market BTC --market ETH` must now be `--market BTC,ETH`.

**The tests.** `TestADraftRefusesAFlagWhoseRepeatItWouldMisread`.

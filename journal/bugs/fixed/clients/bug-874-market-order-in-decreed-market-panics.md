# Bug 874: a market order in a decreed market panics

**Status: fixed.**

The test of the shipped clients found it. Between a listing's decree and its charter, `halyard order buy 1 NEW` ended with "index out of range".

**Cause.** The command finds markets in the pending charter, but a block's index has only those that are open.

**Fix.** It gives the refusal that `halyard markets NEW` gives. `examples/maker` had the same gap. It costs nothing.

**Test.** `TestAMarketThatHasNoIndexYetIsRefused`.

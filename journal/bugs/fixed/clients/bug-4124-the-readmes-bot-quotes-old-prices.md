# Bug 4124: the quoting example in the TypeScript README bid at old prices

**Status: fixed.** The test of the clients and connectors found it on real processes.

**How it showed.** The example's link was down for 40 s, and BTC fell by 3%. It then bought twice at 3% above the index.

**Cause.** `prices()` gives every block in order, those that were missed too, and the example signed a fresh quote for each.

**Fix.** The example passes over a block that is over 2 s old.

**Test.** The tester's case, which runs the example through an outage, passes with its control. TypeScript's "the README's quoting example passes over old blocks" runs the example's own text, and failed before the fix.

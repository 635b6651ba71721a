# Bug 1923: a refused order is called unknown for 30 s

**Status: fixed.** Found by trying the screen as a new user would.

**How it showed.** An order with no margin was "Unknown … do not repeat it" on the screen, and gave status 3 in the command.

**Fix.** Both [cancel it, and let the next block prove the refusal](../../../decisions/screen/definite-refusals.md).

**Tests.** `web/test/orders.spec.ts`, also against liars that carry the order, and `TestMistakesGetStableCodes`.

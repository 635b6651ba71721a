# Tests that changed with the screen's payments and refusals

These await a review by someone who did not change them.

| Test | What changed | Why it is as strict |
|---|---|---|
| `lost-outcome.spec.ts` | It is now the case `unknowable` in `payments.spec.ts`. Three histories are blocked too, since the page now asks them | It still needs "Unknown … do not repeat it" and a disabled button, and now after a reload |
| `false-refusal.spec.ts` | It waits for "Done ✓" in place of sleeping 10 s and finding no "Refused" | A saved end never changes, so "Done" rules "Not paid" out. The payee's balance is now exact |
| `trade.spec.ts` | An order with no margin must be "Refused ✓ Block", where it was "Unknown". One sent in a halt may be "Turned away" or "Unknown", where it could be "Refused" or "Unknown" | The first was the bug. The second no longer allows a refusal without a block |
| `TestMistakesGetStableCodes` | Two refused orders must give status 1 with a height, where they gave 3 | The validator's code is still required |
| `payee.spec.ts` | It ticks the new box for a stranger's address | The refusals are unchanged |
| `false-refusal`, `payee`, `withdraw-all` | They share a devnet | Each has its own accounts |
| `meanings.spec.ts` | It finds a shrunk order's entry by its new size | It needs the same words, and now the new name too |
| `forgery.spec.ts` | Its liar leaves an empty list of fills alone, which the notice of liquidations now asks for | Every lie about a fill is still told |
| `orders.spec.ts`, the edit that a block drops | It moved to `edit-under-protocol-3.spec.ts`, on a devnet of protocol 3, and has a second bid at its price | It needs the same words and rows. Under protocol 4 a new test needs the order to stay |

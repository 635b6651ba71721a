# Bug 3048: adding a stop turned a partial take-profit into a market order for everything

**Status: fixed.** The test of the screen found it.

## How it showed

With 15 LTC and a take-profit of 5 at a limit, only a stop was typed in the TP / SL dialog. Saving replaced the take-profit too.

## Cause

The dialog left an exit alone only if it already closed the whole position. It also kept the prices from when it opened, so after a save that failed it could have undone another tab's change.

## Fix

The dialog keeps only what the trader has typed, and shows the live exits for the rest. A partial exit has a box that makes it close everything. A limit order in Edit, Reduce or the form says if it would cut other reduce-only orders.

## Test

"a new stop leaves a partial take-profit as it is", in `exits.spec.ts`.

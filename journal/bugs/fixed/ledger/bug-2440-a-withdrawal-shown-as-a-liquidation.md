# Bug 2440: a vault's withdrawal was shown as a liquidation

**Status: fixed.** It was never released.

## How it showed

The fills that closed a vault's positions for a holder who withdrew had the kind `liquidation`. A market's trades, the block's page, `halyard fills` and every proved fill said that a sound vault had been liquidated.
Only the vault's own history knew better, and only on a node that had the block's notes.

## Cause

Released clients refuse a new kind of fill, so the nearest old one was used, and a flag in the notes corrected it. A proof covers the fill and not that flag.

## Fix

The fill has the kind `trade`, and its taker has no order. That is what happened, released clients read it, and the proved fill alone tells it from any other. The flag is gone.
The body's match keeps a liquidation's form, which has one order, so released clients still find the order behind it.

| Also considered | Why not |
|---|---|
| Keep the kind, and put the request's ID in the taker's order | `kind` and every released client would still say `liquidation`. A market's history has no IDs |
| Read the notes wherever a fill is shown | A client that proves its fills does not get them |

## Tests

The scripts `vault-exits` and `vault-waits` printed `liquidation` before. The model, the lab's checker and the storm each require the new kind.

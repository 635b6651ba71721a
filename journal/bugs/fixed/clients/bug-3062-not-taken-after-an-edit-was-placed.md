# Bug 3062: `halyard order` exited with 1, and the old order was gone

**Status: fixed.** The test of the clients found it.

## How it showed

A node refused an edit and carried it all the same. The edit rested, and so ended the old order. The command then cancelled the edit, and said `not_taken`.

## Cause

`awaitOrder` took any `cancelled` with nothing filled for an order that its cancel had overtaken.

## Fix

The ticket's first outcome would be missing if its block was said to be lost. So the command reads the account's complete outcomes from before the signing to the cancel.
If the order was placed, an edit exits with 4 and names the order that it ended, and any order gets the usual search for self-trades. If those blocks cannot be read, the status is 3.

## What it cost

An order that validators turn away takes one more stream before the command exits.

## Test

`TestAnEditThatALiarRefusedAndCarriedDoesNotExitWithOne`.

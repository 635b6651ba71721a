# Bug 3060: two wallets of a subaccount shared a slot, and lost orders

**Status: fixed.** The test of bots found it.

## How it showed

A subaccount's own wallet, and one that its owner approved later, both had slot 1. Of 80 orders that they signed in one millisecond, 64 rested.

## Cause

An approval counted only the approving account's wallets, though an owner's wallet trades its subaccounts too.

## Fix

From protocol 5 it counts the subaccounts' own wallets as well.

## What it cost

A wallet keeps the slot that it has, so two that clash already must be approved again with a new key.

## Tests

`TestAnOwnersWalletTakesNoSlotOfASubaccountsOwn`, which fails without the fix.

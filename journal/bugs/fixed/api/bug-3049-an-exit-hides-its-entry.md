# Bug 3049: A bracket's stop hid its entry

**Status: fixed.**

## How it showed

The test of bots on Hyperliquid's API found it. ccxt gives an order's client id to its exits too. `orderStatus` by that id gave the stop, with nothing filled, so a bot that held 10 SOL believed that it held nothing.

## Cause

The search gave the newest open order with the name, or the last to end. In a bracket that is always an exit.

## Fix

If it finds an exit, it gives the last entry with that name instead, unless the exit's own entry has another. The manual now says that a cancel by that id ends the exits too.

## Cost

A search that finds an exit takes up to two more.

## Tests

`TestExitsDoNotHideTheEntryWhoseNameTheyShare` in `internal/store/history`.

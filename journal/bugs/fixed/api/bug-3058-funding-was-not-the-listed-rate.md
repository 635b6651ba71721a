# Bug 3058: funding was $10 or nothing, where the listed rate came to $3.75

**Status: fixed.** The tests of bots and of the screen found it.

## How it showed

A long of $1.5 million paid 0, 0, $10, 0, $10 and 0, and each entry had the rate 0.0000025.

## Cause

A lot pays whole micros, and the rest is carried on. The history worked the rate out from the premium.

## Fix

The history gives the rate that was paid: a lot's payment over its value. That begins with protocol 5. A first form changed past entries too, and the samples of every release then failed: their nodes had given other rates for the same payments. Those samples stay as they are, so an old entry keeps its premium's rate beside its true amount. The manual now states the rounding. Keeping the total in finer units was not tried: each position would then round its own payment, and longs would no longer pay exactly what shorts get.

## What it cost

Payments still come in steps of a micro a lot, which is 0.0007% of a position in SOL.

## Tests

`TestAFundingRateIsWhatWasPaid`.
